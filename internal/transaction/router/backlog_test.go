package router

import (
	"slices"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/transaction/eventloop/eventlooptest"
)

const (
	failedGroup, healthyGroup kv.GroupID = 1, 2
	callsPerCommit                       = 8
	commitsPerLimit                      = minInFlightLimit / callsPerCommit
)

// backlogFixture has commits that wait for failedGroup.
type backlogFixture struct {
	*Router
	loop *eventlooptest.Loop
	// started has the priorities of the commits that have sent their calls.
	started []hlc.Timestamp
	calls   []*Call
}

// endFailover queues commitCount commits, the oldest last, and then announces a leaseholder.
func endFailover(t *testing.T, commitCount int) *backlogFixture {
	f := &backlogFixture{loop: eventlooptest.New(t)}
	f.Router = New(f.loop.Context)
	f.outages[failedGroup] = &outage{group: failedGroup, startedAt: f.loop.Now, respondedAt: map[kv.NodeID]time.Duration{}}
	for priority := hlc.Timestamp(commitCount); priority > 0; priority-- {
		f.queueCommit(failedGroup, priority)
	}
	f.handleProbeResponse(failedGroup, 2, 2, false)
	return f
}

func (f *backlogFixture) queueCommit(group kv.GroupID, priority hlc.Timestamp) {
	f.Start(&Call{Group: group, Priority: priority, Deadline: time.Hour, Handle: func(wire.Message) {
		if f.HasBacklog() {
			panic("HasBacklog would queue a released commit again")
		}
		f.started = append(f.started, priority)
		for range callsPerCommit {
			f.calls = append(f.calls, startPrepare(f.Router, group, 1, nil))
		}
	}})
}

func (f *backlogFixture) finishCalls() {
	for _, call := range f.calls {
		f.Cancel(call)
	}
}

func (f *backlogFixture) requireStartedCount(t *testing.T, expectedCount int) {
	t.Helper()
	if len(f.started) != expectedCount || !slices.IsSorted(f.started) {
		t.Fatalf("started_count=%d and is_sorted=%t, expected the %d oldest commits in order", len(f.started), slices.IsSorted(f.started), expectedCount)
	}
}

func TestBacklogStartsOldestFirstAsCallsFinish(t *testing.T) {
	const commitCount = 3 * commitsPerLimit
	f := endFailover(t, commitCount)
	f.requireStartedCount(t, commitsPerLimit)
	f.queueCommit(healthyGroup, commitCount+1)
	f.Tick()
	f.requireStartedCount(t, commitsPerLimit)
	for _, expectedCount := range []int{2 * commitsPerLimit, commitCount + 1} {
		f.finishCalls()
		f.Tick()
		f.requireStartedCount(t, expectedCount)
	}
	if f.HasBacklog() {
		t.Fatal("has_backlog=true after the last commit")
	}
}

func TestBacklogEndsWithoutAnyResponse(t *testing.T) {
	f := endFailover(t, 4*commitsPerLimit)
	for _, expectedCount := range []int{2 * commitsPerLimit, 4 * commitsPerLimit} {
		f.loop.Now += limitDoublingTime
		f.Tick()
		f.requireStartedCount(t, expectedCount)
	}
}

func TestShortBacklogStartsAtOnceBesideManyCalls(t *testing.T) {
	f := endFailover(t, commitsPerLimit)
	f.outages[failedGroup] = &outage{group: failedGroup, startedAt: f.loop.Now, respondedAt: map[kv.NodeID]time.Duration{}}
	for index := range hlc.Timestamp(maxUnpacedCount) {
		f.queueCommit(failedGroup, commitsPerLimit+1+index)
	}
	f.handleProbeResponse(failedGroup, 2, 2, false)
	f.requireStartedCount(t, commitsPerLimit+maxUnpacedCount)
}

func TestCommitsThatWaitForOtherGroupsCountTowardTheBacklog(t *testing.T) {
	f := endFailover(t, commitsPerLimit)
	for _, group := range []kv.GroupID{failedGroup, healthyGroup} {
		f.outages[group] = &outage{group: group, startedAt: f.loop.Now, respondedAt: map[kv.NodeID]time.Duration{}}
		for index := range hlc.Timestamp(maxUnpacedCount) {
			f.queueCommit(group, commitsPerLimit+1+index)
		}
	}
	f.handleProbeResponse(failedGroup, 2, 2, false)
	f.requireStartedCount(t, commitsPerLimit)
}
