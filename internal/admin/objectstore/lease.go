package objectstore

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/timers"
)

const (
	maxRenewalInterval = time.Second
	renewalsPerTimeout = 5
	leasePollInterval  = 100 * time.Millisecond
	// releaseTimeout bounds Release, which may follow an interruption or a failure of the store.
	releaseTimeout = 2 * time.Second
	maxLeaseBytes  = 1 << 10
)

var (
	// ErrLeaseHeld is the error of AcquireLease while a running process renews the lease.
	ErrLeaseHeld = errors.New("another process is writing to the location")
	// ErrLeaseLost is the cause that ends the context of a Lease.
	ErrLeaseLost = errors.New("another process has taken over writing to the location")
)

// Lease is an object that its holder keeps changing. It compares no clocks of two machines.
// A paused holder learns late that it has lost the lease, so no data may depend on it.
type Lease struct {
	store Store
	name  string
	// holderID starts the content, and a random text follows, so that each renewal has a new version.
	holderID string
	version  Version
	cancel   context.CancelCauseFunc
	// renewedAt is the start of the latest successful renewal.
	renewedAt time.Time
	// renewals owns version and renewedAt until it has ended.
	renewals sync.WaitGroup
}

// AcquireLease takes the lease if it is free, or once it has not changed for timeout.
// The returned context ends if the lease is lost or cannot be renewed.
func AcquireLease(ctx context.Context, store Store, name string, timeout time.Duration) (*Lease, context.Context, error) {
	lease := &Lease{store: store, name: name, holderID: rand.Text()}
	err := lease.waitForExpiry(ctx, timeout)
	if err == nil {
		err = lease.renewObject(ctx)
	}
	if errors.Is(err, ErrConflict) {
		err = fmt.Errorf("%w: it renews object=%s", ErrLeaseHeld, name)
	}
	if err == nil {
		err = lease.checkConditionalWrites(ctx)
	}
	if err == nil {
		err = lease.checkListing(ctx)
	}
	if err != nil {
		return nil, nil, err
	}
	ctx, lease.cancel = context.WithCancelCause(ctx)
	lease.renewals.Go(func() {
		for timers.SleepFor(ctx, min(timeout/renewalsPerTimeout, maxRenewalInterval)) == nil {
			err := lease.renewObject(ctx)
			if errors.Is(err, ErrConflict) && time.Since(lease.renewedAt) < timeout {
				// Nobody may have taken over yet, but the Release of a paused predecessor may have deleted the object.
				lease.version = Absent
				err = lease.renewObject(ctx)
			}
			if errors.Is(err, ErrConflict) {
				err = fmt.Errorf("%w: it changed object=%s", ErrLeaseLost, name)
			}
			if err != nil {
				lease.cancel(err)
			}
		}
	})
	return lease, ctx, nil
}

func (l *Lease) readVersion(ctx context.Context) (Version, error) {
	_, version, err := l.store.ReadObject(ctx, l.name, maxLeaseBytes)
	if errors.Is(err, fs.ErrNotExist) {
		return Absent, nil
	}
	return version, err
}

// waitForExpiry sets the version to replace, or fails with ErrConflict at a renewal.
func (l *Lease) waitForExpiry(ctx context.Context, timeout time.Duration) error {
	for deadline := time.Now().Add(timeout); ; {
		current, err := l.readVersion(ctx)
		if err != nil {
			return err
		}
		if l.version != Absent && current != Absent && current != l.version {
			return ErrConflict
		}
		l.version = current
		if current == Absent || time.Now().After(deadline) {
			return nil
		}
		if err := timers.SleepFor(ctx, leasePollInterval); err != nil {
			return err
		}
	}
}

func (l *Lease) renewObject(ctx context.Context) error {
	startedAt := time.Now()
	version, err := l.store.PutObject(ctx, l.name, []byte(l.holderID+rand.Text()), l.version)
	if err == nil {
		l.version, l.renewedAt = version, startedAt
	}
	return err
}

// checkConditionalWrites refuses a server that ignores If-None-Match or If-Match, as some do silently.
func (l *Lease) checkConditionalWrites(ctx context.Context) error {
	for _, wrongVersion := range []Version{Absent, `"00000000000000000000000000000000"`} {
		_, err := l.store.PutObject(ctx, l.name, []byte(rand.Text()), wrongVersion)
		if err == nil {
			return errors.New("the store ignores the conditions If-None-Match or If-Match of a write, so two writers could damage its content")
		}
		if !errors.Is(err, ErrConflict) {
			return err
		}
	}
	return nil
}

// checkListing refuses a location whose listing omits objects, before any row is written to it.
func (l *Lease) checkListing(ctx context.Context) error {
	names, err := l.store.ListObjects(ctx)
	if err == nil && !slices.Contains(names, l.name) {
		err = fmt.Errorf("the store does not list object=%s, which was just written; %s", l.name, prefixAdvice)
	}
	if err != nil {
		l.deleteIfHeld(ctx)
	}
	return err
}

// Release ends the lease's context and frees the lease, also after ctx has ended. If that
// fails, the next holder waits for the timeout.
func (l *Lease) Release(ctx context.Context) {
	l.cancel(nil)
	l.renewals.Wait()
	l.deleteIfHeld(ctx)
}

func (l *Lease) deleteIfHeld(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), releaseTimeout)
	defer cancel()
	content, _, err := l.store.ReadObject(ctx, l.name, maxLeaseBytes)
	if err == nil && bytes.HasPrefix(content, []byte(l.holderID)) {
		_ = l.store.DeleteObject(ctx, l.name)
	}
}
