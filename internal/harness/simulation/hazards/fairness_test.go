package hazards

import (
	"fmt"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/transaction/locktable"
)

const (
	// euroFees and dollarFees are in one group, and poundFees is in another.
	euroFees   = "bob/eur"
	dollarFees = "bob/usd"
	poundFees  = "carol/gbp"

	// maxFairLatency includes all retries, and is a third of loadDuration.
	maxFairLatency = 400 * time.Millisecond
	loadDuration   = 3 * maxFairLatency
	stalledLockAge = locktable.StalledLockAge + 100*time.Millisecond
)

// startFeeStreams keeps overlapping add locks on each of keys, with an independent stream for each.
func (s *script) startFeeStreams(keys ...string) (streams []*requestStream) {
	for index, key := range keys {
		s.commitBatch(makePut(key, "0"))
		streams = append(streams, s.startStream(makeBatchStream(key, time.Duration(1900+100*index)*time.Microsecond, makeAdd(key, 1))))
	}
	s.runFor(20 * time.Millisecond)
	return streams
}

func makeCheckExists(key string) *parakvv1.Operation {
	return &parakvv1.Operation{Type: parakvv1.OperationType_OPERATION_TYPE_CHECK_EXISTS, Key: []byte(key)}
}

// listContendingStreams returns one stream for each kind of transaction that conflicts with the adds to the fee accounts.
func listContendingStreams() []*requestStream {
	const interval = 150 * time.Millisecond
	sweep := operations{makePut(euroFees, "0"), makePut(dollarFees, "0"), makePut(poundFees, "0")}
	return []*requestStream{
		makeBatchStream("put", interval, sweep...),
		makeBatchStream("condition", 3*time.Millisecond, makeCheckExists(euroFees)),
		makeBatchStream("conditions", 20*time.Millisecond, makeCheckExists(dollarFees), makeCheckExists(euroFees), makeCheckExists(poundFees)),
		makeBatchStream("adds", 10*time.Millisecond, makeAdd(dollarFees, 1), makeAdd(euroFees, 1), makeAdd(poundFees, 1)),
		{name: "get for update", interval: interval, listSteps: func(string, bool) []loadStep {
			return []loadStep{makeGetStep(true, dollarFees, euroFees, poundFees), makeCommitStep(sweep...)}
		}},
		{name: "get", interval: interval, listSteps: func(uniqueKey string, isRetry bool) []loadStep {
			return []loadStep{makeGetStep(isRetry, euroFees, dollarFees), makeCommitStep(makePut(uniqueKey, ""))}
		}},
		{name: "add and put", interval: interval, listSteps: func(string, bool) []loadStep {
			return []loadStep{makeWriteStep(makeAdd(euroFees, 1)), makeGetStep(true, poundFees), makeCommitStep(sweep...)}
		}},
		{name: "scan", interval: interval, listSteps: func(uniqueKey string, isRetry bool) []loadStep {
			return []loadStep{makeScanStep(&parakvv1.ScanRequest{Span: &parakvv1.Span{Start: []byte(bob)}, ForUpdate: isRetry}), makeCommitStep(makePut(uniqueKey, ""))}
		}},
		{name: "scan and insert", interval: interval, listSteps: func(uniqueKey string, isRetry bool) []loadStep {
			return []loadStep{makeScanStep(&parakvv1.ScanRequest{Span: makePrefixSpan(bob), Limit: 100, ForUpdate: isRetry}), makeCommitStep(makePut(bob+"/"+uniqueKey, ""))}
		}},
		{name: "read-only scan", interval: 20 * time.Millisecond, listSteps: func(string, bool) []loadStep {
			return []loadStep{makeScanStep(&parakvv1.ScanRequest{Span: &parakvv1.Span{Start: []byte(bob)}}), makeCommitStep()}
		}},
	}
}

func TestEveryKindOfTransactionFinishesBesideHotKeys(t *testing.T) {
	cases := map[string][]*requestStream{"all": listContendingStreams()}
	for _, stream := range listContendingStreams() {
		cases[stream.name] = []*requestStream{stream}
	}
	for name, contending := range cases {
		t.Run(name, func(t *testing.T) {
			s := startScript(t)
			streams := s.startFeeStreams(euroFees, dollarFees, poundFees)
			for _, stream := range contending {
				streams = append(streams, s.startStream(stream))
			}
			for end := s.cluster.Now() + loadDuration; s.cluster.Now() < end; {
				for _, read := range []call{s.submitGet(euroFees, dollarFees, poundFees), s.submitScan(&parakvv1.ScanRequest{Span: makePrefixSpan(bob)})} {
					read.requireFairLatency()
				}
			}
			s.requireStreamsCommit(streams...)
		})
	}
}

func (c call) requireFairLatency() {
	c.script.Helper()
	c.awaitSuccess()
	requireBelow(c.script, "latency", c.Completed-c.Submitted, maxFairLatency)
}

func TestCommitThatMustConflictFailsWithoutWaitingForLocks(t *testing.T) {
	for name, read := range map[string]loadStep{"get": makeGetStep(false, euroFees), "scan": makeScanStep(&parakvv1.ScanRequest{Span: makePrefixSpan(bob)})} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t)
			streams := s.startFeeStreams(euroFees)
			older := s.beginTransaction(s.observer, alice)
			older.submitGet(alice).awaitSuccess()
			reader := s.createTransaction(s.coordinator, batch, loadDuration)
			read(reader).awaitSuccess()
			older.submitWrites(makeAdd(euroFees, 1))
			s.runFor(20 * time.Millisecond)
			reader.submitCommit(makePut(batch, "report")).requireError(reasonConflict)
			requireBelow(s, "latency", reader.Completed-reader.Submitted, 20*time.Millisecond)
			older.submitCommit().requireCommit()
			s.requireStreamsCommit(streams...)
		})
	}
}

func TestDeadlockEndsBehindAStreamOfAdds(t *testing.T) {
	for name, operation := range map[string]*parakvv1.Operation{"put": makePut(euroFees, "0"), "condition": makeCheckExists(euroFees)} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t)
			streams := s.startFeeStreams(euroFees)
			older := s.createTransaction(s.coordinator, alice, 2*loadDuration).submitWrites(makePut(alice, "1"))
			s.awaitLockCount(alice, 1)
			younger := s.beginTransaction(s.observer, batch).submitWrites(makeAdd(euroFees, 1)).submitCommit(makePut(alice, "2"))
			s.runFor(stalledLockAge)
			older.submitCommit(operation).requireFairLatency()
			younger.requireError(reasonConflict)
			s.requireStreamsCommit(streams...)
		})
	}
}

func TestOwnOldAddDoesNotLetOtherAddsPass(t *testing.T) {
	s := startScript(t)
	streams := s.startFeeStreams(euroFees)
	sweep := s.createTransaction(s.coordinator, alice, 2*loadDuration).submitWrites(makeAdd(euroFees, 1))
	s.runFor(stalledLockAge)
	sweep.submitCommit(makePut(euroFees, "0")).requireFairLatency()
	s.requireStreamsCommit(streams...)
}

func TestSpanLocksDoNotStarveGetForUpdate(t *testing.T) {
	s := startScript(t)
	scans := s.startStream(&requestStream{name: "scan", interval: time.Millisecond, listSteps: func(uniqueKey string, _ bool) []loadStep {
		return []loadStep{makeScanStep(&parakvv1.ScanRequest{Span: makePrefixSpan(bob)}), makeCommitStep(makePut(uniqueKey, ""))}
	}})
	s.runFor(50 * time.Millisecond)
	update := s.createTransaction(s.coordinator, bob, loadDuration)
	makeGetStep(true, euroFees)(update).requireFairLatency()
	update.submitCommit(makePut(euroFees, "1")).requireFairLatency()
	s.requireStreamsCommit(scans)
}

func TestScanForUpdateLocksOnlyTheKeysOfItsPage(t *testing.T) {
	s := startScript(t)
	scanner := s.beginTransaction(s.coordinator, carol)
	requireEqual(s, "rows", formatRows(scanner.submitScan(&parakvv1.ScanRequest{Limit: 2, ForUpdate: true}).awaitPage().Rows), "alice=100 bob=100")
	s.submitBatch(s.rival, makePut(euroFees, "1")).requireFairLatency()
	insertion := s.submitBatch(s.rival, makePut(audit, "row"))
	insertion.requirePending()
	scanner.submitCommit().requireCommit()
	insertion.requireCommit()
	requireBelow(s, "insertion_delay", insertion.Completed-scanner.Completed, 30*time.Millisecond)
	s.submitScan(&parakvv1.ScanRequest{ForUpdate: true}).requireError(reasonInvalid)
}

func TestQueueOfScansForUpdateCommitsWithoutStoppingTheAddsInItsSpan(t *testing.T) {
	s := startScript(t)
	adds := s.startFeeStreams(euroFees)
	scans := s.startStream(&requestStream{name: "scan", interval: 10 * time.Millisecond, listSteps: func(uniqueKey string, isRetry bool) []loadStep {
		return []loadStep{makeScanStep(&parakvv1.ScanRequest{Span: makePrefixSpan(bob), ForUpdate: isRetry}), makeCommitStep(makePut(bob+"/"+uniqueKey, ""))}
	}})
	s.runFor(loadDuration)
	s.stopStreams(stepTimeout, scans)
	requireEqual(s, "failure_kind_count", len(scans.failures), 0)
	s.requireStreamsCommit(adds...)
}

const openWriterCount = 200

// startOpenWriters returns transactions that have each added to bob and put a row under that prefix.
func (s *script) startOpenWriters() (writers []*transaction) {
	for index := range openWriterCount {
		writers = append(writers, s.beginTransaction(s.rival, audit).submitWrites(makeAdd(bob, 1), makePut(fmt.Sprintf("%s/%d", bob, index), "")))
	}
	s.awaitLockCount(bob, 2*openWriterCount)
	return writers
}

func TestOldestTransactionWoundsAllOpenWritersAtOnce(t *testing.T) {
	for name, step := range map[string]loadStep{
		"get":       makeGetStep(false, bob),
		"scan":      makeScanStep(&parakvv1.ScanRequest{Span: makePrefixSpan(bob)}),
		"put":       makeCommitStep(makePut(bob, "0")),
		"puts":      makeCommitStep(makePuts(bob, openWriterCount, "")...),
		"condition": makeCommitStep(makeCheckExists(bob)),
	} {
		for _, lockAge := range []time.Duration{0, stalledLockAge} {
			t.Run(fmt.Sprint(name, " lock_age=", lockAge), func(t *testing.T) {
				s := startScript(t)
				oldest := s.beginTransaction(s.coordinator, alice)
				oldest.submitGet(alice).awaitSuccess()
				s.startOpenWriters()
				s.runFor(lockAge)
				step(oldest).requireFairLatency()
			})
		}
	}
}

func TestEveryReadAsksAllOpenWritersAtOnce(t *testing.T) {
	s := startScript(t)
	writers := s.startOpenWriters()
	// A read within a transaction meets the locks first, and raises no commit timestamp.
	s.beginTransaction(s.coordinator, alice).submitGet(bob).requirePending()
	for range 3 {
		for _, submit := range []func() call{func() call { return s.submitGet(bob) }, func() call { return s.submitScan(&parakvv1.ScanRequest{Span: makePrefixSpan(bob)}) }} {
			read := submit()
			read.awaitSuccess()
			requireBelow(s, "latency", read.Completed-read.Submitted, 30*time.Millisecond)
		}
	}
	for _, writer := range writers {
		writer.submitCommit().requireCommit()
	}
}
