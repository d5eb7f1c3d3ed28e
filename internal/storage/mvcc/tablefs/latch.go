package tablefs

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

// StorageError is the permanent failure of a Store.
type StorageError struct {
	// Cause matches ErrCorrupt if the failure is corruption.
	Cause error
}

func (e *StorageError) Error() string { return "storage failed: " + e.Cause.Error() }

func (e *StorageError) Unwrap() error { return e.Cause }

// Latch keeps the first failure of a Store. It is also Pebble's logger,
// because Pebble reports some failures only through Fatalf.
type Latch struct {
	logger  *slog.Logger
	failure atomic.Pointer[StorageError]
	ctx     context.Context
	cancel  context.CancelCauseFunc
}

func NewLatch(logger *slog.Logger) *Latch {
	ctx, cancel := context.WithCancelCause(context.Background())
	return &Latch{logger: logger, ctx: ctx, cancel: cancel}
}

// GetContext returns a context that ends with the first failure or with CancelContext.
func (l *Latch) GetContext() context.Context { return l.ctx }

// CancelContext ends the context without a failure.
func (l *Latch) CancelContext() { l.cancel(nil) }

// MarkCorruption makes err match ErrCorrupt if it is Pebble's corruption or matches one of symptoms.
func MarkCorruption(err error, symptoms ...error) error {
	isSymptom := slices.ContainsFunc(symptoms, func(symptom error) bool { return errors.Is(err, symptom) })
	if (isSymptom || pebble.IsCorruptionError(err)) && !errors.Is(err, rowcodec.ErrCorrupt) {
		return fmt.Errorf("%w: %w", rowcodec.ErrCorrupt, err)
	}
	return err
}

// RecordError latches cause, which may be nil, and returns the first failure.
func (l *Latch) RecordError(cause error) error {
	if cause != nil && l.failure.Load() == nil {
		cause = MarkCorruption(cause, os.ErrNotExist)
		if l.failure.CompareAndSwap(nil, &StorageError{Cause: cause}) {
			l.logger.Error("storage failed", "error", cause)
			l.cancel(cause)
		}
	}
	return l.GetError()
}

// GetError returns the first failure as a *StorageError, or nil.
func (l *Latch) GetError() error {
	if failure := l.failure.Load(); failure != nil {
		return failure
	}
	return nil
}

// PanicOnError panics if cause is not nil or the store has already failed.
func (l *Latch) PanicOnError(cause error) {
	if err := l.RecordError(cause); err != nil {
		panic(err)
	}
}

func (l *Latch) NewEventListener() *pebble.EventListener {
	return &pebble.EventListener{
		BackgroundError: func(err error) { _ = l.RecordError(err) },
		DataCorruption: func(info pebble.DataCorruptionInfo) {
			_ = l.RecordError(&TableError{Path: info.Path, cause: info.Details})
		},
	}
}

// Infof implements pebble.Logger.
func (l *Latch) Infof(format string, arguments ...any) {
	l.logger.Debug(fmt.Sprintf(format, arguments...))
}

// Errorf implements pebble.Logger.
func (l *Latch) Errorf(format string, arguments ...any) {
	if l.GetError() == nil {
		l.logger.Error(fmt.Sprintf(format, arguments...))
	}
}

// Fatalf implements pebble.Logger. It returns, because a panic on one of
// Pebble's goroutines would end the process.
func (l *Latch) Fatalf(format string, arguments ...any) {
	cause := fmt.Errorf(format, arguments...)
	if len(arguments) == 1 {
		if wrapped, isError := arguments[0].(error); isError {
			cause = wrapped
		}
	}
	_ = l.RecordError(cause)
}
