package groupstate

import (
	"bytes"
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
)

// NewOldRowReader returns a reader that sees all stored versions of the applied entries.
func (s *State) NewOldRowReader() mvcc.OldRowReader { return s.session.NewOldRowReader() }

// FindUnstoredOldKey returns a copy of a key in spans whose newest version is below before, but is
// still a delta in memory. An OldRowReader does not see that version. Without such a key it returns nil.
func (s *State) FindUnstoredOldKey(spans []kv.Span, before hlc.Timestamp) []byte {
	for _, span := range spans {
		for _, k := range s.counters.listUnstoredCounters(span) {
			if k.deltas.getLastTimestamp() < before {
				return bytes.Clone(k.key)
			}
		}
	}
	return nil
}

// DropRewrittenRows is mvcc.Session.DropRewrittenRows, and also knows the deltas in memory.
func (s *State) DropRewrittenRows(page *mvcc.OldRowPage) (isCurrent bool) {
	if !s.session.DropRewrittenRows(page) {
		return false
	}
	page.Rows = slices.DeleteFunc(page.Rows, func(row mvcc.OldRow) bool {
		k := s.counters.findCounter(row.Key)
		return k != nil && k.deltas.count > 0
	})
	return true
}
