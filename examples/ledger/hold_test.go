package main

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/client"
)

// copyWithClockOffset returns a ledger whose clock leads that of f by offset.
func (f *fixture) copyWithClockOffset(offset time.Duration) *Ledger {
	ledger := *f.Ledger
	ledger.GetTime = func() time.Time { return f.GetTime().Add(offset) }
	return &ledger
}

func TestExpiredHoldReturnsItsMoneyOnce(t *testing.T) {
	f := startFixture(t)
	f.requireCommit(f.PlaceHold(f.ctx, "h1", "alice", 60, time.Hour))
	f.requireCommit(f.PlaceHold(f.ctx, "h2", "alice", 30, 2*time.Hour))
	f.expectError(ErrInvalidRequest)(f.PlaceHold(f.ctx, "h3", "alice", 1, 0))
	f.requireNoError(f.copyWithClockOffset(time.Hour - 1).ReleaseExpiredHolds(f.ctx))
	later := f.copyWithClockOffset(time.Hour)
	f.expectError(ErrUnknownHold)(later.CaptureHold(f.ctx, "c1", "h1", "shop", 60))
	f.requireBalances(map[string]int64{"alice": 10}, 90)

	f.cluster.LoseNextCommitResponse()
	f.requireNoError(errors.Join(later.ReleaseExpiredHolds(f.ctx), later.ReleaseExpiredHolds(f.ctx)))
	f.requireBalances(map[string]int64{"alice": 70, "shop": 0}, 30)
}

func TestHoldIsEitherCapturedOrReleased(t *testing.T) {
	f := startFixture(t)
	const holdCount = 20
	for index := range holdCount {
		f.requireCommit(f.PlaceHold(f.ctx, fmt.Sprintf("h%02d", index), "alice", 1, time.Hour))
	}
	var sweepers sync.WaitGroup
	for range 2 {
		sweepers.Go(func() {
			if err := f.copyWithClockOffset(time.Hour).ReleaseExpiredHolds(f.ctx); err != nil {
				t.Error(err)
			}
		})
	}
	var capturedAmount int64
	// The sweepers ascend and the captures descend, so they meet.
	for index := holdCount - 1; index >= 0; index-- {
		receipt, err := f.CaptureHold(f.ctx, fmt.Sprint("c", index), fmt.Sprintf("h%02d", index), "shop", 1)
		if err == nil {
			capturedAmount++
		} else {
			f.expectError(ErrUnknownHold)(receipt, err)
		}
	}
	sweepers.Wait()
	f.requireBalances(map[string]int64{"alice": 100 - capturedAmount, "shop": capturedAmount}, 0)
}

func TestExpiredRequestIDOverwritesNoHoldOrEntry(t *testing.T) {
	f := startFixture(t)
	f.requireCommit(f.Transfer(f.ctx, "t1", "alice", "bob", 60))
	f.requireCommit(f.PlaceHold(f.ctx, "h1", "alice", 30, time.Hour))
	f.requireNoError(f.DB.SetExpiryRule(f.ctx, client.ExpiryRule{Prefix: []byte(requestPrefix), Age: time.Second}))
	f.waitUntil(func() bool {
		progress, err := f.DB.CountRows(f.ctx, client.RowSelection{Prefix: []byte(requestPrefix)})
		f.requireNoError(err)
		return progress.RowCount == 0
	})
	f.expectError(ErrRequestIDReused)(f.Transfer(f.ctx, "t1", "alice", "bob", 60))
	f.expectError(ErrRequestIDReused)(f.PlaceHold(f.ctx, "h1", "bob", 5, time.Hour))
	f.requireBalances(map[string]int64{"alice": 10, "bob": 60}, 30)
}
