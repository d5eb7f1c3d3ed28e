package server_test

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

func TestGetClusterListsEveryNode(t *testing.T) {
	response, err := connectSharedNode(t).GetCluster(t.Context(), &parakvv1.GetClusterRequest{})
	requireNoError(t, err)
	var addresses []string
	for _, node := range response.Nodes {
		addresses = append(addresses, node.Address)
	}
	if !slices.Equal(slices.Sorted(slices.Values(addresses)), slices.Sorted(slices.Values(sharedCluster.Endpoints))) ||
		response.RangeCount != 16 || response.Nodes[response.NodeId-1].Address != sharedCluster.Endpoints[0] {
		t.Fatalf("response=%v, expected 16 ranges on endpoints=%q", response, sharedCluster.Endpoints)
	}
}

func TestCommittedBatchIsVisibleOnEveryNodeAndAtPastTimestamps(t *testing.T) {
	node, key := connectSharedNode(t), newKeyFactory()
	opened := node.commitPuts(makePut(key("a"), "100"), makePut(key("1"), "0"))
	transfer, err := node.commitWithNewID(t.Context(), makeBatch(makeAdd(key("a"), -30), makeAdd(key("1"), 30)))
	requireNoError(t, err)
	for _, endpoint := range sharedCluster.Endpoints {
		for readTimestamp, expected := range map[uint64]*parakvv1.Row{
			0:      {Key: key("a"), Value: []byte("70"), Exists: true, CommitTimestamp: transfer.CommitTimestamp},
			opened: {Key: key("a"), Value: []byte("100"), Exists: true, CommitTimestamp: opened},
		} {
			response, err := connectNode(t, endpoint).Get(t.Context(), &parakvv1.GetRequest{Keys: [][]byte{key("a"), key("~")}, ReadTimestamp: readTimestamp})
			requireNoError(t, err)
			if !proto.Equal(response.Rows[0], expected) || response.Rows[1].Exists {
				t.Fatalf("read_timestamp=%d: rows=%v, expected %v and an absent key", readTimestamp, response.Rows, expected)
			}
		}
	}
}

func TestFailedConditionNamesTheOperationAndWritesNothing(t *testing.T) {
	node, key := connectSharedNode(t), newKeyFactory()
	longText := strings.Repeat("secret", 1000)
	node.commitPuts(makePut(key("abalance"), "5"), makePut(key("atext"), longText), makePut(key("alarge"), fmt.Sprint(math.MaxInt64)))
	for expected, operation := range map[parakvv1.ConditionFailure]*parakvv1.Operation{
		parakvv1.ConditionFailure_CONDITION_FAILURE_KEY_EXISTS:     {Type: parakvv1.OperationType_OPERATION_TYPE_PUT_IF_ABSENT, Key: key("abalance")},
		parakvv1.ConditionFailure_CONDITION_FAILURE_KEY_ABSENT:     makeAdd(key("aabsent"), 1),
		parakvv1.ConditionFailure_CONDITION_FAILURE_VALUE_MISMATCH: {Type: parakvv1.OperationType_OPERATION_TYPE_CHECK_VALUE, Key: key("atext")},
		parakvv1.ConditionFailure_CONDITION_FAILURE_BELOW_MINIMUM:  makeAdd(key("abalance"), -6),
		parakvv1.ConditionFailure_CONDITION_FAILURE_NOT_AN_INTEGER: makeAdd(key("atext"), 1),
		parakvv1.ConditionFailure_CONDITION_FAILURE_OVERFLOW:       makeAdd(key("alarge"), 1),
	} {
		_, err := node.commitWithNewID(t.Context(), makeBatch(makePut(key("1audit"), "row"), operation))
		failure := requireFailure(t, err, codes.FailedPrecondition, parakvv1.ErrorReason_ERROR_REASON_CONDITION_FAILED)
		condition := failure.Condition
		if condition.Failure != expected || condition.OperationIndex != 1 || !bytes.Equal(failure.Key, operation.Key) || strings.Contains(err.Error(), "secret") {
			t.Errorf("failure=%v, expected %v of operation 1 without a value in the message", failure, expected)
		}
		if bytes.Equal(operation.Key, key("atext")) && (!condition.CurrentValueTruncated || string(condition.CurrentValue) != longText[:parakvv1.MaxConditionValueBytes]) {
			t.Errorf("current_value has %d bytes, expected the first %d", len(condition.CurrentValue), parakvv1.MaxConditionValueBytes)
		}
	}
	node.requireValue(key("1audit"), "")
}

func TestScanPagesStayUnderTheDefaultMessageLimitAndPinTheirTimestamp(t *testing.T) {
	node, key := connectSharedNode(t), newKeyFactory()
	const rowCount = 9
	value := strings.Repeat("v", parakvv1.MaxValueBytes)
	for index := range rowCount {
		node.commitPuts(makePut(key(fmt.Sprint("a", index)), value))
	}
	request := &parakvv1.ScanRequest{Span: &parakvv1.Span{Start: key("a"), End: key("a~")}, Reverse: true}
	remainingCount := rowCount
	for pageIndex := 0; pageIndex == 0 || len(request.PageToken) > 0; pageIndex++ {
		page, err := connectNode(t, sharedCluster.Endpoints[pageIndex%3]).Scan(t.Context(), request)
		requireNoError(t, err)
		for _, row := range page.Rows {
			remainingCount--
			if expected := key(fmt.Sprint("a", remainingCount)); !bytes.Equal(row.Key, expected) || string(row.Value) != value {
				t.Fatalf("key=%q with %d bytes, expected key=%q with its first value", row.Key, len(row.Value), expected)
			}
		}
		request.PageToken = page.NextPageToken
		node.commitPuts(makePut(key("a0"), "written during the scan"))
	}
	if remainingCount != 0 {
		t.Fatalf("the scan missed %d rows", remainingCount)
	}
}

func TestSnapshotSeesEarlierCommitsOnly(t *testing.T) {
	node, key := connectSharedNode(t), newKeyFactory()
	node.commitPuts(makePut(key("a"), "before"))
	snapshot, err := connectNode(t, sharedCluster.Endpoints[1]).OpenSnapshot(t.Context(), &parakvv1.OpenSnapshotRequest{})
	requireNoError(t, err)
	request := &parakvv1.ScanRequest{Span: &parakvv1.Span{Start: key("a"), End: key("a~")}, ReadTimestamp: snapshot.ReadTimestamp}
	for range 2 {
		page, err := node.Scan(t.Context(), request)
		requireNoError(t, err)
		if len(page.Rows) != 1 || string(page.Rows[0].Value) != "before" {
			t.Fatalf("rows=%v, expected one row with value=before", page.Rows)
		}
		node.commitPuts(makePut(key("a"), "after"), makePut(key("anew"), "after"))
	}
}

func TestGetOutcomeIsFinal(t *testing.T) {
	node, key := connectSharedNode(t), newKeyFactory()
	other := connectNode(t, sharedCluster.Endpoints[1])
	batch := makeBatch(makePut(key("a"), "1"), makePut(key("1"), "1"))
	batch.TransactionId = node.createTransactionID(key("a"))
	committed, err := node.CommitBatch(t.Context(), batch)
	requireNoError(t, err)
	outcome, err := other.GetOutcome(t.Context(), &parakvv1.GetOutcomeRequest{TransactionId: batch.TransactionId})
	requireNoError(t, err)
	if outcome.Outcome != parakvv1.Outcome_OUTCOME_COMMITTED || outcome.CommitTimestamp != committed.CommitTimestamp {
		t.Fatalf("outcome=%v, expected committed at %d", outcome, committed.CommitTimestamp)
	}
	_, err = node.CommitBatch(t.Context(), batch)
	if failure := requireFailure(t, err, codes.Unknown, parakvv1.ErrorReason_ERROR_REASON_AMBIGUOUS); !bytes.Equal(failure.TransactionId, batch.TransactionId) {
		t.Fatalf("the repeated commit reports transaction_id=%x, expected %x", failure.TransactionId, batch.TransactionId)
	}

	late := makeBatch(makePut(key("a"), "2"), makePut(key("1"), "2"))
	late.TransactionId = node.createTransactionID(key("a"))
	outcome, err = other.GetOutcome(t.Context(), &parakvv1.GetOutcomeRequest{TransactionId: late.TransactionId})
	requireNoError(t, err)
	if outcome.Outcome != parakvv1.Outcome_OUTCOME_ABORTED {
		t.Fatalf("outcome=%v before the commit, expected aborted", outcome)
	}
	_, err = node.CommitBatch(t.Context(), late)
	requireCode(t, err, codes.Aborted)
	node.requireValue(key("1"), "1")
}

func TestReadBeforeTheRetentionPeriodIsExpired(t *testing.T) {
	_, err := connectSharedNode(t).Get(t.Context(), &parakvv1.GetRequest{Keys: [][]byte{[]byte("a")}, ReadTimestamp: 1 << 20})
	requireFailure(t, err, codes.OutOfRange, parakvv1.ErrorReason_ERROR_REASON_HISTORY_EXPIRED)
}

// The node cannot tell a future timestamp from one that a node ahead of it issued.
func TestReadAtAFutureTimestampIsUnavailable(t *testing.T) {
	_, err := connectSharedNode(t).Get(t.Context(), &parakvv1.GetRequest{Keys: [][]byte{[]byte("a")}, ReadTimestamp: math.MaxUint64})
	requireFailure(t, err, codes.Aborted, parakvv1.ErrorReason_ERROR_REASON_UNAVAILABLE)
}

func TestInvalidRequestsAreRejected(t *testing.T) {
	node, ctx, key := connectSharedNode(t), t.Context(), []byte("a")
	foreignID, err := parakvv1.DecodeTransactionID(node.createTransactionID(key))
	requireNoError(t, err)
	foreignID.ClusterID++
	for name, err := range map[string]error{
		"empty batch":           getError(node.commitWithNewID(ctx, makeBatch())),
		"empty key":             getError(node.commitWithNewID(ctx, makeBatch(makePut(nil, "v")))),
		"no operation type":     getError(node.commitWithNewID(ctx, makeBatch(&parakvv1.Operation{Key: key}))),
		"malformed ID":          getError(node.CommitBatch(ctx, &parakvv1.CommitBatchRequest{Operations: []*parakvv1.Operation{makePut(key, "v")}, TransactionId: key})),
		"ID of another cluster": getError(node.GetOutcome(ctx, &parakvv1.GetOutcomeRequest{TransactionId: foreignID.Encode()})),
		"standalone for_update": getError(node.Get(ctx, &parakvv1.GetRequest{Keys: [][]byte{key}, ForUpdate: true})),
		"malformed page token":  getError(node.Scan(ctx, &parakvv1.ScanRequest{PageToken: key})),
	} {
		t.Run(name, func(t *testing.T) {
			requireFailure(t, err, codes.InvalidArgument, parakvv1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT)
		})
	}
}

func getError[Response any](_ Response, err error) error { return err }

func TestLimitsAreInclusiveAndNamedInErrors(t *testing.T) {
	cluster := startDedicatedCluster(t)
	node, key := connectNode(t, cluster.Endpoints[0]), newKeyFactory()
	ctx := newTimeoutContext(t, conditionTimeout)
	makePuts := func(count, bytesPerPut int) (operations []*parakvv1.Operation) {
		for index := range count {
			name := key(fmt.Sprintf("%c%05d", "a1~"[index%3], index))
			operations = append(operations, makePut(name, strings.Repeat("v", bytesPerPut-len(name))))
		}
		return operations
	}
	commit := func(operations ...*parakvv1.Operation) error {
		return getError(node.commitWithNewID(ctx, makeBatch(operations...)))
	}
	for _, test := range []struct {
		name  string
		limit int
		send  func(size int) error
	}{
		{"max_key_bytes", parakvv1.MaxKeyBytes, func(size int) error { return commit(makePut(bytes.Repeat([]byte("k"), size), "v")) }},
		{"max_value_bytes", parakvv1.MaxValueBytes, func(size int) error { return commit(makePut(key("avalue"), strings.Repeat("v", size))) }},
		{"max_write_count", parakvv1.MaxWriteCount, func(size int) error { return commit(makePuts(size, 32)...) }},
		{"max_transaction_bytes", parakvv1.MaxTransactionBytes, func(size int) error {
			operations := makePuts(16, parakvv1.MaxTransactionBytes/16)
			operations[15].Value = append(operations[15].Value, make([]byte, size-parakvv1.MaxTransactionBytes)...)
			return commit(operations...)
		}},
		{"max_read_key_count", parakvv1.MaxReadKeyCount, func(size int) error {
			return getError(node.Get(ctx, &parakvv1.GetRequest{Keys: slices.Repeat([][]byte{key("aabsent")}, size)}))
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			requireNoError(t, test.send(test.limit))
			failure := requireFailure(t, test.send(test.limit+1), codes.OutOfRange, parakvv1.ErrorReason_ERROR_REASON_LIMIT_EXCEEDED)
			expected := &parakvv1.ExceededLimit{Name: test.name, Limit: uint64(test.limit), Actual: uint64(test.limit + 1)}
			if !proto.Equal(failure.Limit, expected) || !strings.Contains(failure.Message, fmt.Sprintf("%s=%d", test.name, test.limit)) {
				t.Fatalf("failure=%v, expected limit=%v", failure, expected)
			}
		})
	}
	t.Run("max_read_bytes", func(t *testing.T) {
		var keys [][]byte
		for _, operation := range makePuts(17, parakvv1.MaxReadBytes/16) {
			node.commitPuts(operation)
			keys = append(keys, operation.Key)
		}
		largeResponses := grpc.MaxCallRecvMsgSize(parakvv1.MaxMessageBytes)
		requireNoError(t, getError(node.Get(ctx, &parakvv1.GetRequest{Keys: keys[:16]}, largeResponses)))
		_, err := node.Get(ctx, &parakvv1.GetRequest{Keys: keys}, largeResponses)
		if failure := requireFailure(t, err, codes.OutOfRange, parakvv1.ErrorReason_ERROR_REASON_LIMIT_EXCEEDED); failure.Limit.Name != "max_read_bytes" {
			t.Fatalf("failure=%v, expected max_read_bytes", failure)
		}
	})
	t.Run("message size", func(t *testing.T) {
		requireCode(t, commit(makePut(key("a"), strings.Repeat("v", parakvv1.MaxMessageBytes))), codes.ResourceExhausted)
	})
}
