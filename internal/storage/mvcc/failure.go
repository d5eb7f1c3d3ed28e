package mvcc

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// ErrCorrupt reports stored bytes that fail a checksum or cannot be decoded.
var ErrCorrupt = errors.New("corrupt storage")

// errCanceled ends background work without failing the store.
var errCanceled = errors.New("the store is closed, or the plan of a merge was revoked")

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
	// ctx ends once failure is set, or the store closes.
	ctx    context.Context
	cancel context.CancelCauseFunc
}

func newFailureLatch(logger *slog.Logger) *failureLatch {
	ctx, cancel := context.WithCancelCause(context.Background())
	return &failureLatch{logger: logger, ctx: ctx, cancel: cancel}
}

// WatchFailure calls onFailure on a new goroutine if the store fails before Close.
func (s *Store) WatchFailure(onFailure func(error)) {
	context.AfterFunc(s.latch.ctx, func() {
		if err := s.latch.getError(); err != nil {
			onFailure(err)
		}
	})
}

// markCorruption makes err match ErrCorrupt if it is Pebble's corruption or matches one of symptoms.
func markCorruption(err error, symptoms ...error) error {
	isSymptom := slices.ContainsFunc(symptoms, func(symptom error) bool { return errors.Is(err, symptom) })
	if (isSymptom || pebble.IsCorruptionError(err)) && !errors.Is(err, ErrCorrupt) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return err
}

// recordError latches cause, which may be nil, and returns the first failure.
func (l *failureLatch) recordError(cause error) error {
	if cause != nil && l.failure.Load() == nil {
		cause = markCorruption(cause, os.ErrNotExist)
		if l.failure.CompareAndSwap(nil, &StorageError{Cause: cause}) {
			l.logger.Error("storage failed", "error", cause)
			l.cancel(cause)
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
		BackgroundError: func(err error) { _ = l.recordError(err) },
		DataCorruption: func(info pebble.DataCorruptionInfo) {
			_ = l.recordError(&tableError{path: info.Path, cause: info.Details})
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
