package hazards

import (
	"fmt"
	"strings"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/limits"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
)

const (
	// blockingLimit is that of a first attempt, and maxReleaseDelay what a waiter may take beyond it.
	blockingLimit   = 800 * time.Millisecond
	maxReleaseDelay = 200 * time.Millisecond
)

// requireLatency waits for the success of a call, and checks how long it took.
func (c call) requireLatency(minimum, limit time.Duration) {
	c.script.Helper()
	c.awaitSuccess()
	if latency := c.Completed - c.Submitted; latency < minimum || latency >= limit {
		c.script.Fatalf("latency=%v, expected at least %v and below %v", latency, minimum, limit)
	}
}

// readUntilDone keeps the transaction's client busy with reads of other keys until other has ended.
// It returns the failure of the last read, or nil.
func (t *transaction) readUntilDone(other call, interval time.Duration) *parakvv1.Error {
	for !other.IsDone() {
		t.script.runFor(interval)
		if failure := t.submitGet(fmt.Sprintf("%s/job/%d", bob, t.stepCount)).awaitResponse().GetError(); failure != nil {
			return failure
		}
	}
	return nil
}

// beginLongTransaction is beginTransaction for a retry whose blocking limit has reached the cluster's max-blocking-time.
func (s *script) beginLongTransaction(host *simulation.Host, recordKey string) *transaction {
	open := s.beginTransaction(host, recordKey)
	priority := hlc.MakeTimestamp(host.GetNode().ReadClusterTime().Microseconds(), hlc.MaxNodeID)
	open.begin.Options = &parakvv1.TransactionOptions{Priority: uint64(priority)}
	return open
}

func (s *script) beginOnConnection(connection *simulation.Connection, sendsHeartbeats bool) *transaction {
	open := s.beginTransaction(s.coordinator, alice)
	open.connection, open.begin.SendsHeartbeats = connection, sendsHeartbeats
	return open
}

func TestOpenTransactionDelaysAYoungerTransferByOneBlockingLimit(t *testing.T) {
	for lockName, takeLock := range map[string]func(*transaction) call{
		"put":            func(open *transaction) call { return open.submitWrites(makePut(alice, "0")).call },
		"add":            func(open *transaction) call { return open.submitWrites(makeAdd(alice, -100)).call },
		"get for update": makeGetStep(true, alice),
		"scan for update": func(open *transaction) call {
			return open.submitScan(&parakvv1.ScanRequest{Span: &parakvv1.Span{Start: []byte(alice), End: []byte(alice + "0")}, ForUpdate: true})
		},
	} {
		for clientName, readInterval := range map[string]time.Duration{"never idle": 0, "slow": 300 * time.Millisecond, "silent": 2 * time.Second} {
			t.Run(lockName+"/"+clientName, func(t *testing.T) {
				s := startScript(t)
				open := s.beginTransaction(s.coordinator, alice)
				takeLock(open).awaitSuccess()
				s.runFor(10 * time.Millisecond)
				transfer := s.submitBatch(s.rival, makeTransfer(10)...)
				failure := open.readUntilDone(transfer.call, readInterval)
				transfer.requireLatency(blockingLimit-20*time.Millisecond, blockingLimit+maxReleaseDelay)
				requireEqual(s, "reason", failure.GetReason(), reasonConflict)
				requireEqual(s, "key", string(failure.Key), alice)
				s.requireBalances(90, 110)
			})
		}
	}
}

func TestIdleTransactionStaysOpenUntilItBlocksARequest(t *testing.T) {
	s := startScript(t)
	blocker := s.beginTransaction(s.coordinator, alice).submitWrites(makePut(alice, "0"))
	harmless := s.beginTransaction(s.coordinator, bob).submitWrites(makePut(bob, "7"))
	for range 20 {
		s.requireBalances(100, 100) // A read outside a transaction passes open writers.
		s.runFor(100 * time.Millisecond)
	}
	s.requireEventCount("blocking_limit_reached", 0)
	s.submitBatch(s.rival, makeAdd(alice, 1)).requireLatency(0, 100*time.Millisecond)
	blocker.submitCommit().requireError(reasonConflict)
	harmless.submitCommit().requireCommit()
	s.requireBalances(101, 7)
}

func TestBlockingLimitsOfAllHoldersRunConcurrently(t *testing.T) {
	const holderCount = 40
	puts := makePuts(alice, holderCount, "1")
	var keys []string
	for _, put := range puts {
		keys = append(keys, string(put.Key))
	}
	for name, submitWaiter := range map[string]func(*transaction) call{
		"put of a shared key": func(waiter *transaction) call { return waiter.submitBatch(makePut(alice, "1")).call },
		"batch":               func(waiter *transaction) call { return waiter.submitBatch(puts...).call },
		"get":                 makeGetStep(false, keys...),
		"get for update":      makeGetStep(true, keys...),
		"scan": func(waiter *transaction) call {
			return waiter.submitScan(&parakvv1.ScanRequest{Span: makePrefixSpan(alice)})
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t)
			var holders []*transaction
			for _, put := range puts {
				holders = append(holders, s.beginTransaction(s.coordinator, alice).submitWrites(put, makeAdd(alice, 1)))
			}
			s.runFor(50 * time.Millisecond)
			waiter := submitWaiter(s.beginTransaction(s.rival, alice))
			for !waiter.IsDone() {
				for _, holder := range holders {
					holder.submitGet(bob)
				}
				s.runFor(100 * time.Millisecond)
			}
			waiter.requireLatency(blockingLimit, blockingLimit+maxReleaseDelay)
		})
	}
}

func TestBlockingLimitDoublesOnAnyNodeUpToTheSetting(t *testing.T) {
	s := startScript(t)
	var failure *parakvv1.Error
	for attemptIndex, host := range []*simulation.Host{s.coordinator, s.observer, s.coordinator} {
		if attemptIndex > 0 {
			requireEqual(s, "reason", failure.GetReason(), reasonConflict)
		}
		attempt := s.beginTransaction(host, alice)
		attempt.begin.Options = &parakvv1.TransactionOptions{Priority: failure.GetPriority()}
		makeGetStep(true, alice)(attempt).awaitSuccess()
		transfer := s.submitBatch(s.rival, makeTransfer(10)...)
		failure = attempt.readUntilDone(transfer.call, 100*time.Millisecond)
		transfer.requireLatency(blockingLimit<<attemptIndex, blockingLimit<<attemptIndex+maxReleaseDelay)
	}
	requireEqual(s, "reason", failure.GetReason(), parakvv1.ErrorReason_ERROR_REASON_LIMIT_EXCEEDED)
	requireEqual(s, "limit", failure.Limit.Limit, 3200)
	requireEqual(s, "the message names the setting", strings.Contains(failure.Message, "max-blocking-time"), true)
}

func TestOwnWaitForALockDoesNotCountAsBlocking(t *testing.T) {
	s := startScript(t)
	replies := s.holdMessages(messages{class: prepareReplies, key: bob, to: s.observer})
	undecided := s.submitBatch(s.observer, makePut(alice+"/row", "1"), makePut(bob, "5"))
	s.awaitLockCount(bob, 1)
	holder := s.beginTransaction(s.coordinator, alice).submitWrites(makePut(alice, "1"))
	read := holder.submitGet(bob)
	s.runFor(50 * time.Millisecond)
	waiter := s.submitBatch(s.rival, makeAdd(alice, 1))
	s.runFor(2 * blockingLimit)
	read.requirePending()
	replies.releaseMessages()
	undecided.requireCommit()
	read.requireRows(bob + "=5")
	s.runFor(blockingLimit / 2)
	holder.submitCommit().requireCommit()
	waiter.requireCommit()
	s.requireBalances(2, 5)
}

func TestOwnWaitForAFailoverDoesNotCountAsBlocking(t *testing.T) {
	s := startScript(t)
	s.holdSilenceReports()
	holder := s.beginTransaction(s.coordinator, alice).submitWrites(makePut(alice, "1"))
	s.awaitLockCount(alice, 1)
	waiter := s.submitBatch(s.rival, makeAdd(alice, 1))
	s.runFor(blockingLimit * 3 / 4)
	leaseholder, _, _ := s.getInitialMembers(bob)
	s.partitionHost(leaseholder, s.cluster.Hosts...)
	holder.submitGet(bob).requireRows(bob + "=100")
	holder.submitCommit().requireCommit()
	waiter.requireLatency(blockingLimit+100*time.Millisecond, 2*blockingLimit)
	s.requireBalances(2, 100)
}

// queueLockingReads returns the reads of count transactions, of which the first holds alice and the others wait for it.
func (s *script) queueLockingReads(count int, beginTransaction func(index int) *transaction) (transactions []*transaction) {
	for index := range count {
		open := beginTransaction(index)
		open.call = makeGetStep(true, alice)(open)
		transactions = append(transactions, open)
		s.runFor(time.Millisecond)
	}
	transactions[0].awaitSuccess()
	return transactions
}

func TestQueuedTransactionsOfASilentClientShareOneBlockingLimit(t *testing.T) {
	for name, test := range map[string]struct {
		connectionCount int
		sendsHeartbeats bool
	}{"one connection": {1, false}, "five connections with heartbeats": {5, true}} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t)
			var connections []*simulation.Connection
			for range test.connectionCount {
				connections = append(connections, s.coordinator.Connect())
			}
			s.queueLockingReads(40, func(index int) *transaction {
				return s.beginOnConnection(connections[index%len(connections)], test.sendsHeartbeats)
			})
			s.submitBatch(s.rival, makeTransfer(10)...).requireLatency(blockingLimit/2, blockingLimit+maxReleaseDelay)
		})
	}
}

func TestQueuedTransactionsOfALiveConnectionOutlastItsIdleOne(t *testing.T) {
	s := startScript(t)
	connection := s.coordinator.Connect()
	queue := s.queueLockingReads(5, func(int) *transaction { return s.beginOnConnection(connection, true) })
	for !queue[1].IsDone() {
		connection.SendHeartbeat()
		s.runFor(200 * time.Millisecond)
	}
	for _, queued := range queue[1:] {
		queued.awaitSuccess()
		queued.submitCommit(makeAdd(alice, 1)).requireCommit()
	}
	queue[0].submitCommit().requireError(reasonConflict)
}

func TestHungTransactionsOfALiveConnectionShareOneBlockingLimit(t *testing.T) {
	const hungCount = 5
	s := startScript(t)
	connection := s.coordinator.Connect()
	s.queueLockingReads(hungCount, func(int) *transaction { return s.beginOnConnection(connection, true) })
	transfer := s.submitBatch(s.rival, makeTransfer(10)...)
	for !transfer.IsDone() {
		connection.SendHeartbeat()
		s.runFor(200 * time.Millisecond)
	}
	transfer.requireLatency(0, 2*blockingLimit)
}

// beginAtAnyCoordinator begins a transaction without a connection, so the client's silence is no evidence.
func (s *script) beginAtAnyCoordinator(index int) *transaction {
	return s.beginTransaction([]*simulation.Host{s.coordinator, s.rival, s.observer}[index%3], alice)
}

func TestHungTransactionsAtSeveralCoordinatorsCostLittleEach(t *testing.T) {
	const hungCount, maxDelayPerHolder = 40, 70 * time.Millisecond
	s := startScript(t)
	s.queueLockingReads(hungCount, s.beginAtAnyCoordinator)
	s.submitBatch(s.rival, makeTransfer(10)...).requireLatency(blockingLimit, blockingLimit+hungCount*maxDelayPerHolder)
}

func TestHungHoldersShortenNoLimitOfARetryOrALaterOrActiveTransaction(t *testing.T) {
	const hungCount, holdTime = 3, blockingLimit * 3 / 4
	for _, name := range []string{"retry", "later", "active"} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t)
			queue := s.queueLockingReads(hungCount, func(int) *transaction { return s.beginTransaction(s.coordinator, alice) })
			slow := s.beginTransaction(s.coordinator, alice)
			switch name {
			case "retry":
				slow = s.beginLongTransaction(s.coordinator, alice)
			case "later":
				queue[1].awaitSuccess()
			}
			lock := makeGetStep(true, alice)(slow)
			s.runFor(10 * time.Millisecond)
			transfer := s.submitBatch(s.rival, makeTransfer(10)...)
			lock.awaitSuccess()
			for range 60 {
				s.runFor(holdTime / 60)
				if name == "active" {
					slow.submitGet(alice).awaitSuccess()
				}
			}
			slow.submitCommit(makeAdd(alice, 1)).requireCommit()
			transfer.requireCommit()
			queue[hungCount-1].submitCommit().requireError(reasonConflict)
		})
	}
}

func TestQueuedCommitOfASilentConnectionIsNotAborted(t *testing.T) {
	s := startScript(t)
	connection := s.coordinator.Connect()
	queue := s.queueLockingReads(3, func(int) *transaction { return s.beginOnConnection(connection, false) })
	queue[2].submitCommit(makeAdd(alice, 1)).requireLatency(blockingLimit/2, blockingLimit+maxReleaseDelay)
	s.requireBalances(101, 100)
}

func TestIdleTimeoutWithHeartbeatsCountsOnlySilence(t *testing.T) {
	const idleTimeout = time.Second
	s := startScript(t)
	connection := s.coordinator.Connect()
	withHeartbeats, without := s.beginOnConnection(connection, true), s.beginOnConnection(connection, false)
	withHeartbeats.begin.IdleTimeoutMicroseconds, without.begin.IdleTimeoutMicroseconds = uint64(idleTimeout.Microseconds()), uint64(idleTimeout.Microseconds())
	withHeartbeats.submitWrites(makePut(alice, "0"))
	without.submitWrites(makePut(bob, "0"))
	for range 15 {
		s.runFor(idleTimeout / 5)
		connection.SendHeartbeat()
	}
	without.submitCommit().requireError(reasonUnavailable)
	requireEqual(s, "lock_count", s.awaitLeaseholder(alice).LockCount, 1)
	s.runFor(idleTimeout + maxReleaseDelay)
	requireEqual(s, "lock_count", s.awaitLeaseholder(alice).LockCount, 0)
}

func TestFullMemoryBudgetEvictsOnlyIdleLargeTransactions(t *testing.T) {
	s := startScript(t)
	small := s.beginTransaction(s.coordinator, bob).submitWrites(makeAdd(bob, 10))
	large := s.openLargeTransactions(s.coordinator, alice, limits.CoordinatorBudgetBytes/2)
	runWithActiveClients := func(active []*transaction) {
		for range 8 {
			for _, open := range active {
				open.submitWrites().awaitSuccess()
			}
			s.runFor(blockingLimit / 4)
		}
	}
	runWithActiveClients(large)
	s.submitBatch(s.coordinator, makePut(carol, largestValue)).requireOverload("max_unfinished_transaction_bytes")
	s.requireEventCount("blocking_limit_reached", 0)

	runWithActiveClients(large[2:])
	s.requireEventCount("blocking_limit_reached", 2)
	s.submitBatch(s.coordinator, makePut(carol, largestValue)).requireCommit()
	for _, survivor := range append(large[2:], small) {
		survivor.submitWrites().awaitSuccess()
	}
}

// The first holder of the second connection reaches only the short idle limit.
func TestQueuedTransactionsOfSilentConnectionsNeedAtMostOneLimitEach(t *testing.T) {
	s := startScript(t)
	connections := []*simulation.Connection{s.coordinator.Connect(), s.coordinator.Connect()}
	s.queueLockingReads(80, func(index int) *transaction { return s.beginOnConnection(connections[index%len(connections)], false) })
	s.submitBatch(s.rival, makeTransfer(10)...).requireLatency(blockingLimit/2, 2*(blockingLimit+maxReleaseDelay))
}

func TestRollbackAfterALockWaitShortensNoLimitOfItsWaiters(t *testing.T) {
	s := startScript(t)
	other := s.beginLongTransaction(s.coordinator, bob)
	makeGetStep(true, bob)(other).awaitSuccess()
	queue := s.queueLockingReads(3, func(int) *transaction { return s.beginTransaction(s.coordinator, alice) })
	wait := makeGetStep(true, bob)(queue[0])
	s.runFor(blockingLimit * 5 / 4)
	other.submitCommit().requireCommit()
	wait.awaitSuccess()
	queue[0].submitRollback().awaitSuccess()
	s.runFor(blockingLimit / 2)
	queue[1].submitCommit(makeAdd(alice, 1)).requireCommit()
}

func TestRollbackOfARetryBelowItsLimitShortensNoLimitOfItsWaiters(t *testing.T) {
	s := startScript(t)
	retry := s.beginLongTransaction(s.coordinator, alice)
	makeGetStep(true, alice)(retry).awaitSuccess()
	next := s.beginTransaction(s.rival, alice)
	lock := makeGetStep(true, alice)(next)
	s.runFor(time.Millisecond)
	transfer := s.submitBatch(s.observer, makeTransfer(10)...)
	s.runFor(blockingLimit * 5 / 4)
	retry.submitRollback().awaitSuccess()
	lock.awaitSuccess()
	s.runFor(blockingLimit / 2)
	next.submitCommit(makeAdd(alice, 1)).requireCommit()
	transfer.requireCommit()
}

// The report of one group aborts the first holder, and the other group must learn the reason too.
func TestHungHolderOfTwoGroupsShortensTheLimitsInBoth(t *testing.T) {
	s := startScript(t)
	makeGetStep(true, alice, bob)(s.beginTransaction(s.coordinator, alice)).awaitSuccess()
	var puts []call
	for _, key := range []string{alice, bob} {
		makeGetStep(true, key)(s.beginTransaction(s.coordinator, key))
		s.runFor(10 * time.Millisecond)
		puts = append(puts, s.submitBatch(s.rival, makePut(key, "1")).call)
	}
	for _, put := range puts {
		put.requireLatency(blockingLimit, blockingLimit*4/3+maxReleaseDelay)
	}
}

// The client sends no heartbeats, and nothing else while both of its transactions wait for locks.
func TestAbortAtTheIdleLimitSparesTheOtherWaitersOfALiveConnection(t *testing.T) {
	s := startScript(t)
	connection := s.coordinator.Connect()
	makeGetStep(true, alice)(s.beginTransaction(s.rival, alice)).awaitSuccess()
	other := s.beginLongTransaction(s.rival, bob)
	makeGetStep(true, bob)(other).awaitSuccess()
	slow, unrelated := s.beginOnConnection(connection, false), s.beginOnConnection(connection, false)
	lock, unrelatedLock := makeGetStep(true, alice)(slow), makeGetStep(true, bob)(unrelated)
	s.runFor(10 * time.Millisecond)
	transfer := s.submitBatch(s.observer, makeAdd(alice, 1))
	lock.awaitSuccess()
	s.runFor(blockingLimit * 3 / 4)
	slow.submitCommit().requireError(reasonConflict)
	transfer.requireCommit()
	other.submitCommit().requireCommit()
	unrelatedLock.awaitSuccess()
	unrelated.submitCommit(makeAdd(bob, 1)).requireCommit()
}

func TestHungTransactionsWithAShortIdleTimeoutCostLittleEach(t *testing.T) {
	const hungCount, maxDelayPerHolder = 30, 70 * time.Millisecond
	for _, idleTimeout := range []time.Duration{780 * time.Millisecond, 500 * time.Millisecond, 200 * time.Millisecond} {
		t.Run(idleTimeout.String(), func(t *testing.T) {
			s := startScript(t)
			s.queueLockingReads(hungCount, func(index int) *transaction {
				open := s.beginAtAnyCoordinator(index)
				open.begin.IdleTimeoutMicroseconds = uint64(idleTimeout.Microseconds())
				return open
			})
			s.submitBatch(s.rival, makeTransfer(10)...).requireLatency(blockingLimit, 2*blockingLimit+hungCount*maxDelayPerHolder)
		})
	}
}

func TestOneShortIdleTimeoutShortensNoLimitOfItsWaiters(t *testing.T) {
	s := startScript(t)
	queue := s.queueLockingReads(3, func(index int) *transaction {
		open := s.beginTransaction(s.coordinator, alice)
		if index == 0 {
			open.begin.IdleTimeoutMicroseconds = uint64((blockingLimit / 2).Microseconds())
		}
		return open
	})
	queue[1].awaitSuccess()
	s.runFor(blockingLimit * 3 / 4)
	queue[1].submitCommit(makeAdd(alice, 1)).requireCommit()
}

// The client sends no heartbeats, so its waiters fail after the first holder's abort. It retries each at once.
func TestRetriedWaitersOfAHungHolderCostLittleEach(t *testing.T) {
	const hungCount, maxDelayPerHolder = 30, 70 * time.Millisecond
	s := startScript(t)
	connection := s.coordinator.Connect()
	queue := s.queueLockingReads(hungCount, func(int) *transaction { return s.beginOnConnection(connection, false) })
	// This holder of another client keeps the transfer waiting until the retries have arrived.
	makeGetStep(true, alice)(s.beginTransaction(s.observer, alice))
	s.runFor(10 * time.Millisecond)
	transfer := s.submitBatch(s.rival, makeTransfer(10)...)
	retryCount := 0
	for !transfer.IsDone() {
		s.runFor(time.Millisecond)
		for index, open := range queue {
			if !open.IsDone() || open.awaitResponse().GetError() == nil {
				continue
			}
			retry := s.beginOnConnection(connection, false)
			retry.begin.Options = &parakvv1.TransactionOptions{Priority: open.awaitResponse().GetError().Priority}
			retry.call = makeGetStep(true, alice)(retry)
			queue[index] = retry
			retryCount++
		}
	}
	requireEqual(s, "most waiters were retried", retryCount > hungCount/2, true)
	transfer.requireLatency(blockingLimit, 2*blockingLimit+hungCount*maxDelayPerHolder)
}
