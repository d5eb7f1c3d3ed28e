package mvcc

import (
	"bytes"
	"math"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

// maxStepsBeforeSeek bounds the versions of one key that a scan steps over, so
// that its cost does not grow with a key's history.
const maxStepsBeforeSeek = 4

// seekKeyCount is the number of keys that cost as much to visit as opening a span.
const seekKeyCount = 32

// Piece bounds the work of scans and validations, which may meet any number of deleted keys.
type Piece struct {
	// RemainingKeyCount falls with each visited key.
	RemainingKeyCount int
	// LastKey is set if that count ended the call after this key. The caller must continue behind it.
	LastKey []byte
	// HasNewerVersion is set if a key that a scan visited has a version or a deletion above its timestamp.
	HasNewerVersion bool
	// NewestDeletion is the highest timestamp of the deletions that a scan has passed.
	NewestDeletion hlc.Timestamp
}

// MakeUnlimitedPiece returns a Piece that never ends a call.
func MakeUnlimitedPiece() *Piece { return &Piece{RemainingKeyCount: math.MaxInt} }

// countKey reports whether the call may visit another key after key.
func (p *Piece) countKey(key []byte) bool {
	if p.RemainingKeyCount--; p.RemainingKeyCount <= 0 {
		p.LastKey = copyBytes(key)
	}
	return p.LastKey == nil
}

// Scan visits the keys of span that exist as of at, until visit returns false.
// visit may use the session; the scan does not see its writes.
func (s *Session) Scan(span kv.Span, at hlc.Timestamp, reverse bool, visit func(key []byte, version kv.Version) (more bool)) {
	s.ScanPiece(MakeUnlimitedPiece(), span, at, reverse, visit)
}

// ScanPiece is Scan within the bound of piece.
func (s *Session) ScanPiece(piece *Piece, span kv.Span, at hlc.Timestamp, reverse bool, visit func(key []byte, version kv.Version) (more bool)) {
	// Prefetches hide the disk's latency from the monitor, so only a store that ignores it uses them.
	if s.scanRecorder != nil && s.store.exceedsPageCache() && !span.IsEmpty() {
		s.store.prefetchScan(span, reverse)
	}
	s.iterateVersions(span, func(iterator *mergedIterator) error { return scanVersions(iterator, piece, at, reverse, visit) })
}

// FindNewerKey returns a key of span that has a version or a deletion above after, within the bound of piece.
func (s *Session) FindNewerKey(piece *Piece, span kv.Span, after hlc.Timestamp) (key []byte, found bool) {
	if isPointSpan(span) {
		if s.PeekVersion(span.Start, hlc.MaxTimestamp).Timestamp > after {
			return copyBytes(span.Start), true
		}
		piece.countKey(span.Start)
		return nil, false
	}
	piece.RemainingKeyCount -= seekKeyCount
	s.iterateVersions(span, func(iterator *mergedIterator) error {
		for valid := iterator.First(); valid; valid = iterator.NextPrefix() {
			row, err := rowcodec.DecodeRowKey(iterator.Key())
			if err != nil {
				return err
			}
			if row.Timestamp > after {
				key, found = copyBytes(row.Key), true
			}
			if found || !piece.countKey(row.Key) {
				break
			}
		}
		return nil
	})
	return key, found
}

func isPointSpan(span kv.Span) bool {
	return len(span.End) == len(span.Start)+1 && span.End[len(span.Start)] == 0 && bytes.HasPrefix(span.End, span.Start)
}

func (s *Session) iterateVersions(span kv.Span, read func(*mergedIterator) error) {
	s.commitWrites()
	if span.IsEmpty() {
		return
	}
	view, keys := s.store.openView(), rowcodec.MakeBounds(rowcodec.KeyspaceVersion, span)
	defer view.closeView()
	if cursor := s.newScanCursor(view, keys); cursor != nil {
		s.store.latch.PanicOnError(s.iterateWithCursor(cursor, read))
		return
	}
	s.store.latch.PanicOnError(view.iterateBounds(keys, func(iterator *mergedIterator) error {
		defer s.store.readWait.observeScan(iterator.tiers)
		return read(iterator)
	}))
}

// readVersion decodes the iterator's row. The caller owns its Value.
func readVersion(iterator *mergedIterator) (kv.Version, error) {
	value, err := iterator.ValueAndErr()
	if err != nil {
		return kv.Version{}, err
	}
	return copyVersion(iterator.Key(), value)
}

// versionScan is one call of Scan.
type versionScan struct {
	iterator  *mergedIterator
	at        hlc.Timestamp
	piece     *Piece
	visit     func(key []byte, version kv.Version) (more bool)
	keyBuffer []byte
	// newerKey is the key whose versions above at a forward scan is passing.
	newerKey []byte
	// currentKey is the key that a reverse scan is reading.
	currentKey []byte
}

func scanVersions(iterator *mergedIterator, piece *Piece, at hlc.Timestamp, reverse bool, visit func([]byte, kv.Version) bool) error {
	scan := versionScan{iterator: iterator, at: at, piece: piece, visit: visit}
	if reverse {
		return scan.scanReverse()
	}
	return scan.scanForward()
}

// visitVersion takes the visible version of key, and reports whether the scan continues.
func (s *versionScan) visitVersion(key []byte, version kv.Version) bool {
	if !version.Exists {
		s.piece.NewestDeletion = max(s.piece.NewestDeletion, version.Timestamp)
	} else if !s.visit(copyBytes(key), version) {
		return false
	}
	return s.piece.countKey(key)
}

func (s *versionScan) scanForward() error {
	stepCount := 0
	for valid := s.iterator.First(); valid; {
		row, err := rowcodec.DecodeRowKey(s.iterator.Key())
		if err != nil {
			return err
		}
		if stepCount > 0 && !bytes.Equal(row.Key, s.newerKey) {
			if stepCount = 0; !s.piece.countKey(s.newerKey) {
				return nil // That key has no version at or below the timestamp.
			}
		}
		if row.Timestamp > s.at {
			s.piece.HasNewerVersion, s.newerKey = true, append(s.newerKey[:0], row.Key...)
			if stepCount++; stepCount <= maxStepsBeforeSeek {
				valid = s.iterator.Next()
			} else {
				valid = s.seekVisibleVersion(row.Key)
			}
			continue
		}
		version, err := readVersion(s.iterator)
		if err != nil || !s.visitVersion(row.Key, version) {
			return err
		}
		valid, stepCount = s.iterator.NextPrefix(), 0
	}
	return nil
}

func (s *versionScan) seekVisibleVersion(key []byte) bool {
	s.keyBuffer = rowcodec.AppendVersionKey(s.keyBuffer[:0], key, s.at)
	return s.iterator.SeekGE(s.keyBuffer)
}

// checkNewestVersion moves to the newest version of key, and reports whether the iterator is valid.
func (s *versionScan) checkNewestVersion(key []byte) bool {
	s.keyBuffer = rowcodec.AppendVersionKey(s.keyBuffer[:0], key, hlc.MaxTimestamp)
	if !s.iterator.SeekGE(s.keyBuffer) {
		return false
	}
	row, err := rowcodec.DecodeRowKey(s.iterator.Key())
	s.piece.HasNewerVersion = s.piece.HasNewerVersion || err != nil || row.Timestamp > s.at
	return true
}

func (s *versionScan) scanReverse() error {
	for s.iterator.Last(); s.iterator.Valid(); {
		row, err := rowcodec.DecodeRowKey(s.iterator.Key())
		if err != nil {
			return err
		}
		s.currentKey = append(s.currentKey[:0], row.Key...)
		key := s.currentKey
		version, err := s.readKeyInReverse(key)
		if err != nil {
			return err
		}
		if !s.visitVersion(key, version) {
			break
		}
	}
	return nil
}

// readKeyInReverse starts at the oldest version of key, returns the visible
// one, and ends at the oldest version of the previous key.
func (s *versionScan) readKeyInReverse(key []byte) (kv.Version, error) {
	var visible kv.Version
	for stepCount := 0; s.iterator.Valid(); stepCount++ {
		row, err := rowcodec.DecodeRowKey(s.iterator.Key())
		if err != nil || !bytes.Equal(row.Key, key) {
			return visible, err
		}
		isLastStep := stepCount == maxStepsBeforeSeek
		if row.Timestamp > s.at {
			s.piece.HasNewerVersion = true
		} else {
			if isLastStep && (!s.checkNewestVersion(key) || !s.seekVisibleVersion(key)) {
				break
			}
			if visible, err = readVersion(s.iterator); err != nil {
				return kv.Version{}, err
			}
		}
		if isLastStep {
			s.keyBuffer = rowcodec.AppendPrefix(s.keyBuffer[:0], rowcodec.KeyspaceVersion, key)
			s.iterator.SeekLT(s.keyBuffer)
			break
		}
		s.iterator.Prev()
	}
	return visible, s.iterator.Error()
}
