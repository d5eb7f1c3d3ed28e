package mvcc

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lemonfield-pay/parakv/internal/kv"
)

// formatVersion numbers the encodings in key.go and value.go.
const formatVersion = 1

var formatVersionKey = appendPrefix(nil, keyspaceFormat, nil)

// Store is the Pebble database of one node.
type Store struct {
	db           *pebble.DB
	latch        *failureLatch
	throttle     writeThrottle
	versionCache *versionCache
}

// Open opens or creates the store in options.Directory. It refuses an unknown
// format version. The error matches ErrCorrupt if the store is damaged.
func Open(options Options) (*Store, error) {
	options = options.applyDefaults()
	latch := newFailureLatch(options.Logger)
	store, err := openStore(options, makePebbleOptions(options, latch), latch)
	if err != nil {
		return nil, fmt.Errorf("open store in directory=%q: %w", options.Directory, err)
	}
	return store, nil
}

func openStore(options Options, pebbleOptions *pebble.Options, latch *failureLatch) (*Store, error) {
	db, err := pebble.Open(options.Directory, pebbleOptions)
	if err != nil {
		return nil, latch.recordError(err)
	}
	store := &Store{
		db:           db,
		latch:        latch,
		throttle:     writeThrottle{db: db, latch: latch, memtableBytes: options.MemtableBytes},
		versionCache: newVersionCache(options.CacheBytes),
	}
	if err := store.checkFormatVersion(); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return store, nil
}

// checkFormatVersion writes the version to a new store. That needs no flush:
// it is the first batch, so it is durable whenever any other is.
func (s *Store) checkFormatVersion() error {
	expected := []byte{formatVersion}
	stored, found, err := s.getValue(formatVersionKey)
	switch {
	case err != nil:
		return err
	case !found:
		return s.latch.recordError(s.db.Set(formatVersionKey, expected, pebble.NoSync))
	case !bytes.Equal(stored, expected):
		return fmt.Errorf("store has format_version=%d, expected %d", stored, expected)
	}
	return nil
}

// Close releases the store without flushing it. It returns the store's failure,
// if there was one.
func (s *Store) Close() error { return s.latch.recordError(s.db.Close()) }

// Flush blocks until everything committed before the call is durable.
func (s *Store) Flush() error {
	if err := s.latch.getError(); err != nil {
		return err
	}
	flushed, err := s.db.AsyncFlush()
	if err == nil {
		select {
		case <-flushed:
		case <-s.latch.failed:
		}
	}
	return s.latch.recordError(err)
}

// GetMetadata returns the committed value of a metadata key.
func (s *Store) GetMetadata(key []byte) (value []byte, found bool, err error) {
	return s.getValue(appendPrefix(nil, keyspaceMetadata, key))
}

func (s *Store) getValue(encodedKey []byte) (value []byte, found bool, err error) {
	value, closer, err := s.db.Get(encodedKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false, s.latch.getError()
	}
	if err != nil {
		return nil, false, s.latch.recordError(err)
	}
	value = copyBytes(value)
	return value, true, s.latch.recordError(closer.Close())
}

// ScanMetadata visits the committed metadata whose key starts with prefix, in
// key order, until visit returns an error. visit owns the slices.
func (s *Store) ScanMetadata(prefix []byte, visit func(key, value []byte) error) error {
	var visitErr error
	err := s.iterateBounds(s.db, makeBounds(keyspaceMetadata, makePrefixSpan(prefix)), func(iterator *pebble.Iterator) error {
		for valid := iterator.First(); valid && visitErr == nil; valid = iterator.Next() {
			value, err := iterator.ValueAndErr()
			if err != nil {
				return err
			}
			visitErr = visit(copyBytes(trimPrefix(iterator.Key())), copyBytes(value))
		}
		return nil
	})
	return cmp.Or(err, visitErr)
}

// makePrefixSpan returns the span of the keys that start with prefix.
func makePrefixSpan(prefix []byte) kv.Span {
	for index := len(prefix) - 1; index >= 0; index-- {
		if prefix[index] != 0xff {
			return kv.Span{Start: prefix, End: append(prefix[:index:index], prefix[index]+1)}
		}
	}
	return kv.Span{Start: prefix}
}

// iterateBounds passes a new iterator to read and closes it, also on a panic.
// An error of read or of the iterator fails the store.
func (s *Store) iterateBounds(reader pebble.Reader, keys bounds, read func(*pebble.Iterator) error) (err error) {
	iterator, err := reader.NewIter(&pebble.IterOptions{LowerBound: keys.lower, UpperBound: keys.upper})
	if err != nil {
		return s.latch.recordError(err)
	}
	defer func() { err = s.latch.recordError(iterator.Close()) }()
	return s.latch.recordError(read(iterator))
}
