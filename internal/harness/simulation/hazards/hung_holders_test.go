package hazards

import (
	"fmt"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

// The Go client sends heartbeats, and rolls a transaction back by itself at its idle timeout.
func TestHoldersThatRollBackAtTheirIdleTimeoutCostLittleEach(t *testing.T) {
	const hungCount, maxDelayPerHolder = 10, 70 * time.Millisecond
	for _, idleTimeout := range []time.Duration{760 * time.Millisecond, 500 * time.Millisecond, 300 * time.Millisecond} {
		t.Run(idleTimeout.String(), func(t *testing.T) {
			s := startScript(t)
			connection := s.coordinator.Connect()
			queue := s.queueLockingReads(hungCount, func(int) *transaction {
				open := s.beginOnConnection(connection, true)
				open.begin.IdleTimeoutMicroseconds = uint64(idleTimeout.Microseconds())
				return open
			})
			transfer := s.submitBatch(s.rival, makeTransfer(10)...)
			for !transfer.IsDone() {
				connection.SendHeartbeat()
				s.runFor(5 * time.Millisecond)
				if len(queue) > 0 && queue[0].IsDone() && s.cluster.Now()-queue[0].Completed >= idleTimeout {
					queue[0].submitRollback()
					queue = queue[1:]
				}
			}
			transfer.requireLatency(blockingLimit, 2*blockingLimit+hungCount*maxDelayPerHolder)
		})
	}
}

// The second holder is idle for less than its idle timeout, so only the first one's time counts.
func TestRollbackBeforeTheIdleTimeoutShortensNoLimitOfItsWaiters(t *testing.T) {
	const idleTimeout = blockingLimit * 3 / 4
	s := startScript(t)
	connection := s.coordinator.Connect()
	queue := s.queueLockingReads(4, func(int) *transaction {
		open := s.beginOnConnection(connection, true)
		open.begin.IdleTimeoutMicroseconds = uint64(idleTimeout.Microseconds())
		return open
	})
	for index, pause := range []time.Duration{idleTimeout, idleTimeout * 3 / 4, idleTimeout * 3 / 4} {
		queue[index].awaitSuccess()
		for range 10 {
			connection.SendHeartbeat()
			s.runFor(pause / 10)
		}
		if index < 2 {
			queue[index].submitRollback().awaitSuccess()
		}
	}
	queue[2].submitCommit(makeAdd(alice, 1)).requireCommit()
}

// Each holder locks its own account and then alice, in the same group.
func TestHungHoldersWithASecondContendedKeyCostLittleEach(t *testing.T) {
	const hungCount, maxDelayPerHolder = 6, 70 * time.Millisecond
	formatAccountKey := func(index int) string { return fmt.Sprintf("%s/account/%d", alice, index) }
	checkLatency := func(t *testing.T, waitingPutCount int) error {
		s := startScript(t)
		s.queueLockingReads(hungCount, func(index int) *transaction {
			open := s.beginTransaction(s.coordinator, alice)
			open.submitGetForUpdate(formatAccountKey(index)).awaitSuccess()
			return open
		})
		for index := range waitingPutCount {
			s.submitBatch(s.observer, makePut(formatAccountKey(index), "1"))
		}
		s.runFor(50 * time.Millisecond)
		put := s.submitBatch(s.rival, makePut(alice, "1"))
		put.requireCommit()
		if latency, limit := put.Completed-put.Submitted, 2*blockingLimit+hungCount*maxDelayPerHolder; latency >= limit {
			return fmt.Errorf("latency=%v with waiting_put_count=%d, expected below %v", latency, waitingPutCount, limit)
		}
		return nil
	}
	t.Run("control", func(t *testing.T) {
		if err := checkLatency(t, 0); err != nil {
			t.Fatal(err)
		}
	})
	t.Run("trigger", func(t *testing.T) {
		testcheck.ExpectFailure(t, "Hung holders with a second contended key block a key in turn", checkLatency(t, hungCount))
	})
}

// The client's transactions are behind a hung proxy, and it stays active through another one. nginx has one connection per call.
func TestTransactionsBehindAHungProxyShareOneBlockingLimit(t *testing.T) {
	checkLatency := func(t *testing.T, hasConnectionPerCall bool) error {
		s := startScript(t)
		client := s.coordinator.Connect()
		live, hung := client.ConnectWithSameClientID(), client.ConnectWithSameClientID()
		s.queueLockingReads(40, func(int) *transaction {
			if hasConnectionPerCall {
				hung = client.ConnectWithSameClientID()
			}
			return s.beginOnConnection(hung, false)
		})
		transfer := s.submitBatch(s.rival, makeTransfer(10)...)
		for !transfer.IsDone() {
			live.SendHeartbeat()
			s.runFor(10 * time.Millisecond)
		}
		transfer.requireCommit()
		if latency, limit := transfer.Completed-transfer.Submitted, 2*blockingLimit; latency >= limit {
			return fmt.Errorf("latency=%v with has_connection_per_call=%v, expected below %v", latency, hasConnectionPerCall, limit)
		}
		return nil
	}
	t.Run("control", func(t *testing.T) {
		if err := checkLatency(t, false); err != nil {
			t.Fatal(err)
		}
	})
	t.Run("trigger", func(t *testing.T) {
		testcheck.ExpectFailure(t, "Behind nginx, the transactions of a hung proxy block a key in turn", checkLatency(t, true))
	})
}
