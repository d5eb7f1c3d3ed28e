package mvcc

import (
	"github.com/lemonfield-pay/parakv/internal/codec"
	"github.com/lemonfield-pay/parakv/internal/hlc"
	"github.com/lemonfield-pay/parakv/internal/kv"
)

// maxSkipsPerChunk bounds the time of a ReadChunk that finds few rows.
const maxSkipsPerChunk = 16 << 10

// Exporter reads versions and outcomes as of its creation.
type Exporter struct {
	view  *storeView
	since hlc.Timestamp
	// remaining is the keys not yet exported.
	remaining []bounds
	isStarted bool
}

// NewExporter returns an exporter of the committed rows of spans, which are
// sorted and disjoint. It omits versions whose timestamp, and outcomes whose
// transaction deadline, is below since. It must be closed before the store.
func (s *Store) NewExporter(spans []kv.Span, since hlc.Timestamp) *Exporter {
	return &Exporter{view: s.openView(), since: since, remaining: makeReplicatedBounds(spans)}
}

// ReadChunk returns the next rows, for Session.Import. The chunk ends with the
// row that reaches targetBytes, or earlier, maybe empty, after many omitted
// keys. It depends only on the rows, not on Pebble's files.
func (e *Exporter) ReadChunk(targetBytes int) (chunk []byte, done bool, err error) {
	if !e.isStarted {
		// A slow receiver must not keep whole buffers in memory.
		e.view.copyBuffers(e.remaining)
		e.isStarted = true
	}
	writer := chunkWriter{targetBytes: targetBytes}
	for len(e.remaining) > 0 && !writer.isFull() {
		err := e.view.iterateBounds(e.remaining[0], func(iterator *mergedIterator) error {
			return e.exportRows(iterator, &writer)
		})
		if err != nil {
			return nil, false, err
		}
	}
	return writer.encoder.Buffer(), len(e.remaining) == 0, nil
}

// exportRows consumes the first remaining bounds until the chunk is full.
func (e *Exporter) exportRows(iterator *mergedIterator, writer *chunkWriter) error {
	for valid := iterator.First(); valid; {
		if writer.isFull() {
			e.remaining[0].lower = copyBytes(iterator.Key())
			return nil
		}
		row, err := decodeRowKey(iterator.Key())
		if err != nil {
			return err
		}
		if row.timestamp < e.since {
			// The other rows of this prefix are older still.
			writer.skipCount++
			valid = iterator.NextPrefix()
			continue
		}
		value, err := iterator.ValueAndErr()
		if err != nil {
			return err
		}
		writer.appendRow(chunkRow{key: iterator.Key(), value: value})
		valid = iterator.Next()
	}
	e.remaining = e.remaining[1:]
	writer.skipCount++
	return nil
}

// Close releases the snapshot.
func (e *Exporter) Close() { e.view.closeView() }

// chunkWriter builds one chunk.
type chunkWriter struct {
	encoder     codec.Codec
	targetBytes int
	// skipCount is the omitted keys and the exhausted bounds.
	skipCount int
}

func (w *chunkWriter) isFull() bool {
	return len(w.encoder.Buffer()) >= max(w.targetBytes, 1) || w.skipCount >= maxSkipsPerChunk
}

func (w *chunkWriter) appendRow(row chunkRow) {
	if len(w.encoder.Buffer()) == 0 {
		codeChunkHeader(&w.encoder)
	}
	row.Code(&w.encoder)
}
