package control

import (
	"errors"
	"fmt"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/limits"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
	"github.com/lemonfield-pay/parakv/internal/transaction/router"
)

// updateDirectory proposes a successor of the cached directory. Once done is
// called with true, the cache has that or a competing version.
func (c *DirectoryCache) updateDirectory(next *directory.Directory, deadline time.Duration, done func(hasResponse bool)) {
	c.proposeChange(next, editOptions{}, deadline, done)
}

// editOptions qualify the proposal of a change.
type editOptions struct {
	changesHolds bool
	// callerDeadline is zero, or the cluster time after which the system group refuses the change.
	callerDeadline hlc.Timestamp
}

func (c *DirectoryCache) proposeChange(next *directory.Directory, options editOptions, deadline time.Duration, done func(hasResponse bool)) {
	startedAt := c.loop.Now
	updatePriority := func(isAccepted bool) {
		if !options.changesHolds && isAccepted {
			c.resumeHoldChanges()
		} else if !options.changesHolds {
			c.deferHoldChanges(startedAt, c.loop.Now)
		}
	}
	committed := c.committed
	if next.Version != committed.Version+1 {
		updatePriority(false)
		c.loop.Post(func() { c.runAfterPublication(func() { done(true) }) })
		return
	}
	request := makeUpdateRequest(next.Version, next, next.EncodeChange(committed))
	request.ChangesHistoryHolds, request.Deadline = options.changesHolds, options.callerDeadline
	if committed.Maintenance.RestoreID == 0 && next.Maintenance.RestoreID != 0 {
		request.Deadline = c.loop.Clock.Peek().Add(deadline - c.loop.Now)
	}
	if c.changes.CountBytes()+len(request.Change) > limits.MaxDirectoryBytes {
		// A full change replaces the earlier ones, which are in the system group's checkpoint.
		request.Change = next.EncodeFullChange()
	}
	if err := validateDirectoryChange(committed, request.Change); err != nil {
		c.loop.Logger.Error("directory change refused", "error", err)
		c.loop.Post(func() { done(false) })
		return
	}
	c.callSystemGroup(request, deadline, func(result *wire.DirectoryResult) {
		if result == nil || result.Version >= committed.Version {
			updatePriority(result != nil && result.IsAccepted)
			done(result != nil)
			return
		}
		// An abandonment has lost the cached changes. Other groups may have acted on them, so the system group takes them again.
		repeated := makeUpdateRequest(result.Version+1, next, next.EncodeFullChange())
		repeated.Deadline = request.Deadline
		c.callSystemGroup(repeated, deadline, func(result *wire.DirectoryResult) { done(result != nil) })
	})
}

// makeUpdateRequest returns the request for change, which leads to next, if the system group's next version is version.
func makeUpdateRequest(version uint64, next *directory.Directory, change []byte) *wire.UpdateDirectory {
	return &wire.UpdateDirectory{UpdateDirectory: command.UpdateDirectory{Version: version, Change: change}, AbandonedNodes: next.ListAbandonedNodes()}
}

// callSystemGroup publishes the changes in the result of request, and passes it to done. It is nil without a response.
func (c *DirectoryCache) callSystemGroup(request *wire.UpdateDirectory, deadline time.Duration, done func(*wire.DirectoryResult)) {
	transferTime := time.Duration(len(request.Change)) * transferTimePerByte
	c.config.Router.Start(&router.Call{
		Group: kv.SystemGroupID, Request: request, Deadline: deadline + transferTime, TransferTime: transferTime,
		Handle: func(response wire.Message) {
			result, hasResponse := response.(*wire.DirectoryResult)
			if hasResponse && result.IsAccepted {
				c.AdoptChanges(append([][]byte{request.Change}, result.Changes...))
			} else if hasResponse {
				c.AdoptChanges(result.Changes)
			}
			c.runAfterPublication(func() { done(result) })
		},
	})
}

// RefreshDirectory calls done with nil once the published directory has every change that
// was committed before the call. Any goroutine may call it, and it calls done on the loop.
func (c *DirectoryCache) RefreshDirectory(done func(error)) {
	deadline := c.loop.ReadMonotonic() + directoryUpdateTimeout
	c.loop.Post(func() { c.refreshUntil(deadline, done) })
}

func (c *DirectoryCache) refreshUntil(deadline time.Duration, done func(error)) {
	request := makeUpdateRequest(c.committed.Version+1, c.committed, nil)
	c.callSystemGroup(request, deadline, func(result *wire.DirectoryResult) {
		switch {
		case result != nil && len(result.Changes) == 0:
			done(nil)
		case result == nil || c.loop.Now >= deadline:
			done(c.newUnavailableError())
		default:
			c.refreshUntil(deadline, done) // A result may carry only the first changes.
		}
	})
}

// validateDirectoryChange rejects an oversized or inconsistent change, after which
// no node could apply a later one.
func validateDirectoryChange(committed *directory.Directory, change []byte) error {
	if len(change) > limits.MaxDirectoryBytes {
		return fmt.Errorf("change_bytes=%d exceeds max_directory_bytes=%d", len(change), limits.MaxDirectoryBytes)
	}
	_, err := committed.ApplyChanges([][]byte{change})
	return err
}

// AddHandoverReport queues an ended handover for FinishHandovers.
func (c *DirectoryCache) AddHandoverReport(report *wire.HandoverReport) {
	c.reports = append(c.reports, report)
}

// FinishHandovers removes the reported handovers from the directory, in one
// change. A source repeats its report until that has succeeded.
func (c *DirectoryCache) FinishHandovers() {
	if c.isFinishingHandover || len(c.reports) == 0 || c.loop.Now < c.nextFinishAt {
		return
	}
	next := c.loop.Directory.MakeSuccessor()
	for _, report := range c.reports {
		next.FinishHandover(report.Source, report.ID, report.IsAccepted)
	}
	if c.reports = nil; len(next.Handovers) < len(c.loop.Directory.Handovers) {
		c.isFinishingHandover, c.nextFinishAt = true, c.loop.Now+time.Duration(len(next.Ranges))*finishIntervalPerRange
		c.updateDirectory(next, c.loop.Now+directoryUpdateTimeout, func(bool) { c.isFinishingHandover = false })
	}
}

// Edit returns a successor of current.
type Edit func(current *directory.Directory) (*directory.Directory, error)

// EffectCheck reports whether current has the effect of the Edit that returned next.
type EffectCheck func(current, next *directory.Directory) bool

// EditDirectory proposes the successor that edit returns until hasEffect holds for
// the system group's directory. It proposes even if the cached directory has the
// effect, since that may be stale, and reports an error of edit only for a refreshed directory.
// Any goroutine may call it, and it calls the functions on the loop.
func (c *DirectoryCache) EditDirectory(edit Edit, hasEffect EffectCheck, done func(error)) {
	c.proposeEdit(edit, hasEffect, editOptions{}, done)
}

// EditDirectoryBefore is EditDirectory for a request that has no effect after the cluster time deadline, unless that is zero.
func (c *DirectoryCache) EditDirectoryBefore(deadline hlc.Timestamp, edit Edit, hasEffect EffectCheck, done func(error)) {
	c.proposeEdit(edit, hasEffect, editOptions{callerDeadline: deadline}, done)
}

// EditHistoryHolds is EditDirectory for a change that yields to repair and placement.
func (c *DirectoryCache) EditHistoryHolds(edit Edit, hasEffect EffectCheck, done func(error)) {
	c.proposeEdit(edit, hasEffect, editOptions{changesHolds: true}, done)
}

func (c *DirectoryCache) proposeEdit(edit Edit, hasEffect EffectCheck, options editOptions, done func(error)) {
	deadline := c.loop.ReadMonotonic() + directoryUpdateTimeout
	isRefreshed := false
	var attempt func()
	attempt = func() {
		if now := c.loop.Clock.Peek(); options.callerDeadline != 0 && now > options.callerDeadline {
			done(fmt.Errorf("%w before the deadline of the request, which passed %v ago", ErrSystemGroupUnavailable, now.Sub(options.callerDeadline)))
			return
		}
		next, err := edit(c.loop.Directory)
		if err != nil && isRefreshed {
			done(err)
			return
		} else if err != nil {
			c.refreshUntil(deadline, func(err error) {
				if isRefreshed = err == nil; isRefreshed {
					attempt()
				} else {
					done(err)
				}
			})
			return
		}
		c.proposeChange(next, options, deadline, func(hasResponse bool) {
			switch {
			case !hasResponse:
				done(c.newUnavailableError())
			case hasEffect(c.loop.Directory, next) && c.loop.Directory.HasCommandOf(next):
				done(nil)
			default:
				attempt()
			}
		})
	}
	c.loop.Post(attempt)
}

// ErrSystemGroupUnavailable reports that a directory change got no response. The
// caller may repeat it.
var ErrSystemGroupUnavailable = errors.New("the system group did not respond")

func (c *DirectoryCache) newUnavailableError() error {
	if unrecorded := c.loop.listUnrecordedAbandonments(c.committed); len(unrecorded) > 0 {
		return fmt.Errorf("%w: after the abandonment of node_ids=%v, it waits for every other node; see 'parakv status'", ErrSystemGroupUnavailable, unrecorded)
	}
	return ErrSystemGroupUnavailable
}
