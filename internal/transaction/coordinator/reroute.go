package coordinator

import (
	"slices"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
	"github.com/lemonfield-pay/parakv/internal/transaction/commitstate"
	"github.com/lemonfield-pay/parakv/internal/transaction/router"
)

// routeState tracks the directory from which a transaction's cached routes stem.
type routeState struct {
	// indexedVersion is the directory version of the range indexes in keys.
	indexedVersion uint64
	// initialGenerationSum tells whether a handover has outdated lockedGroups.
	initialGenerationSum uint64
	// unsentParts are the locator parts of split Prepares that wait for their other parts.
	unsentParts []*wire.Prepare
	// areRoutesConfirmed is set once confirmRoutes has started.
	areRoutesConfirmed bool
}

// refreshRoutes brings the cached routes up to date with the loop's directory.
func (t *transaction) refreshRoutes() {
	d := t.context.Directory
	if t.indexedVersion == d.Version && t.initialGenerationSum == d.GetGenerationSum() {
		return
	}
	t.recordGroup = d.FindGroup(t.meta.RecordKey)
	if t.indexedVersion != d.Version {
		t.indexedVersion = d.Version
		for index := range t.keys {
			t.keys[index].rangeIndex = d.FindRangeIndex(t.keys[index].write.Key)
		}
	}
}

// ListLockGroups implements recovery.LockHolder.
func (t *transaction) ListLockGroups() []kv.GroupID {
	d := t.context.Directory
	if t.initialGenerationSum == d.GetGenerationSum() || len(t.lockedGroups) == 0 {
		return t.lockedGroups
	}
	groups := []kv.GroupID{d.FindGroup(t.meta.RecordKey)}
	for index := range t.keys {
		groups = append(groups, d.FindGroup(t.keys[index].write.Key))
	}
	for _, span := range slices.Concat(t.readSpans, t.reservedSpans.ListSpans()) {
		for group := range d.SplitSpan(span) {
			groups = append(groups, group)
		}
	}
	return groups
}

func (t *transaction) handleMovedPrepare(moved *router.Moved) {
	if moved.IsGroupRemoved {
		t.abort(parakvv1.NewError(reasonUnavailable, "transaction %v wrote to group %d, which was removed", t.meta.ID, moved.Call.Group))
		return
	}
	t.reroutePrepare(moved.Call.Request.(*wire.Prepare), moved.Call.Handle)
}

// reroutePrepare sends a Prepare to the groups that now have its keys. The record
// may already list it by its locator alone, and cannot change. So the part with
// the locator is sent last: once that is replicated, all parts are, at lower lock timestamps.
func (t *transaction) reroutePrepare(prepare *wire.Prepare, handle router.Handler) {
	parts := splitPrepare(t.context.Directory, prepare)
	if len(parts) == 1 {
		t.sendPart(parts[0], handle)
		return
	}
	t.context.Metrics.Count(metrics.PrepareSplit)
	last, pendingCount := &parts[0].request, len(parts)-1
	if last.OneEntry {
		t.refreshRoutes()
		t.applyEvent(commitstate.Event{Kind: commitstate.OneEntrySplit})
		last.OneEntry, last.Staging = false, t.completeRecord(t.allocateRecord())
	}
	t.unsentParts = append(t.unsentParts, last)
	t.applyEvent(commitstate.Event{Kind: commitstate.PreparesSent, PrepareCount: pendingCount})
	for _, part := range parts[1:] {
		t.sendPart(part, func(response wire.Message) {
			t.selectPrepareHandler(&part.request)(response)
			// A replicated part may have ended the wait of a deferred rejection.
			if result, hasResponse := response.(*wire.PrepareResult); !hasResponse || result.Status != wire.PrepareReplicated || !t.getState().CanAbort() {
				return
			}
			if pendingCount--; pendingCount == 0 {
				t.context.Clock.Observe(t.machine.GetTimestamp())
				t.unsentParts = slices.DeleteFunc(t.unsentParts, func(other *wire.Prepare) bool { return other == last })
				t.reroutePrepare(last, handle)
			}
		})
	}
}

func (t *transaction) sendPart(part *prepareCall, handle router.Handler) {
	part.call.Request, part.call.Deadline, part.call.Handle, part.call.OnWaiting = &part.request, noDeadline, handle, t.handleWaiting
	t.calls.Start(t.router, &part.call)
}

// splitPrepare returns one part per group. The first has the locator and the record.
func splitPrepare(d *directory.Directory, prepare *wire.Prepare) []*prepareCall {
	var parts []*prepareCall
	byGroup := map[kv.GroupID]*wire.Prepare{}
	getOrCreatePart := func(group kv.GroupID) *wire.Prepare {
		if byGroup[group] == nil {
			part := &prepareCall{call: router.Call{Group: group}, request: wire.Prepare{Prepare: command.Prepare{
				Transaction: prepare.Transaction, Sequence: prepare.Sequence, IsUnstaged: prepare.IsUnstaged, ReadTimestamp: prepare.ReadTimestamp, Generation: d.Groups[group].Generation,
			}}}
			parts, byGroup[group] = append(parts, part), &part.request
		}
		return byGroup[group]
	}
	first := getOrCreatePart(d.FindGroup(prepare.GetLocator()))
	first.Staging, first.OneEntry = prepare.Staging, prepare.OneEntry
	for _, write := range prepare.Writes {
		part := getOrCreatePart(d.FindGroup(write.Key))
		part.Writes = append(part.Writes, write)
	}
	for _, span := range prepare.ReadSpans {
		for group, keys := range d.SplitSpan(span) {
			part := getOrCreatePart(group)
			part.ReadSpans = append(part.ReadSpans, keys)
		}
	}
	return parts
}

// restartRead cancels the calls of the current read and starts it again.
func (r *reader) restartRead() {
	for call := range r.calls.IterateOutstanding() {
		if _, isPrepare := call.Request.(*wire.Prepare); !isPrepare {
			r.router.Cancel(call)
		}
	}
	r.restart()
}
