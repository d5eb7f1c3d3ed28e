package mvcc

import (
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// ErrCorrupt reports stored bytes that fail a checksum or cannot be decoded.
var ErrCorrupt = errors.New("corrupt storage")

// StorageError is the permanent failure of a Store.
type StorageError struct {
	// Cause matches ErrCorrupt if the failure is corruption.
	Cause error
}

func (e *StorageError) Error() string { return "storage failed: " + e.Cause.Error() }

func (e *StorageError) Unwrap() error { return e.Cause }

// failureLatch keeps the first failure of a Store. It is also Pebble's logger,
// because Pebble reports some failures only through Fatalf.
type failureLatch struct {
	logger  *slog.Logger
	failure atomic.Pointer[StorageError]
	// failed is closed once failure is set.
	failed chan struct{}
}

func newFailureLatch(logger *slog.Logger) *failureLatch {
	return &failureLatch{logger: logger, failed: make(chan struct{})}
}

// recordError latches cause, which may be nil, and returns the first failure.
func (l *failureLatch) recordError(cause error) error {
	if cause != nil && l.failure.Load() == nil {
		if pebble.IsCorruptionError(cause) {
			cause = fmt.Errorf("%w: %w", ErrCorrupt, cause)
		}
		if l.failure.CompareAndSwap(nil, &StorageError{Cause: cause}) {
			l.logger.Error("storage failed", "error", cause)
			close(l.failed)
		}
	}
	return l.getError()
}

// getError returns the first failure as a *StorageError, or nil.
func (l *failureLatch) getError() error {
	if failure := l.failure.Load(); failure != nil {
		return failure
	}
	return nil
}

// panicOnError panics if cause is not nil or the store has already failed.
func (l *failureLatch) panicOnError(cause error) {
	if err := l.recordError(cause); err != nil {
		panic(err)
	}
}

func (l *failureLatch) newEventListener() *pebble.EventListener {
	return &pebble.EventListener{
		BackgroundError: func(err error) {
			if !errors.Is(err, pebble.ErrCancelledCompaction) {
				_ = l.recordError(err)
			}
		},
		DataCorruption: func(info pebble.DataCorruptionInfo) {
			_ = l.recordError(fmt.Errorf("path=%s: %w", info.Path, info.Details))
		},
	}
}

// Infof implements pebble.Logger.
func (l *failureLatch) Infof(format string, arguments ...any) {
	l.logger.Debug(fmt.Sprintf(format, arguments...))
}

// Errorf implements pebble.Logger.
func (l *failureLatch) Errorf(format string, arguments ...any) {
	if l.getError() == nil {
		l.logger.Error(fmt.Sprintf(format, arguments...))
	}
}

// Fatalf implements pebble.Logger. It returns, because a panic on one of
// Pebble's goroutines would end the process.
func (l *failureLatch) Fatalf(format string, arguments ...any) {
	cause := fmt.Errorf(format, arguments...)
	if len(arguments) == 1 {
		if wrapped, isError := arguments[0].(error); isError {
			cause = wrapped
		}
	}
	_ = l.recordError(cause)
}
