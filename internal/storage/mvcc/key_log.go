package mvcc

import (
	"encoding/binary"
	"fmt"
	"sync/atomic"

	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/writebuffer"
)

// maxKeyLogRowBytes is below LargeRowBytes, so the rows of a flush use the buffer's memory.
const maxKeyLogRowBytes = 12 << 10 * filterHashBytes

// keyLogStartKey has the sequence number from which the key log covers all prefixes.
var keyLogStartKey = rowcodec.AppendPrefix(nil, rowcodec.KeyspaceFormat, []byte("key log"))

// keyLog is the hashes of the prefixes of each flush or Ingestion, in numbered rows that are ingested
// with it. It is about 5% of a store of small rows, and the key filter is built from it.
type keyLog struct {
	nextSequence atomic.Uint64
	// durableStart is the value of keyLogStartKey in Pebble, or zero. A merge removes the rows below it.
	durableStart atomic.Uint64
}

func makeKeyLogKey(sequence uint64) []byte {
	return rowcodec.AppendPrefix(nil, rowcodec.KeyspaceKeyLog, binary.BigEndian.AppendUint64(nil, sequence))
}

func makeKeyLogBounds(start uint64) rowcodec.Bounds {
	return rowcodec.Bounds{Lower: makeKeyLogKey(start), Upper: rowcodec.AllKeyLogRows.Upper}
}

// keyLogWriter joins hashes into rows.
type keyLogWriter struct {
	log *keyLog
	// PutRow must copy value.
	putRow func(key, value []byte)
	value  []byte
}

func appendKeyLogHashes(buffer []byte, hashes []filterHash) []byte {
	for _, hash := range hashes {
		buffer = append(binary.LittleEndian.AppendUint32(buffer, uint32(hash)), byte(hash>>32))
	}
	return buffer
}

func (w *keyLogWriter) addHashes(hashes []filterHash) {
	w.value = appendKeyLogHashes(w.value, hashes)
	if len(w.value) >= maxKeyLogRowBytes {
		w.finishRow()
	}
}

func (w *keyLogWriter) finishRow() {
	if len(w.value) > 0 {
		w.putRow(makeKeyLogKey(w.log.nextSequence.Add(1)-1), w.value)
		w.value = w.value[:0]
	}
}

// decodeKeyLogRow passes the hashes of a row to visit, up to PrefetchCount at a time.
func decodeKeyLogRow(value []byte, visit func([]filterHash)) error {
	if len(value)%filterHashBytes != 0 {
		return fmt.Errorf("%w: a row of the key log has value_bytes=%d, expected a multiple of %d", ErrCorrupt, len(value), filterHashBytes)
	}
	hashes := make([]filterHash, 0, writebuffer.PrefetchCount)
	for ; len(value) > 0; value = value[filterHashBytes:] {
		if hashes = append(hashes, filterHash(binary.LittleEndian.Uint32(value))|filterHash(value[4])<<32); len(hashes) == cap(hashes) {
			visit(hashes)
			hashes = hashes[:0]
		}
	}
	visit(hashes)
	return nil
}

// openKeyLog precedes the first flush.
func (s *Store) openKeyLog() error {
	if err := s.readDurableKeyLogStart(); err != nil {
		return err
	}
	s.filterBuilder.logStart = s.keyLog.durableStart.Load()
	s.keyLog.nextSequence.Store(max(s.filterBuilder.logStart, 1))
	view := s.openView()
	defer view.closeView()
	return view.iterateBounds(makeKeyLogBounds(s.filterBuilder.logStart), func(iterator *mergedIterator) error {
		if !iterator.Last() {
			return nil
		}
		sequence, err := rowcodec.DecodeUint64("the last key of the key log", rowcodec.TrimPrefix(iterator.Key()))
		s.keyLog.nextSequence.Store(sequence + 1)
		return err
	})
}

func (s *Store) readDurableKeyLogStart() error {
	view := s.openTableView()
	defer view.closeView()
	stored, found, err := view.getValue(keyLogStartKey)
	if found && err == nil {
		var start uint64
		start, err = rowcodec.DecodeUint64("the start of the key log", stored)
		s.keyLog.durableStart.Store(start)
	}
	return err
}
