package mvcc

import (
	"bytes"
	"math/big"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

const maxBisectionCount = 64

// EstimateSpanBytes returns the approximate size of the versions of span.
// It may read table indexes from the disk, but no rows.
func (s *Store) EstimateSpanBytes(span kv.Span) (uint64, error) {
	if s.hasLostRows {
		return 0, nil
	}
	var byteCount uint64
	pinned, buffers := s.openBufferViews()
	defer pinned.CloseViews()
	for _, keys := range rowcodec.MakeVersionBounds([]kv.Span{span}) {
		tableBytes, err := s.sampleVersionBytes(keys)
		if err != nil {
			return 0, s.latch.RecordError(err)
		}
		byteCount += tableBytes
		for _, buffer := range buffers {
			byteCount += buffer.EstimateBytes(keys)
		}
	}
	return byteCount, nil
}

// FindMiddleKey returns a stored key of span, other than its first, that about
// halves its bytes. It returns nil if span has fewer than two keys.
func (s *Store) FindMiddleKey(span kv.Span) (middle []byte, err error) {
	totalBytes, err := s.EstimateSpanBytes(span)
	if err != nil {
		return nil, err
	}
	bestImbalance := totalBytes + 1
	// Each step narrows the candidates to stored keys, so a long common prefix costs none.
	for candidates, step := span, 0; step < maxBisectionCount && bestImbalance > totalBytes/10; step++ {
		first, last, err := s.findOuterKeys(candidates)
		if err != nil || bytes.Equal(first, last) {
			return middle, err
		}
		key, _, err := s.findOuterKeys(kv.Span{Start: bisectKeys(first, last), End: candidates.End})
		if err != nil || key == nil {
			return middle, err
		}
		lowerBytes, err := s.EstimateSpanBytes(kv.Span{Start: span.Start, End: key})
		if err != nil {
			return nil, err
		}
		if imbalance := max(2*lowerBytes, totalBytes) - min(2*lowerBytes, totalBytes); middle == nil || imbalance < bestImbalance {
			middle, bestImbalance = key, imbalance
		}
		if 2*lowerBytes < totalBytes {
			candidates.Start = key
		} else {
			candidates.End = key
		}
	}
	return middle, nil
}

// findOuterKeys returns the lowest and highest keys of span that have a version, or nil.
func (s *Store) findOuterKeys(span kv.Span) (first, last []byte, err error) {
	if span.IsEmpty() {
		return nil, nil, nil
	}
	view := s.openView()
	defer view.closeView()
	err = view.iterateBounds(rowcodec.MakeBounds(rowcodec.KeyspaceVersion, span), func(iterator *mergedIterator) error {
		if iterator.First() {
			first = copyBytes(rowcodec.TrimPrefix(rowcodec.GetPrefix(iterator.Key())))
		}
		if iterator.Last() {
			last = copyBytes(rowcodec.TrimPrefix(rowcodec.GetPrefix(iterator.Key())))
		}
		return nil
	})
	return first, last, err
}

// bisectKeys returns a key above low and at most high, which must be above low.
func bisectKeys(low, high []byte) []byte {
	length := max(len(low), len(high))
	parseKey := func(key []byte) *big.Int {
		return new(big.Int).Lsh(new(big.Int).SetBytes(key), uint(8*(length-len(key))))
	}
	sum := new(big.Int).Add(parseKey(low), parseKey(high))
	middle := sum.Rsh(sum, 1).FillBytes(make([]byte, length))
	if bytes.Compare(middle, low) <= 0 || bytes.Compare(middle, high) > 0 {
		return high
	}
	return middle
}

// ListOccupiedSpans returns those of spans that have a version. None may be empty.
func (s *Store) ListOccupiedSpans(spans []kv.Span) (occupied []kv.Span, err error) {
	view := s.openView()
	defer view.closeView()
	err = view.iterateBounds(rowcodec.AllVersions, func(iterator *mergedIterator) error {
		for _, span := range spans {
			if keys := rowcodec.MakeBounds(rowcodec.KeyspaceVersion, span); iterator.SeekGE(keys.Lower) && rowcodec.CompareKeys(iterator.Key(), keys.Upper) < 0 {
				occupied = append(occupied, span)
			}
		}
		return nil
	})
	return occupied, err
}
