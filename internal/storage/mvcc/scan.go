package mvcc

import (
	"bytes"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

// maxStepsBeforeSeek bounds the versions of one key that a scan steps over, so
// that its cost does not grow with a key's history.
const maxStepsBeforeSeek = 4

// Scan visits the keys of span that exist as of at, until visit returns false.
// visit may use the session; the scan does not see its writes.
func (s *Session) Scan(span kv.Span, at hlc.Timestamp, reverse bool, visit func(key []byte, version kv.Version) (more bool)) {
	s.iterateVersions(span, func(iterator *mergedIterator) error { return scanVersions(iterator, at, reverse, visit) })
}

// FindNewerKey returns a key of span that has a version or a deletion above after.
func (s *Session) FindNewerKey(span kv.Span, after hlc.Timestamp) (key []byte, found bool) {
	if isPointSpan(span) {
		if s.PeekVersion(span.Start, hlc.MaxTimestamp).Timestamp <= after {
			return nil, false
		}
		return copyBytes(span.Start), true
	}
	s.iterateVersions(span, func(iterator *mergedIterator) error {
		for valid := iterator.First(); valid; valid = iterator.NextPrefix() {
			row, err := rowcodec.DecodeRowKey(iterator.Key())
			if err != nil {
				return err
			}
			if row.Timestamp > after {
				key, found = copyBytes(row.Key), true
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
	if !span.IsEmpty() {
		view := s.store.openView()
		defer view.closeView()
		s.store.latch.PanicOnError(view.iterateBounds(rowcodec.MakeBounds(rowcodec.KeyspaceVersion, span), func(iterator *mergedIterator) error {
			defer s.store.readWait.observeScan(iterator.tiers)
			return read(iterator)
		}))
	}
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
	visit     func(key []byte, version kv.Version) (more bool)
	keyBuffer []byte
}

func scanVersions(iterator *mergedIterator, at hlc.Timestamp, reverse bool, visit func([]byte, kv.Version) bool) error {
	scan := versionScan{iterator: iterator, at: at, visit: visit}
	if reverse {
		return scan.scanReverse()
	}
	return scan.scanForward()
}

func (s *versionScan) scanForward() error {
	stepCount := 0
	for valid := s.iterator.First(); valid; {
		row, err := rowcodec.DecodeRowKey(s.iterator.Key())
		switch {
		case err != nil:
			return err
		case row.Timestamp <= s.at:
			version, err := readVersion(s.iterator)
			if err != nil {
				return err
			}
			if version.Exists && !s.visit(copyBytes(row.Key), version) {
				return nil
			}
			valid, stepCount = s.iterator.NextPrefix(), 0
		case stepCount < maxStepsBeforeSeek:
			valid = s.iterator.Next()
			stepCount++
		default:
			valid, stepCount = s.seekVisibleVersion(row.Key), 0
		}
	}
	return nil
}

func (s *versionScan) seekVisibleVersion(key []byte) bool {
	s.keyBuffer = rowcodec.AppendVersionKey(s.keyBuffer[:0], key, s.at)
	return s.iterator.SeekGE(s.keyBuffer)
}

func (s *versionScan) scanReverse() error {
	for s.iterator.Last(); s.iterator.Valid(); {
		row, err := rowcodec.DecodeRowKey(s.iterator.Key())
		if err != nil {
			return err
		}
		key := copyBytes(row.Key)
		version, err := s.readKeyInReverse(key)
		if err != nil {
			return err
		}
		if version.Exists && !s.visit(key, version) {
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
		if row.Timestamp <= s.at {
			if isLastStep && !s.seekVisibleVersion(key) {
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
