package locktable

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/int128"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
)

const testLockTimestamp = hlc.Timestamp(1 << 40)

var (
	testKey     = []byte("key")
	testSpans   = []kv.Span{{Start: []byte("k"), End: []byte("l")}}
	writeByMode = map[Mode]*kv.Write{
		ModeShared:    {Key: testKey, Requires: kv.RequireVersion},
		ModeAdd:       {Key: testKey, Effect: kv.EffectAdd, Requires: kv.RequireInteger, Minimum: int128.FromInt64(math.MinInt64), Maximum: int128.FromInt64(math.MaxInt64)},
		ModeExclusive: {Key: testKey, Effect: kv.EffectPut},
	}
)

// makeOwners returns owners in order of priority.
func makeOwners(count int) []*Owner {
	owners := make([]*Owner, count)
	for index := range owners {
		owners[index] = &Owner{Transaction: command.Transaction{Priority: hlc.Timestamp(index + 1)}}
	}
	return owners
}

func requireBlocker(t *testing.T, description string, actual, expected *Owner) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s: blocker=%+v, expected %+v", description, actual, expected)
	}
}

func TestOnlyTwoSharedLocksOrTwoAddsAreCompatible(t *testing.T) {
	for held, write := range writeByMode {
		table, owners := New(&Pool{}), makeOwners(2)
		table.Acquire(owners[0], write, 1, testLockTimestamp, Balance{})
		for requested := range writeByMode {
			isBlocked := table.FindLockBlocker(owners[1], testKey, requested) != nil
			if expected := held != requested || held == ModeExclusive; isBlocked != expected {
				t.Errorf("held=%d requested=%d: blocked=%t, expected %t", held, requested, isBlocked, expected)
			}
			requireBlocker(t, "own lock", table.FindLockBlocker(owners[0], testKey, requested), nil)
		}
	}
}

func TestReadWaitsOnlyForWritesOfOthersStampedAtOrBelowIt(t *testing.T) {
	for mode, write := range writeByMode {
		table, holder := New(&Pool{}), makeOwners(1)[0]
		table.Acquire(holder, write, 1, testLockTimestamp, Balance{})
		for _, reader := range []*Owner{nil, holder} {
			for _, bound := range []hlc.Timestamp{testLockTimestamp - 1, testLockTimestamp} {
				var expected *Owner
				if mode != ModeShared && reader == nil && bound == testLockTimestamp {
					expected = holder
				}
				blocker, _ := table.FindReadBlocker(reader, testKey, bound)
				requireBlocker(t, "point read", blocker, expected)
				blocker, _ = table.FindSpanBlocker(reader, testSpans, bound, true)
				requireBlocker(t, "span read", blocker, expected)
			}
		}
	}
}

func TestSpanLockBlocksWritesWithinItUntilReleased(t *testing.T) {
	table, owners := New(&Pool{}), makeOwners(2)
	table.AcquireSpans(owners[0], testSpans, testLockTimestamp)
	requireBlocker(t, "add", table.FindLockBlocker(owners[1], testKey, ModeAdd), owners[0])
	requireBlocker(t, "shared", table.FindLockBlocker(owners[1], testKey, ModeShared), nil)
	requireBlocker(t, "end key", table.FindLockBlocker(owners[1], testSpans[0].End, ModeExclusive), nil)
	table.Release(owners[0], true)
	requireBlocker(t, "released", table.FindLockBlocker(owners[1], testKey, ModeAdd), nil)
}

func TestReservationBlocksWritersButNotReaders(t *testing.T) {
	table, owners := New(&Pool{}), makeOwners(2)
	table.Reserve(owners[0], testKey, 1)
	requireBlocker(t, "write", table.FindLockBlocker(owners[1], testKey, ModeAdd), owners[0])
	blocker, _ := table.FindReadBlocker(nil, testKey, hlc.MaxTimestamp)
	requireBlocker(t, "read", blocker, nil)
}

func TestLaterPrepareSupersedesAnEarlierOne(t *testing.T) {
	table, owner := New(&Pool{}), makeOwners(1)[0]
	table.Acquire(owner, writeByMode[ModeExclusive], 2, testLockTimestamp, Balance{})
	if earlier, later := table.IsSuperseded(owner, testKey, 1), table.IsSuperseded(owner, testKey, 3); !earlier || later {
		t.Fatalf("after sequence=2: superseded=%t for sequence=1 and %t for sequence=3", earlier, later)
	}
}

func TestWaitingWriterBlocksYoungerAddsUntilTheLockIsStalled(t *testing.T) {
	table, owners := New(&Pool{}), makeOwners(4)
	holder, older, writer, younger := owners[0], owners[1], owners[2], owners[3]
	table.Acquire(holder, writeByMode[ModeAdd], 1, testLockTimestamp, Balance{})
	waiter := &Waiter{Owner: writer}
	table.Block(waiter, holder, testKey, ModeExclusive)
	requireBlocker(t, "older add", table.FindClaimBlocker(&Waiter{Owner: older, FirstEvaluatedAt: testLockTimestamp}, testKey, ModeAdd, testLockTimestamp), nil)
	requireBlocker(t, "younger add", table.FindClaimBlocker(&Waiter{Owner: younger, FirstEvaluatedAt: testLockTimestamp}, testKey, ModeAdd, testLockTimestamp), writer)
	requireBlocker(t, "stalled lock", table.FindClaimBlocker(&Waiter{Owner: younger, FirstEvaluatedAt: testLockTimestamp}, testKey, ModeAdd, testLockTimestamp.Add(StalledLockAge+time.Millisecond)), nil)
	table.Unblock(waiter)
	requireBlocker(t, "abandoned wait", table.FindClaimBlocker(&Waiter{Owner: younger, FirstEvaluatedAt: testLockTimestamp}, testKey, ModeAdd, testLockTimestamp), nil)
}

func TestReleaseRetriesReadsFirstAndThenByPriority(t *testing.T) {
	table, owners := New(&Pool{}), makeOwners(3)
	table.Acquire(owners[0], writeByMode[ModeExclusive], 1, testLockTimestamp, Balance{})
	var retried []*Owner
	for _, owner := range []*Owner{owners[2], nil, owners[1]} {
		waiter := &Waiter{Owner: owner}
		waiter.Retry = func() {
			retried = append(retried, owner)
			table.Unblock(waiter)
		}
		table.Block(waiter, owners[0], nil, 0)
	}
	table.Release(owners[0], true)
	table.RetryWoken()
	if expected := []*Owner{nil, owners[1], owners[2]}; !slices.Equal(retried, expected) {
		t.Errorf("retried=%v, expected %v", retried, expected)
	}
	if table.keys.Count() > 0 {
		t.Errorf("key_count=%d, expected an empty table", table.keys.Count())
	}
}

func TestReleaseRetriesOnlyTheOldestTwoExclusiveClaims(t *testing.T) {
	table, owners := New(&Pool{}), makeOwners(100)
	table.Reserve(owners[0], testKey, 1)
	retryCount := 0
	for _, owner := range slices.Backward(owners[1:]) {
		waiter := &Waiter{Owner: owner}
		waiter.Retry = func() {
			retryCount++
			if blocker := table.FindReservationBlocker(owner, testKey); blocker != nil {
				table.Block(waiter, blocker, testKey, ModeExclusive)
			} else {
				table.Reserve(owner, testKey, 1)
				table.Unblock(waiter)
			}
		}
		waiter.Retry()
	}
	for index, owner := range owners {
		requireBlocker(t, "holder", table.FindReservationBlocker(nil, testKey), owner)
		if waiterCount := owner.CountWaiters(); waiterCount != len(owners)-1-index {
			t.Fatalf("holder=%d has waiter_count=%d, expected %d", index, waiterCount, len(owners)-1-index)
		}
		retryCount = 0
		table.Release(owner, true)
		// Each claim was the oldest when it arrived, so the first release retries all.
		if table.RetryWoken(); index > 0 && retryCount > 2 {
			t.Fatalf("release=%d has retry_count=%d, expected at most 2", index, retryCount)
		}
	}
}

func TestLowestCommitTimestampIncludesTheAddsBehindARaisedOne(t *testing.T) {
	table, owners := New(&Pool{}), makeOwners(2)
	table.Acquire(owners[0], writeByMode[ModeAdd], 1, 20, Balance{})
	table.Acquire(owners[1], writeByMode[ModeAdd], 1, 30, Balance{})
	table.RaiseCommitTimestamp(owners[0], 40)
	if blocker, lowest := table.FindReadBlocker(nil, testKey, 10); blocker != nil || lowest != 30 {
		t.Fatalf("blocker=%v lowest_timestamp=%d, expected none and 30", blocker, lowest)
	}
}

func TestReadsOfAHotKeyAreRetriedOncePerOutcomeAndOnceEach(t *testing.T) {
	const addCount = 200
	table, owners := New(&Pool{}), makeOwners(addCount)
	retryCount, finishedCount := 0, 0
	for index, owner := range owners {
		bound, waiter := hlc.Timestamp(index+1), &Waiter{}
		table.Acquire(owner, writeByMode[ModeAdd], 1, bound, Balance{})
		waiter.Retry = func() {
			retryCount++
			if blocker, _ := table.FindReadBlocker(nil, testKey, bound); blocker != nil {
				table.BlockRead(waiter, blocker, testKey, bound)
			} else {
				finishedCount++
				table.Unblock(waiter)
			}
		}
		waiter.Retry()
	}
	retryCount = 0
	for index, owner := range owners {
		if waiterCount := owner.CountWaiters(); finishedCount != index || waiterCount != addCount-index {
			t.Fatalf("after outcome_count=%d: finished_count=%d waiter_count=%d", index, finishedCount, waiterCount)
		}
		table.MarkCommitted(owner, hlc.Timestamp(index+1))
		table.RetryWoken()
	}
	for _, owner := range owners {
		table.Release(owner, true)
	}
	if retryCount > 2*addCount || table.keys.Count() > 0 {
		t.Fatalf("retry_count=%d key_count=%d, expected at most %d and an empty table", retryCount, table.keys.Count(), 2*addCount)
	}
}

func TestReleaseReservationsKeepsOnlyPreparedLocks(t *testing.T) {
	for name, acquireLock := range map[string]func(*Table, *Owner){
		"none": nil,
		"shared": func(table *Table, owner *Owner) {
			table.Acquire(owner, writeByMode[ModeShared], 1, testLockTimestamp, Balance{})
		},
		"write": func(table *Table, owner *Owner) {
			table.Acquire(owner, writeByMode[ModeExclusive], 1, testLockTimestamp, Balance{})
		},
		"span": func(table *Table, owner *Owner) { table.AcquireSpans(owner, testSpans, testLockTimestamp) },
	} {
		for _, hasHandover := range []bool{false, true} {
			table, owners := New(&Pool{}), makeOwners(2)
			table.Reserve(owners[0], testKey, testLockTimestamp)
			table.ReserveSpans(owners[0], testSpans, testLockTimestamp)
			var expected *Owner
			if acquireLock != nil {
				acquireLock(table, owners[0])
				expected = owners[0]
			}
			if hasHandover {
				table.ReleaseSpans(owners[0], kv.MakeSpanSet([]kv.Span{{Start: []byte("kz")}}))
			}
			table.ReleaseReservations(owners[0])
			requireBlocker(t, name, table.FindLockBlocker(owners[1], testKey, ModeExclusive), expected)
			requireBlocker(t, name+" span reservation", table.FindSpanReserver(owners[1], testSpans), nil)
		}
	}
}
