package simulation

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/node"
)

const (
	snapshotRestoreID, replayRestoreID = 1, 2
	replayProcessCount, replayKeyCount = 3, 12
	replayRoundCount                   = 6
	replayRequestTimeout               = 2 * time.Second
)

var progressKey = []byte("\xffprogress")

// restoreRun restores a random continuous backup under the faults, layout changes and upgrade of a seed. Several processes
// follow the protocol of package continuous at once, and pause at random, so that their requests arrive in later rounds and stages.
type restoreRun struct {
	*run
	random random
	// snapshot and each of rounds have one write per key.
	snapshot []*parakvv1.Operation
	rounds   [][]*parakvv1.Operation
	// expectedRows has the value and commit timestamp of each key after the last round.
	expectedRows map[string]string
	runningCount int
}

// RunRestore executes the restore of the seed, and returns an error if a client can see anything but the backup's last state.
func RunRestore(seed uint64, trace io.Writer) (Result, error) {
	return runScenario(seed, trace, func(r *run) error {
		return (&restoreRun{run: r, random: newRandom(seed, streamWorkload), expectedRows: map[string]string{}}).executeRestore()
	})
}

func (r *restoreRun) executeRestore() error {
	c := r.cluster
	if err := c.WaitUntilConverged(startupTimeout); err != nil {
		return fmt.Errorf("start: %w", err)
	}
	first := c.Hosts[0]
	start := first.GetNode().ReadClusterTime()
	r.generateBackup(start)
	if err := c.runCommand(func(done func(error)) {
		first.process.execute(func() {
			first.GetNode().SetRestore(snapshotRestoreID, true, start, func(failure *parakvv1.Error) { done(convertFailure(failure)) })
		})
	}); err != nil {
		return fmt.Errorf("close the cluster: %w", err)
	}
	r.runningCount = replayProcessCount
	for range replayProcessCount {
		c.startTask(func(t *task) {
			r.loadSnapshot(t)
			r.replayRounds(t)
			r.runningCount--
		})
	}
	duration, hasUpgrade := r.scenario.roundDuration, r.sampleUpgrade()
	if hasUpgrade {
		r.scheduleUpgrade()
	}
	r.injector.injectFaults(duration)
	r.changer.changeLayout(duration)
	if err := c.RunFor(duration); err != nil {
		return err
	}
	if err := r.finishRound(dataLossNone); err != nil {
		return err
	}
	if hasUpgrade {
		// Without clients, the round can end at the instant of healing, when a node without replicas still suspects its peers.
		if err := errors.Join(c.RunFor(recoveryPeriod), r.completeUpgrade()); err != nil {
			return fmt.Errorf("upgrade: %w", err)
		}
	}
	if err := c.RunUntil(3*clientTimeout, func() bool { return r.runningCount == 0 }); err != nil {
		return fmt.Errorf("finish the replay: %w", err)
	}
	hasRead := false
	c.startTask(func(t *task) {
		for !hasRead {
			hasRead = r.checkRows(t)
		}
	})
	return errors.Join(c.RunUntil(clientTimeout, func() bool { return hasRead }), c.WaitUntilConverged(convergenceTimeout))
}

func convertFailure(failure *parakvv1.Error) error {
	if failure == nil {
		return nil
	}
	return errors.New(failure.Message)
}

func (r *restoreRun) getKey(index int) []byte {
	return []byte(formatKey(index%r.scenario.partitionCount, kindRegister, index))
}

// generateBackup lets the source's clock lead in some seeds, so that each round raises the cluster time.
func (r *restoreRun) generateBackup(timestamp hlc.Timestamp) {
	makePut := func(operationType parakvv1.OperationType, key []byte) *parakvv1.Operation {
		value := fmt.Append(nil, r.random.Uint32())
		r.expectedRows[string(key)] = fmt.Sprintf("%s@%d", value, timestamp)
		return &parakvv1.Operation{Type: operationType, Key: key, Value: value, OriginalTimestamp: uint64(timestamp)}
	}
	for index := range replayKeyCount {
		r.snapshot = append(r.snapshot, makePut(parakvv1.OperationType_OPERATION_TYPE_PUT_IF_ABSENT, r.getKey(index)))
	}
	roundLength := sampleElement(r.random, time.Microsecond, time.Microsecond, 2*time.Second)
	for range replayRoundCount {
		timestamp = timestamp.Add(roundLength)
		round := []*parakvv1.Operation{makePut(parakvv1.OperationType_OPERATION_TYPE_PUT, r.getKey(0))}
		for index := 1; index < replayKeyCount; index++ {
			switch key := r.getKey(index); r.random.IntN(4) {
			case 0:
				round = append(round, makePut(parakvv1.OperationType_OPERATION_TYPE_PUT, key))
			case 1:
				delete(r.expectedRows, string(key))
				round = append(round, &parakvv1.Operation{Type: parakvv1.OperationType_OPERATION_TYPE_DELETE, Key: key})
			}
		}
		r.rounds = append(r.rounds, round)
	}
}

// pauseAndPickHost returns a host that may be down.
func (r *restoreRun) pauseAndPickHost(t *task) *Host {
	t.sleep(r.random.sampleDuration(time.Millisecond, sampleElement(r.random, 10*time.Millisecond, 10*time.Millisecond, 2*time.Second)))
	return sampleElement(r.random, r.cluster.Hosts...)
}

// sendRequest returns nil if the connection is lost.
func (r *restoreRun) sendRequest(t *task, request *parakvv1.Request) *parakvv1.Response {
	request.TimeoutMicroseconds = uint64(replayRequestTimeout.Microseconds())
	call := r.pauseAndPickHost(t).Submit(request)
	for !call.IsDone() {
		t.sleep(time.Millisecond)
	}
	return call.Response
}

// commitBatch reports a commit, or else the reason of a failure.
func (r *restoreRun) commitBatch(t *task, restoreID uint64, operations ...*parakvv1.Operation) (isCommitted bool, reason parakvv1.ErrorReason) {
	response := r.sendRequest(t, &parakvv1.Request{RestoreId: restoreID, Body: &parakvv1.Request_CommitBatch{CommitBatch: &parakvv1.CommitBatchRequest{Operations: operations}}})
	if reason = response.GetError().GetReason(); reason == parakvv1.ErrorReason_ERROR_REASON_CONDITION_FAILED {
		r.workload.counts["replay_condition_failed"]++
	}
	return response.GetCommitBatch() != nil, reason
}

// changeDirectory reports whether change has succeeded within the timeout. It may also succeed later.
func (r *restoreRun) changeDirectory(t *task, change func(n *node.Node, done func(*parakvv1.Error))) (isChanged bool) {
	p, isDone := r.pauseAndPickHost(t).process, false
	if p == nil {
		return false
	}
	p.schedule(localDelay, func() { change(p.node, func(failure *parakvv1.Error) { isDone, isChanged = true, failure == nil }) })
	for deadline := r.cluster.now + replayRequestTimeout; !isDone && r.cluster.now < deadline; {
		t.sleep(time.Millisecond)
	}
	return isChanged
}

func (r *restoreRun) advanceRestore(t *task, minClusterTime uint64) bool {
	request := &parakvv1.AdvanceRestoreRequest{RestoreId: replayRestoreID, SnapshotRestoreId: snapshotRestoreID, RestoredThrough: parakvv1.UnfinishedReplay, MinClusterTime: minClusterTime}
	return r.changeDirectory(t, func(n *node.Node, done func(*parakvv1.Error)) { n.AdvanceRestore(request, done) })
}

// hasReplayStarted may be false for a while after the start, as when the nodes that know of it are down.
func (r *restoreRun) hasReplayStarted() bool {
	m := &r.cluster.GetLatestDirectory().Maintenance
	return m.RestoreID == replayRestoreID || m.EndedRestoreID == replayRestoreID
}

// loadSnapshot sends each row at least once, even if another process has long started the replay.
func (r *restoreRun) loadSnapshot(t *task) {
	progress := &parakvv1.Operation{Type: parakvv1.OperationType_OPERATION_TYPE_PUT_IF_ABSENT, Key: progressKey, Value: []byte{0, 0}}
	for _, insertion := range append(slices.Clip(r.snapshot), progress) {
		for isPresent := false; !isPresent; {
			isCommitted, reason := r.commitBatch(t, snapshotRestoreID, insertion)
			isPresent = isCommitted || reason == parakvv1.ErrorReason_ERROR_REASON_CONDITION_FAILED || r.hasReplayStarted()
		}
	}
	for !r.hasReplayStarted() {
		r.advanceRestore(t, 0)
	}
}

// replayRounds keeps the position and the target in one byte each.
func (r *restoreRun) replayRounds(t *task) {
	for r.cluster.GetLatestDirectory().Maintenance.EndedRestoreID != replayRestoreID {
		r.checkRows(t)
		rows := r.sendRequest(t, &parakvv1.Request{RestoreId: replayRestoreID, Body: &parakvv1.Request_Get{Get: &parakvv1.GetRequest{Keys: [][]byte{progressKey}}}}).GetGet().GetRows()
		switch {
		case len(rows) == 0:
		case rows[0].Exists:
			r.runReplayStep(t, rows[0].Value)
		default:
			r.changeDirectory(t, func(n *node.Node, done func(*parakvv1.Error)) { n.SetRestore(replayRestoreID, false, 0, done) })
		}
	}
}

func (r *restoreRun) runReplayStep(t *task, progress []byte) {
	condition := &parakvv1.Operation{Type: parakvv1.OperationType_OPERATION_TYPE_CHECK_VALUE, Key: progressKey, Value: progress}
	storeProgress := func(position, target byte) {
		r.commitBatch(t, replayRestoreID, condition, &parakvv1.Operation{Type: parakvv1.OperationType_OPERATION_TYPE_PUT, Key: progressKey, Value: []byte{position, target}})
	}
	switch position, target := progress[0], progress[1]; {
	case position == replayRoundCount:
		r.commitBatch(t, replayRestoreID, condition, &parakvv1.Operation{Type: parakvv1.OperationType_OPERATION_TYPE_DELETE, Key: progressKey})
	case position < target:
		for batch := range slices.Chunk(r.rounds[position], 4) {
			if isCommitted, _ := r.commitBatch(t, replayRestoreID, append(batch, condition)...); !isCommitted {
				return
			}
		}
		storeProgress(target, target)
	case r.advanceRestore(t, r.rounds[position][0].OriginalTimestamp):
		storeProgress(position, position+1)
	}
}

// checkRows is the scan of an ordinary client, and reports whether it was served.
func (r *restoreRun) checkRows(t *task) (isServed bool) {
	rows := map[string]string{}
	for pageToken := []byte(nil); ; {
		page := r.sendRequest(t, &parakvv1.Request{Body: &parakvv1.Request_Scan{Scan: &parakvv1.ScanRequest{PageToken: pageToken}}}).GetScan()
		if page == nil {
			return false
		}
		for _, row := range page.Rows {
			rows[string(row.Key)] = fmt.Sprintf("%s@%d", row.Value, row.CommitTimestamp)
		}
		pageToken = page.NextPageToken
		if len(pageToken) == 0 {
			break
		}
	}
	if !maps.Equal(rows, r.expectedRows) {
		r.cluster.recordFailure("a client read rows=%q, expected %q", rows, r.expectedRows)
	}
	return true
}
