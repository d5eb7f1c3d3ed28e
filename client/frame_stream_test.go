package client

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"strings"
	"testing"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

func TestBothStreamsCarryTransactionsAndLargeFrames(t *testing.T) {
	cluster, ctx := servertest.StartCluster(t, servertest.Options{}), t.Context()
	for disablesDirectStream, expectedStream := range map[bool]string{false: "client.directStream", true: "client.grpcStream"} {
		db := connectToCluster(t, cluster, Config{DisableDirectStream: disablesDirectStream})
		var keys [][]byte
		var puts []Operation
		for index := range 6 {
			keys = append(keys, makeSpreadKey(index, expectedStream))
			puts = append(puts, Put(keys[index], bytes.Repeat([]byte{byte(index)}, parakvv1.MaxValueBytes)))
		}
		testcheck.RequireNoError(t, dropValue(db.CommitBatch(ctx, puts...)))
		testcheck.RequireNoError(t, dropValue(db.RunTransaction(ctx, func(txn *Transaction) error {
			row, err := txn.GetForUpdate(ctx, keys[1])
			if err != nil {
				return err
			}
			return txn.Put(ctx, keys[0], row.Value)
		})))
		rows, err := db.GetMany(ctx, keys...)
		testcheck.RequireNoError(t, err)
		for index, row := range rows {
			requireEqual(t, "matching byte count", bytes.Count(row.Value, []byte{byte(max(index, 1))}), parakvv1.MaxValueBytes)
		}
		failed := requireErrorAs[*ConditionFailedError](t, dropValue(db.CommitBatch(ctx, CheckAbsent(keys[0]))))
		requireEqual(t, "failure", failed.Failure, FailureKeyExists)

		waitUntil(t, "every node is connected", func() bool {
			db.pool.mutex.Lock()
			defer db.pool.mutex.Unlock()
			connectedCount := 0
			for _, node := range db.pool.nodes {
				if c := node.connection.Load(); c != nil && fmt.Sprintf("%T", c.stream) == expectedStream {
					connectedCount++
				}
			}
			return connectedCount == len(cluster.Endpoints)
		})
	}
}

func TestDirectStreamRejectsADamagedResponseFrame(t *testing.T) {
	for input, expected := range map[string]string{
		string(binary.BigEndian.AppendUint32(nil, parakvv1.MaxMessageBytes+1)): "max_message_bytes",
		"\x00\x00":                 io.EOF.Error(),
		"\x00\x00\x00\x02\x10":     io.ErrUnexpectedEOF.Error(),
		"\x00\x00\x00\x02\x00\x00": "illegal tag",
	} {
		err := directStream{reader: bufio.NewReader(strings.NewReader(input))}.receiveFrame(&parakvv1.ResponseFrame{})
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("input=%q: error=%v, expected %q", input, err, expected)
		}
	}
}
