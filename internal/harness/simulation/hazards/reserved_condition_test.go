package hazards

import (
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

func (t *transaction) reserveKey(key string) *transaction {
	t.script.Helper()
	t.submitStep(&parakvv1.TransactionStep{Action: &parakvv1.TransactionStep_Get{Get: &parakvv1.GetRequest{Keys: [][]byte{[]byte(key)}, ForUpdate: true}}}).awaitSuccess()
	return t
}

func TestFailedConditionAfterALockingReadOfAHotKeyIsNoConflict(t *testing.T) {
	for readName, reserve := range map[string]func(*transaction){
		"get": func(open *transaction) { open.reserveKey(bobSavings) },
		"scan": func(open *transaction) {
			open.submitScan(&parakvv1.ScanRequest{Span: makePrefixSpan(bob), ForUpdate: true}).awaitSuccess()
		},
	} {
		for writeName, submitWrites := range map[string]func(*transaction){
			"duplicate":        func(open *transaction) { open.submitCommit(makePutIfAbsent(alice, "new")) },
			"debit of the key": func(open *transaction) { open.submitCommit(makeAdd(alice, 1), makeAdd(bobSavings, -5000)) },
			"pipelined debit":  func(open *transaction) { open.submitWrites(makeAdd(carol, 1), makeAdd(alice, -5000)).submitCommit() },
		} {
			t.Run(readName+" "+writeName, func(t *testing.T) {
				s := startScript(t).openSavings()
				s.commitBatch(makePut(carol, "0"))
				open := s.beginTransaction(s.coordinator, bob)
				reserve(open)
				for index := range 100 {
					s.submitBatch(s.rival, makeAdd(bobSavings, 1))
					s.submitBatch(s.rival, makeAdd(carol, 1))
					s.submitBatch(s.rival, makeAdd(bobSavings, 1), makeAdd(carol, 1))
					if s.runFor(2 * time.Millisecond); index == 10 {
						submitWrites(open)
					}
				}
				open.requireError(reasonConditionFailed)
			})
		}
	}
}

func TestDelayedConfirmationOfAConditionReleasesItsLocks(t *testing.T) {
	for name, test := range map[string]struct {
		isWaiterOlder bool
		maxLatency    time.Duration
	}{"older waiter": {true, 50 * time.Millisecond}, "younger waiter": {false, 300 * time.Millisecond}} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t)
			waiter := s.beginTransaction(s.rival, bob)
			if test.isWaiterOlder {
				waiter.submitGet(carol).awaitSuccess()
			}
			open := s.beginTransaction(s.coordinator, bob).reserveKey(bob)
			replies := s.holdMessages(messages{class: readReplies, to: s.coordinator})
			open.submitCommit(makeAdd(alice, -5000))
			replies.awaitMessage()
			waiter.submitCommit(makeAdd(bob, 1)).requireCommit()
			requireBelow(s, "latency", waiter.Completed-waiter.Submitted, test.maxLatency)
			replies.releaseMessages()
			open.requireError(reasonConflict)
		})
	}
}

func TestFailedConditionAfterALockingReadPassesOpenAdds(t *testing.T) {
	for _, name := range []string{"older adds", "younger adds", "younger adds in a scanned span"} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t)
			s.commitBatch(makePut(carol, "0"))
			var adders []*transaction
			beginAdds := func() {
				for range 100 {
					adders = append(adders, s.beginTransaction(s.rival, carol).submitWrites(makeAdd(carol, 1)))
				}
				s.awaitLockCount(carol, len(adders))
				s.submitGet(carol).requireRows("carol=0")
			}
			if name == "older adds" {
				beginAdds()
			}
			declined := s.beginTransaction(s.coordinator, bob).reserveKey(bob)
			if name == "younger adds in a scanned span" {
				declined.submitScan(&parakvv1.ScanRequest{Span: makePrefixSpan(carol)}).awaitSuccess()
				s.commitBatch(makeAdd(alice, 1))
			}
			if adders == nil {
				beginAdds()
			}
			declined.submitCommit(makeAdd(carol, 1), makeAdd(alice, -5000)).requireError(reasonConditionFailed)
			requireBelow(s, "latency", declined.Completed-declined.Submitted, 50*time.Millisecond)
			s.runFor(quietPeriod)
			for _, adder := range adders {
				adder.submitCommit().requireCommit()
			}
		})
	}
}
