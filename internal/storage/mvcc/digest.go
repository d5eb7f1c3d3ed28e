package mvcc

import (
	"crypto/sha256"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

// ComputeDigest hashes the versions and outcomes of spans that reads within
// horizons can observe. Replicas with the same log have the same digest, however
// much each has collected, if horizons covers those of them all.
func (s *Store) ComputeDigest(spans []kv.Span, horizons Horizons) ([]byte, error) {
	view := s.openView()
	defer view.closeView()
	digest := sha256.New()
	hashRows := func(iterator *mergedIterator) error {
		for valid := iterator.First(); valid; {
			row, err := rowcodec.DecodeRowKey(iterator.Key())
			if err != nil {
				return err
			}
			value, err := iterator.ValueAndErr()
			if err != nil {
				return err
			}
			isOldestVisible := row.Space == rowcodec.KeyspaceVersion && row.Timestamp <= horizons.History
			isExpired := row.Space == rowcodec.KeyspaceOutcome && row.Timestamp < horizons.Outcome ||
				row.Space == rowcodec.KeyspaceChange && row.Timestamp < horizons.Change
			if !isExpired && findNextOwnRow(spans, row) == nil && (!isOldestVisible || len(value) > 0) {
				digest.Write(rowcodec.AppendRow(nil, iterator.Key(), value))
			}
			if isOldestVisible {
				valid = iterator.NextPrefix()
			} else {
				valid = iterator.Next()
			}
		}
		return nil
	}
	for _, keys := range append(rowcodec.MakeVersionBounds(spans), rowcodec.AllOutcomes, rowcodec.AllChanges) {
		if err := view.iterateBounds(keys, hashRows); err != nil {
			return nil, err
		}
	}
	return digest.Sum(nil), nil
}
