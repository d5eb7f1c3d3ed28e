package simulation

import (
	"bytes"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
)

// spanSizes measures spans by their newest rows. The store's own estimates depend
// on the timing of its compactions, so they would differ between runs of a seed.
type spanSizes struct{ store *mvcc.Store }

func (s spanSizes) scanRows(span kv.Span) (keys [][]byte, byteCount uint64) {
	const rowOverheadBytes = 100
	session := s.store.NewSession()
	defer session.Close()
	session.Scan(span, hlc.MaxTimestamp, false, func(key []byte, version kv.Version) bool {
		keys, byteCount = append(keys, bytes.Clone(key)), byteCount+uint64(len(key)+len(version.Value)+rowOverheadBytes)
		return true
	})
	return keys, byteCount
}

// EstimateSpanBytes implements rangestatistics.Store.
func (s spanSizes) EstimateSpanBytes(span kv.Span) (uint64, error) {
	_, byteCount := s.scanRows(span)
	return byteCount, nil
}

// FindMiddleKey implements rangestatistics.Store.
func (s spanSizes) FindMiddleKey(span kv.Span) ([]byte, error) {
	if keys, _ := s.scanRows(span); len(keys) > 1 {
		return keys[len(keys)/2], nil
	}
	return nil, nil
}
