package node

import (
	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
)

func convertStoreStatistics(s mvcc.Statistics) *parakvv1.StoreStatus {
	return &parakvv1.StoreStatus{
		LevelBytes: s.LevelBytes, SortedRunCount: uint32(s.SortedRunCount),
		FlushedBytes: s.FlushedBytes, CompactedBytes: s.CompactedBytes,
		CompactionDebtBytes: s.CompactionDebtBytes, GarbageBytes: s.GarbageBytes, Backlog: s.Backlog,
		WriteStallCount: s.WriteStallCount, WriteStallMicroseconds: uint64(s.WriteStallDuration.Microseconds()),
		FilterNegativeCount: s.FilterNegativeCount, FilterFalsePositiveCount: s.FilterFalsePositiveCount, KeyFilterBytes: s.KeyFilterBytes,
		TableReadCount: s.TableReadCount,
	}
}
