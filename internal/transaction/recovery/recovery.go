package recovery

import (
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
	"github.com/lemonfield-pay/parakv/internal/transaction/eventloop"
	"github.com/lemonfield-pay/parakv/internal/transaction/router"
)

const (
	// maxRunningCount limits the recoveries that one event loop decides at a time.
	maxRunningCount = 2048
	callTimeout     = 2 * time.Second
)

// Manager runs the recoveries of one event loop.
type Manager struct {
	context  *eventloop.Context
	router   *router.Router
	resolver *Resolver
	jobs     map[jobKey]*job
	// A job may be in both queues; it starts from whichever reaches it first.
	urgentQueue, backgroundQueue []*job
	runningCount                 int
}

// jobKey has the record key, because a client can build two IDs that differ in nothing else.
type jobKey struct {
	id        kv.TransactionID
	recordKey string
}

type job struct {
	*Manager
	id        kv.TransactionID
	recordKey []byte
	record    *command.Record
	callers   []eventloop.Caller
	isStarted bool
	// hasUnavailableGroup is set if the group of a listed write has had no leaseholder for longer than a failover.
	hasUnavailableGroup bool
	// outcome is set once it is final. The job then only resolves locks.
	outcome *wire.Outcome
}

// NewManager returns a Manager without recoveries.
func NewManager(resolver *Resolver) *Manager {
	return &Manager{context: resolver.context, router: resolver.router, resolver: resolver, jobs: map[jobKey]*job{}}
}

// Recover starts or joins a recovery. The caller receives a wire.Outcome that is
// final, or StatusUnknown if a group that is needed did not respond.
func (m *Manager) Recover(request *wire.Recover, caller eventloop.Caller) {
	key := jobKey{request.ID, string(request.RecordKey)}
	j := m.jobs[key]
	isNew := j == nil
	if isNew {
		j = &job{Manager: m, id: request.ID, recordKey: []byte(key.recordKey)}
		m.jobs[key] = j
	}
	if j.outcome != nil {
		m.context.Respond(caller, j.outcome)
		return
	}
	j.callers = append(j.callers, caller)
	if request.Urgent && !j.isStarted {
		m.urgentQueue = append(m.urgentQueue, j)
	} else if isNew {
		m.backgroundQueue = append(m.backgroundQueue, j)
	}
	m.startJobs()
}

func (m *Manager) startJobs() {
	for _, queue := range [...]*[]*job{&m.urgentQueue, &m.backgroundQueue} {
		for len(*queue) > 0 && m.runningCount < maxRunningCount {
			j := (*queue)[0]
			*queue = (*queue)[1:]
			if !j.isStarted {
				j.isStarted = true
				m.runningCount++
				j.callRecordGroup(&wire.Inspect{ID: j.id, RecordKey: j.recordKey}, j.handleRecord)
			}
		}
	}
}

func (j *job) callRecordGroup(request wire.Message, handle router.Handler) {
	j.router.CallWithTimeout(j.context.Directory.FindGroup(j.recordKey), request, callTimeout, func(response wire.Message) {
		if response != nil {
			response = wire.Retain(response)
		}
		handle(response)
	})
}

func (j *job) handleRecord(response wire.Message) {
	outcome, _ := response.(*wire.Outcome)
	if outcome == nil {
		j.finish(nil)
		return
	}
	j.record = outcome.Record
	if outcome.Status == wire.StatusStaging {
		j.context.Metrics.Count(metrics.RecoveryStarted)
		j.queryWrites(max(outcome.Timestamp, j.record.MinTimestamp))
		return
	}
	if outcome.Status == wire.StatusAborted {
		j.context.Metrics.Count(metrics.RecoveryNoRecord)
	}
	j.finish(&wire.Outcome{Status: outcome.Status, Timestamp: outcome.Timestamp, IsResolved: outcome.IsResolved, Generation: outcome.Generation})
}

// queryWrites asks each group once about the listed writes. All replicated means
// committed, at the highest lock timestamp; one fenced means that it never will be.
func (j *job) queryWrites(commitTimestamp hlc.Timestamp) {
	queries := map[kv.GroupID]*wire.Query{}
	var groups []kv.GroupID
	for _, write := range j.record.InFlight {
		group := j.context.Directory.FindGroup(write.Key)
		if queries[group] == nil {
			queries[group] = &wire.Query{ID: j.id}
			groups = append(groups, group)
		}
		queries[group].Writes = append(queries[group].Writes, write)
	}
	if len(groups) == 0 {
		j.decide(command.MakeCommit(commitTimestamp))
		return
	}
	var calls router.CallSet
	pendingCount, isUndecidable := len(groups), false
	handle := func(response wire.Message) {
		if _, isMoved := response.(*router.Moved); isMoved {
			calls.Cancel(j.router)
			j.queryWrites(commitTimestamp)
			return
		}
		result, hasResponse := response.(*wire.QueryResult)
		if hasResponse && result.LockTimestamp == 0 {
			calls.Cancel(j.router)
			j.decide(command.MakeAbort())
			return
		}
		if hasResponse {
			commitTimestamp = max(commitTimestamp, result.LockTimestamp)
		} else {
			isUndecidable = true
		}
		if pendingCount--; pendingCount == 0 && isUndecidable {
			j.hasUnavailableGroup = slices.ContainsFunc(groups, j.router.IsUnavailableToProxies)
			j.finish(nil)
		} else if pendingCount == 0 {
			j.decide(command.MakeCommit(commitTimestamp))
		}
	}
	for _, group := range groups {
		j.context.Metrics.Count(metrics.RecoveryQuerySent)
		calls.Start(j.router, &router.Call{Group: group, Request: queries[group], Deadline: j.context.Now + callTimeout, ExtendsDeadline: true, Handle: handle, MayUseProxy: true})
	}
}

// decide proposes the outcome. The record's response counts, because the
// coordinator or another recovery may have decided first.
func (j *job) decide(decision command.Decision) {
	j.callRecordGroup(&wire.Decide{Decide: command.Decide{ID: j.id, RecordKey: j.recordKey, Decision: decision, IsRecovery: true}}, func(response wire.Message) {
		outcome, _ := response.(*wire.Outcome)
		switch {
		case outcome == nil:
		case outcome.Status == wire.StatusCommitted:
			j.context.Metrics.Count(metrics.RecoveryCommitted)
		default:
			j.context.Metrics.Count(metrics.RecoveryAborted)
		}
		j.finish(outcome)
	})
}

// finish responds to the callers and resolves the locks. outcome is nil if unknown.
func (j *job) finish(outcome *wire.Outcome) {
	j.outcome = outcome
	if outcome == nil {
		outcome = &wire.Outcome{IsUndecidable: j.hasUnavailableGroup}
	}
	for _, caller := range j.callers {
		j.context.Respond(caller, outcome)
	}
	j.runningCount--
	j.startJobs()
	if j.outcome == nil || j.record == nil {
		j.FinishResolution()
		return
	}
	groupCount := j.resolver.Start(&Resolution{ID: j.id, RecordKey: j.recordKey, Outcome: *outcome, Locks: j, IsRecovery: true})
	j.context.Metrics.Add(metrics.RecoveryResolved, uint64(groupCount))
}

// FinishResolution implements LockHolder.
func (j *job) FinishResolution() { delete(j.jobs, jobKey{j.id, string(j.recordKey)}) }

// ListLockGroups implements LockHolder.
func (j *job) ListLockGroups() []kv.GroupID {
	return ListRecordGroups(j.context.Directory, j.recordKey, j.record)
}

// ListRecordGroups returns the groups, with duplicates, to which d assigns a key that the transaction of record may have locked.
func ListRecordGroups(d *directory.Directory, recordKey []byte, record *command.Record) []kv.GroupID {
	version := record.DirectoryVersion
	groups := d.AppendGroupsSince(nil, recordKey, version)
	for _, write := range record.InFlight {
		groups = d.AppendGroupsSince(groups, write.Key, version)
	}
	for _, key := range record.LockKeys {
		groups = d.AppendGroupsSince(groups, key, version)
	}
	return groups
}
