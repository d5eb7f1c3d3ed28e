package parakvv1

import (
	"bytes"
	"math"
	"reflect"
	"testing"
)

var sampleTransactionIDs = []TransactionID{
	{ClusterID: 1, NodeID: 2, Incarnation: 3, DeadlineMicroseconds: 4, Nonce: 5, RecordKey: []byte{}},
	{
		ClusterID: math.MaxUint64, NodeID: 1<<TimestampNodeBits - 1, Incarnation: math.MaxUint32,
		DeadlineMicroseconds: math.MaxUint64 >> TimestampNodeBits, Nonce: math.MaxUint64, RecordKey: bytes.Repeat([]byte("k"), MaxKeyBytes),
	},
}

func TestTransactionIDRoundTrips(t *testing.T) {
	for _, id := range sampleTransactionIDs {
		if decoded, err := DecodeTransactionID(id.Encode()); err != nil || !reflect.DeepEqual(decoded, id) {
			t.Errorf("error=%v decoded=%+v, expected %+v", err, decoded, id)
		}
	}
}

func TestMalformedTransactionIDIsRefused(t *testing.T) {
	shortest, longest := sampleTransactionIDs[0].Encode(), sampleTransactionIDs[1].Encode()
	for name, encoded := range map[string][]byte{
		"empty":           nil,
		"truncated":       shortest[:len(shortest)-1],
		"long record key": append(longest, 'k'),
		"unknown version": append([]byte{transactionIDVersion + 1}, shortest[1:]...),
	} {
		if id, err := DecodeTransactionID(encoded); err == nil {
			t.Errorf("%s: decoded as %+v, expected an error", name, id)
		}
	}
}

func FuzzDecodeTransactionID(f *testing.F) {
	f.Add(sampleTransactionIDs[0].Encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if id, err := DecodeTransactionID(encoded); err == nil && !bytes.Equal(id.Encode(), encoded) {
			t.Fatalf("input=%x encodes as %x", encoded, id.Encode())
		}
	})
}

func TestDamagedTransactionIDIsRefused(t *testing.T) {
	encoded := TransactionID{ClusterID: 1, NodeID: 2, DeadlineMicroseconds: 3, Nonce: 4, RecordKey: []byte("transfer/12345")}.Encode()
	for index := range encoded {
		changed := bytes.Clone(encoded)
		changed[index] ^= 1
		for _, damaged := range [][]byte{encoded[:index], changed, append(bytes.Clone(encoded), make([]byte, index+1)...)} {
			if id, err := DecodeTransactionID(damaged); err == nil {
				t.Errorf("transaction_id=%x decodes to %+v, expected an error", damaged, id)
			}
		}
	}
}
