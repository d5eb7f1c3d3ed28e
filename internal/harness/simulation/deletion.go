package simulation

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/harness/history"
	"github.com/lemonfield-pay/parakv/internal/node"
	"github.com/lemonfield-pay/parakv/internal/node/expiry"
)

const (
	maxSimulatedExpiryAge = time.Second
	// expiryDelay bounds the time from a row's expiry to its deletion on a healed cluster.
	expiryDelay = 2 * time.Second
	// clockSampleInterval is the precision of the real times that the history gets for a batch of deletions.
	clockSampleInterval = 20 * time.Millisecond
)

// ProposeExpiryRule starts a change of a rule on a running host. It calls done with the result, unless the host crashes first.
func (h *Host) ProposeExpiryRule(rule directory.ExpiryRule, done func(error)) {
	p, observedVersion := h.process, h.cluster.GetLatestDirectory().Version
	p.execute(func() {
		p.node.ReplaceExpiryRule(rule, node.Precondition{ObservedVersion: observedVersion}, func(failure *parakvv1.Error) {
			if failure != nil {
				done(errors.New(failure.Message))
			} else {
				done(nil)
			}
		})
	})
}

// ReplaceExpiryRule runs the cluster until the proposer has published the change. An Age of zero removes the rule.
func (c *Cluster) ReplaceExpiryRule(proposer *Host, rule directory.ExpiryRule) error {
	return c.runCommand(func(done func(error)) { proposer.ProposeExpiryRule(rule, done) })
}

// StartSpanDeletion calls done with the result, unless the running host crashes first.
func (h *Host) StartSpanDeletion(selection expiry.Selection, done func(expiry.Progress)) {
	p := h.process
	p.execute(func() { p.node.StartSpanDeletion(selection, done) })
}

// appliedDeletion is one key of a batch of an expiry rule or a span deletion.
type appliedDeletion struct {
	key   string
	cause parakvv1.DeletionCause
}

func (c *Cluster) recordDeletion(key []byte, timestamp hlc.Timestamp, cause kv.DeletionCause) {
	if c.appliedDeletions == nil {
		c.appliedDeletions = map[hlc.Timestamp][]appliedDeletion{}
	}
	if deletion := (appliedDeletion{string(key), parakvv1.DeletionCause(cause)}); !slices.Contains(c.appliedDeletions[timestamp], deletion) {
		c.appliedDeletions[timestamp] = append(c.appliedDeletions[timestamp], deletion)
	}
}

// deletionOperator sets and removes expiry rules, and deletes spans, while clients run. No client is told
// of the resulting transactions, so the history takes them from the replicas' stores. They are checked against the reads and the feeds.
type deletionOperator struct {
	*run
	random   random
	permits  []*history.DeletionPermit
	promises []history.DeletionPromise
	samples  []clockSample
	// isFinished ends the commands.
	isFinished bool
}

// clockSample bounds commit timestamps at one real time: none above clusterTime was issued, and all up to feedPosition are committed.
type clockSample struct {
	at                        time.Duration
	clusterTime, feedPosition history.Timestamp
}

// startDeletionOperator follows startFeedConsumers, and needs a feed of all keys that is always on.
func (r *run) startDeletionOperator() {
	random := newRandom(r.scenario.config.Seed, streamDeletions)
	if r.scenario.feedMode != feedRetained || r.scenario.skewsAllClocks || random.sampleChance(0.3) {
		return
	}
	r.deletions = &deletionOperator{run: r, random: random}
	for _, host := range r.cluster.Hosts {
		host.BackgroundResultDelay = random.sampleDuration(100*time.Microsecond, 20*time.Millisecond)
	}
	r.cluster.startTask(r.deletions.sampleClocks)
	r.cluster.startTask(r.deletions.issueCommands)
}

func (o *deletionOperator) sampleClocks(t *task) {
	var position history.Timestamp
	for consumer := o.feedConsumers[0]; !consumer.isFinished; {
		// The start of a feed, as after an abandonment, is no resolved timestamp.
		if consumer.feed.Through > consumer.feed.After {
			position = max(position, consumer.feed.Through)
		}
		o.samples = append(o.samples, clockSample{o.cluster.now, history.Timestamp(o.readClusterTime()), position})
		t.sleep(clockSampleInterval)
	}
}

func (o *deletionOperator) issueCommands(t *task) {
	for meanGap := o.random.sampleDuration(50*time.Millisecond, 500*time.Millisecond); !o.isFinished; t.sleep(o.random.sampleDuration(meanGap/4, 2*meanGap)) {
		host := sampleElement(o.random, o.cluster.Hosts...)
		// Without clients the run waits for convergence, which needs a directory that stops changing.
		if o.workload.clientCount == 0 || host.GetNode() == nil || !host.GetNode().IsReady() {
			continue
		}
		// The final audit needs the unique keys, and the checker of dependencies the lists.
		kind := sampleElement(o.random, kindRegister, kindRegister, kindRegister, kindAccount)
		prefix := fmt.Sprintf("%s/%s/", formatPartition(o.random.IntN(min(o.scenario.partitionCount, 3))), kind)
		switch o.random.IntN(5) {
		case 0:
			o.replaceRule(host, directory.ExpiryRule{Prefix: prefix})
		case 1, 2:
			o.replaceRule(host, directory.ExpiryRule{Prefix: prefix, Age: o.random.sampleDuration(20*time.Millisecond, maxSimulatedExpiryAge).Truncate(time.Microsecond)})
		default:
			o.deleteSpan(host, prefix)
		}
	}
}

// replaceRule ends the permit of each rule that the cluster is known to have replaced.
func (o *deletionOperator) replaceRule(host *Host, rule directory.ExpiryRule) {
	const cause = parakvv1.DeletionCause_DELETION_CAUSE_EXPIRY
	var replaced []*history.DeletionPermit
	for _, permit := range o.permits {
		if permit.Cause == cause && permit.Prefix == rule.Prefix && permit.MinAge == o.cluster.GetLatestDirectory().GetExpiryAge(rule.Prefix) {
			replaced = append(replaced, permit)
		}
	}
	if rule.Age != 0 {
		o.permits = append(o.permits, &history.DeletionPermit{Cause: cause, Prefix: rule.Prefix, Before: math.MaxUint64, MinAge: rule.Age})
	}
	host.ProposeExpiryRule(rule, func(err error) {
		if err != nil {
			return
		}
		o.injector.faultCounts["expiry_rule_change"]++
		for _, permit := range replaced {
			permit.Before = min(permit.Before, history.Timestamp(o.readClusterTime().Add(time.Microsecond-permit.MinAge)))
		}
	})
}

func (o *deletionOperator) deleteSpan(host *Host, prefix string) {
	before := host.GetNode().ReadClusterTime().Add(-sampleElement(o.random, 0, 0, o.random.sampleDuration(time.Millisecond, time.Second)))
	o.permits = append(o.permits, &history.DeletionPermit{Cause: parakvv1.DeletionCause_DELETION_CAUSE_DELETE_SPAN, Prefix: prefix, Before: history.Timestamp(before)})
	host.StartSpanDeletion(expiry.Selection{Prefix: []byte(prefix), Before: before}, func(progress expiry.Progress) {
		if progress.Failure == nil {
			o.injector.faultCounts["span_deletion"]++
			o.addPromise(prefix, before)
		}
	})
}

func (o *deletionOperator) addPromise(prefix string, before hlc.Timestamp) {
	finishedAt := history.Timestamp(o.readClusterTime().Add(time.Microsecond))
	o.promises = append(o.promises, history.DeletionPromise{Prefix: prefix, Before: history.Timestamp(before), FinishedAt: finishedAt})
}

// finishDeletions requires the rules to delete all their rows on the healed cluster, and then removes the rules. o may be nil.
func (o *deletionOperator) finishDeletions() error {
	if o == nil {
		return nil
	}
	o.isFinished = true
	before := o.readClusterTime()
	if err := cmp.Or(o.cluster.WaitUntilConverged(convergenceTimeout), o.cluster.RunFor(maxSimulatedExpiryAge+expiryDelay)); err != nil {
		return err
	}
	proposer := (&client{workload: o.workload}).sampleHost()
	for _, rule := range o.cluster.GetLatestDirectory().ExpiryRules {
		o.addPromise(rule.Prefix, before)
		if err := o.cluster.ReplaceExpiryRule(proposer, directory.ExpiryRule{Prefix: rule.Prefix}); err != nil {
			return fmt.Errorf("remove the expiry rule with prefix=%q: %w", rule.Prefix, err)
		}
	}
	return nil
}

// addDeletions adds the applied batches, and what they must satisfy, to recorded. o may be nil.
func (o *deletionOperator) addDeletions(recorded *history.History) {
	if o == nil {
		return
	}
	recorded.DeletionPermits, recorded.DeletionPromises = o.permits, o.promises
	for _, commitTimestamp := range slices.Sorted(maps.Keys(o.cluster.appliedDeletions)) {
		batch := o.cluster.appliedDeletions[commitTimestamp]
		cause, timestamp := batch[0].cause, history.Timestamp(commitTimestamp)
		t := &history.Transaction{Result: history.ResultCommitted, CommitTimestamp: timestamp, DeletionCause: cause, Completed: o.cluster.now}
		for _, deletion := range batch {
			t.Operations = append(t.Operations, history.Operation{Type: history.OperationDelete, Key: deletion.key})
		}
		// The margin covers timestamps that a clock issues within one microsecond.
		issuedAfter := history.Timestamp(hlc.Timestamp(timestamp).Add(-time.Millisecond))
		if index := sort.Search(len(o.samples), func(index int) bool { return o.samples[index].clusterTime >= issuedAfter }); index > 0 {
			t.Invoked = o.samples[index-1].at
		}
		if index := sort.Search(len(o.samples), func(index int) bool { return o.samples[index].feedPosition >= timestamp }); index < len(o.samples) {
			t.Completed = o.samples[index].at
		}
		recorded.Transactions = append(recorded.Transactions, t)
	}
}
