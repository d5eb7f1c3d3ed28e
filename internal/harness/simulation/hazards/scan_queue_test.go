package hazards

import (
	"slices"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

func TestQueueOfScansForUpdateRefusesNoScanOfADisjointSpan(t *testing.T) {
	s := startScript(t)
	startScans := func(name, prefix string, interval, timeout time.Duration) *requestStream {
		return s.startStream(&requestStream{name: name, interval: interval, timeout: timeout, listSteps: func(uniqueKey string, _ bool) []loadStep {
			return []loadStep{makeScanStep(&parakvv1.ScanRequest{Span: makePrefixSpan(prefix), ForUpdate: true}), makeCommitStep(makePut(prefix+"/"+uniqueKey, ""))}
		}})
	}
	busy := startScans("busy", bob+"/busy", 5*time.Millisecond, 4*time.Second)
	first := startScans("first", bob+"/other", 100*time.Millisecond, time.Second)
	second := startScans("second", bob+"/other", 100*time.Millisecond, time.Second)
	s.runFor(2 * time.Second)
	s.stopStreams(busy.timeout, busy, first, second)
	requireEqual(s, "failure_reason_count", len(first.failures)+len(second.failures), 0)
}

func (t *transaction) reservePrefix(prefix string) *transaction {
	t.call = t.submitScan(&parakvv1.ScanRequest{Span: makePrefixSpan(prefix), ForUpdate: true})
	return t
}

func TestYoungerScansForUpdateDoNotStarveAWiderOne(t *testing.T) {
	s := startScript(t)
	var streams []*requestStream
	for _, prefix := range listKeys(makePuts(bob, 10, "")) {
		streams = append(streams, s.startStream(&requestStream{name: prefix, interval: 15 * time.Millisecond, listSteps: func(uniqueKey string, _ bool) []loadStep {
			return []loadStep{makeScanStep(&parakvv1.ScanRequest{Span: makePrefixSpan(prefix), ForUpdate: true}), makeCommitStep(makePut(prefix+"/row", uniqueKey))}
		}}))
		s.runFor(1500 * time.Microsecond)
	}
	s.runFor(quietPeriod)
	wide := s.beginTransaction(s.coordinator, alice).reservePrefix(bob).submitCommit(makeAdd(alice, 1))
	s.runFor(500 * time.Millisecond)
	requireEqual(s, "is_done", wide.IsDone(), true)
	wide.requireCommit()
	s.stopStreams(stepTimeout, streams...)
}

func TestScanForUpdatePassesAWiderOneThatIsStalled(t *testing.T) {
	s := startScript(t)
	holder := s.beginTransaction(s.rival, alice).reservePrefix(bob + "/0")
	holder.awaitSuccess()
	wide := s.beginTransaction(s.coordinator, alice).reservePrefix(bob)
	wide.requirePending()
	narrow := s.beginTransaction(s.rival, alice).reservePrefix(bob + "/1").submitCommit(makeAdd(alice, 1))
	narrow.requireCommit()
	requireBelow(s, "latency", narrow.Completed-narrow.Submitted, 600*time.Millisecond)
	holder.submitRollback().awaitSuccess()
	wide.submitCommit().requireCommit()
}

func TestLimitedScanForUpdateOvertakesTheDeletionsOfItsFirstRow(t *testing.T) {
	s := startScript(t)
	rows := makePuts(bob, 100, "")
	s.commitBatch(rows...)
	keys := slices.Sorted(slices.Values(listKeys(rows)))
	isReservation := func(body wire.Message) bool {
		request, isClock := body.(*wire.ReadClock)
		return isClock && request.Reserve
	}
	reservations := s.holdMessages(messages{class: isReservation, from: s.coordinator})
	consumer := s.beginTransaction(s.coordinator, alice)
	scan := consumer.submitScan(&parakvv1.ScanRequest{Span: makePrefixSpan(bob), Limit: 1, ForUpdate: true})
	deletedCount := 0
	for s.runFor(20 * time.Millisecond); !scan.IsDone(); deletedCount++ {
		requireBelow(s, "deleted_count", deletedCount, 5)
		s.commitBatch(makeDelete(keys[deletedCount]))
		reservations.deliverMessages()
		s.runFor(20 * time.Millisecond)
	}
	page := scan.awaitPage()
	requireEqual(s, "rows", formatRows(page.Rows), keys[deletedCount]+"=")
	reservations.releaseMessages()
	next := consumer.submitScan(&parakvv1.ScanRequest{Span: makePrefixSpan(bob), Limit: 1, PageToken: page.NextPageToken})
	requireEqual(s, "next_rows", formatRows(next.awaitPage().Rows), keys[deletedCount+1]+"=")
	consumer.submitCommit(makeDelete(keys[deletedCount])).requireCommit()
}
