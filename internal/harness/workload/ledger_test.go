package workload

import (
	"bytes"
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"testing"

	"github.com/lemonfield-pay/parakv/client"
)

const sampleCount = 100_000

func checkShare(t *testing.T, name string, count int, expectedShare float64) {
	t.Helper()
	expected := expectedShare * sampleCount
	if math.Abs(float64(count)-expected) > 5*math.Sqrt(expected) {
		t.Errorf("%s: count=%d, expected about %.0f", name, count, expected)
	}
}

func listTestOperations(s *submission, number transferNumber) []client.Operation {
	s.resetBuffers()
	s.transfer = s.ledger.deriveTransfer(number)
	return s.listOperations(client.Put, client.Add(s.makeBalanceKey(s.transfer.source), -1), client.Add(s.makeBalanceKey(s.transfer.target), 1))
}

func TestTransfersWriteFourToTwelveKeys(t *testing.T) {
	for _, feeAccountCount := range []int{0, 2} {
		s := &submission{ledger: newTestLedger(feeAccountCount)}
		transferCounts, duplicateCount := map[int]int{}, 0
		for number := range transferNumber(sampleCount) {
			transferCounts[len(listTestOperations(s, number))]++
			if s.transfer.isDuplicated {
				duplicateCount++
			}
			if s.transfer.source == s.transfer.target {
				t.Fatalf("transfer=%d has account=%d as source and target", number, s.transfer.source)
			}
		}
		if keyCounts := slices.Sorted(maps.Keys(transferCounts)); !slices.Equal(keyCounts, []int{4, 5, 6, 7, 8, 9, 10, 11, 12}) {
			t.Errorf("key counts %v, expected 4 to 12", keyCounts)
		}
		for _, count := range transferCounts {
			checkShare(t, "transfers of one size", count, 1.0/9)
		}
		checkShare(t, "duplicates", duplicateCount, 0.01)
	}
}

func TestAccountsFollowZipfDistribution(t *testing.T) {
	const rankCount = 3
	for exponent, expectedShares := range map[float64][rankCount]float64{0: {1.0 / 3, 1.0 / 3, 1.0 / 3}, 1: {6.0 / 11, 3.0 / 11, 2.0 / 11}} {
		distribution, stream := newZipfDistribution(rankCount, exponent), newRandomStream(1, streamReads, 0)
		var counts [rankCount]int
		for range sampleCount {
			counts[distribution.sampleRank(&stream)]++
		}
		for rank, count := range counts {
			checkShare(t, "draws of one rank", count, expectedShares[rank])
		}
	}
}

func TestRunsWithOneSeedShareTransfersButNoKeys(t *testing.T) {
	first, second := newTestLedger(0), newTestLedger(0)
	if first.deriveTransfer(5) != second.deriveTransfer(5) {
		t.Error("the same seed gave different transfers")
	}
	if key := first.appendKey(nil, makeBalanceID(5)); bytes.Equal(key, second.appendKey(nil, makeBalanceID(5))) {
		t.Errorf("both runs use key=%x", key)
	}
}

func TestKeysAreSortedAndCoverEveryRange(t *testing.T) {
	const rangeCount = 2000
	l := newTestLedger(0)
	keys := l.makeKeys(l.listKeysInOrder(l.countBalances(), 20_000, includeEveryKey))
	if !slices.IsSortedFunc(keys, func(a, b []byte) int { return bytes.Compare(a[:3], b[:3]) }) {
		t.Error("keys are not sorted by their first 3 bytes")
	}
	ranges := map[uint64]bool{}
	for _, key := range keys {
		ranges[uint64(binary.BigEndian.Uint32(key))*rangeCount>>32] = true
	}
	if len(ranges) != rangeCount {
		t.Errorf("keys are in %d ranges, expected %d", len(ranges), rangeCount)
	}
}

func TestSequentialLayoutOrdersAuditKeysByTransfer(t *testing.T) {
	l := newTestLedger(0)
	l.keyLayout = KeyLayoutUnsharded
	var ids []keyID
	for number := range transferNumber(1000) {
		ids = append(ids, makeRowID(number, rowFirstAudit), makeRowID(number, rowFirstAudit+1))
	}
	if !slices.IsSortedFunc(l.makeKeys(ids), bytes.Compare) {
		t.Error("audit keys are not in transfer order")
	}
	l.keyLayout = KeyLayoutSequential
	keys := l.makeKeys(ids)
	if slices.IsSortedFunc(keys, bytes.Compare) {
		t.Error("sharded audit keys ascend")
	}
	for index, key := range keys {
		keys[index], _ = l.auditPrefix.GetSuffix(key)
	}
	if len(keys[0]) == 0 || !slices.IsSortedFunc(keys, bytes.Compare) {
		t.Error("the suffixes of sharded audit keys are not in transfer order")
	}
}

func BenchmarkTransferGeneration(b *testing.B) {
	config := GetDefaultConfig()
	s := &submission{ledger: newLedger(&config)}
	b.ReportAllocs()
	for number := transferNumber(0); b.Loop(); number++ {
		listTestOperations(s, number)
	}
}
