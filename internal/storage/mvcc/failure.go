package mvcc

import (
	"context"
	"errors"
	"fmt"

	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/tablefs"
)

// ErrCorrupt reports stored bytes that fail a checksum or cannot be decoded.
var ErrCorrupt = rowcodec.ErrCorrupt

// ErrCorruptManifest reports that Pebble's list of the tables is damaged or missing. It matches ErrCorrupt.
var ErrCorruptManifest = fmt.Errorf("%w: the store's manifest is unusable", ErrCorrupt)

// StorageError is the permanent failure of a Store.
type StorageError = tablefs.StorageError

// errCanceled ends background work without failing the store.
var errCanceled = errors.New("the store is closed, or a merge lacks space or its plan was revoked")

// WatchFailure calls onFailure on a new goroutine if the store fails before Close.
func (s *Store) WatchFailure(onFailure func(error)) {
	context.AfterFunc(s.latch.GetContext(), func() {
		if err := s.latch.GetError(); err != nil {
			onFailure(err)
		}
	})
}
