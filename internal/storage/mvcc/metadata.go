package mvcc

import (
	"cmp"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

// GetMetadata returns the committed value of a metadata key.
func (s *Store) GetMetadata(key []byte) (value []byte, found bool, err error) {
	return s.getValue(rowcodec.AppendPrefix(nil, rowcodec.KeyspaceMetadata, key))
}

// GetValue reads a key that has no suffix.
func (s *Store) getValue(encodedKey []byte) (value []byte, found bool, err error) {
	view := s.openView()
	defer view.closeView()
	return view.getValue(encodedKey)
}

func (v *storeView) getValue(encodedKey []byte) (value []byte, found bool, err error) {
	err = v.iterateBounds(rowcodec.Bounds{Lower: encodedKey, Upper: rowcodec.MakePrefixSuccessor(encodedKey)}, func(iterator *mergedIterator) error {
		if found = iterator.First(); !found {
			return nil
		}
		stored, err := iterator.ValueAndErr()
		value = copyBytes(stored)
		return err
	})
	return value, found, err
}

// ScanMetadata visits the committed metadata whose key starts with prefix, in
// key order, until visit returns an error. visit owns the slices.
func (s *Store) ScanMetadata(prefix []byte, visit func(key, value []byte) error) error {
	var visitErr error
	view := s.openView()
	defer view.closeView()
	err := view.iterateBounds(rowcodec.MakeBounds(rowcodec.KeyspaceMetadata, kv.MakePrefixSpan(prefix)), func(iterator *mergedIterator) error {
		for valid := iterator.First(); valid && visitErr == nil; valid = iterator.Next() {
			value, err := iterator.ValueAndErr()
			if err != nil {
				return err
			}
			visitErr = visit(copyBytes(rowcodec.TrimPrefix(iterator.Key())), copyBytes(value))
		}
		return nil
	})
	return cmp.Or(err, visitErr)
}
