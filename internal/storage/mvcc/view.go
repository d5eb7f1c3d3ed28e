package mvcc

import (
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/tablefs"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/writebuffer"
)

// storeView is the committed rows at one moment. Its tables hold all that
// precede its buffers, and perhaps also those of the sealed buffer.
type storeView struct {
	latch       *tablefs.Latch
	hasLostRows bool
	// buffers are newest first.
	buffers []writebuffer.View
	// pinned is nil unless buffers are those of the store.
	pinned *writebuffer.Set
	tables *tableSet
}

// mergedIterator reads a storeView.
type mergedIterator struct {
	writebuffer.Iterator
	tiers []*tierIterator
}

// openBufferViews returns the buffers newest first. They are valid until the
// caller calls CloseViews on pinned.
func (s *Store) openBufferViews() (pinned *writebuffer.Set, views []writebuffer.View) {
	pinned = s.pinBuffers()
	return pinned, pinned.OpenViews()
}

// openView returns a view, which must be closed.
func (s *Store) openView() *storeView {
	for {
		pinned, buffers := s.openBufferViews()
		view := &storeView{latch: s.latch, hasLostRows: s.hasLostRows, pinned: pinned, buffers: buffers, tables: s.pinTables()}
		// Otherwise the tables might hold rows that the active buffer got later.
		if s.buffers.Load() == pinned {
			return view
		}
		view.closeView()
	}
}

// openTableView is openView without the buffers.
func (s *Store) openTableView() *storeView {
	return &storeView{latch: s.latch, hasLostRows: s.hasLostRows, tables: s.pinTables()}
}

func (v *storeView) closeView() {
	if v.pinned != nil {
		v.pinned.CloseViews()
	}
	v.tables.unpinTables()
}

// copyBuffers replaces the buffers with a copy of their rows within spans, which
// are sorted. The view then no longer keeps the buffers in memory.
func (v *storeView) copyBuffers(spans []rowcodec.Bounds) {
	copied := writebuffer.CopyViews(v.buffers, spans)
	v.pinned.CloseViews()
	v.buffers, v.pinned = []writebuffer.View{copied}, nil
}

// iterateBounds passes a new iterator to read and closes it, also on a panic. keys are
// either all versions or none. An error of read or of the iterator fails the store.
func (v *storeView) iterateBounds(keys rowcodec.Bounds, read func(*mergedIterator) error) (err error) {
	tiers := make([]*tierIterator, 0, tierCount)
	defer func() {
		for _, iterator := range tiers {
			err = v.latch.RecordError(iterator.Close())
		}
	}()
	space := rowcodec.Keyspace(keys.Lower[0])
	for source := range tierCount {
		if source != lowerTier && (space != rowcodec.KeyspaceVersion || !v.tables.layout.hasVersions(source)) || v.hasLostRows && space > rowcodec.KeyspaceMetadata {
			continue
		}
		iterator, err := v.tables.newIterator(source, keys)
		if err != nil {
			return v.latch.RecordError(err)
		}
		tiers = append(tiers, iterator)
	}
	iterator := &mergedIterator{writebuffer.MakeIterator(v.buffers, keys), tiers}
	for _, tier := range tiers {
		iterator.AddTables(tier)
	}
	readErr := read(iterator)
	_ = v.latch.RecordError(iterator.Error())
	return v.latch.RecordError(readErr)
}
