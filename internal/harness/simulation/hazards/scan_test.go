package hazards

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

var (
	clockReads  = matchKinds(wire.KindReadClock)
	validations = matchKinds(wire.KindValidate)
	fromBob     = &parakvv1.Span{Start: []byte(bob)}
)

func TestScanWithAFinalLimitAsksOnlyTheGroupsThatItReaches(t *testing.T) {
	s := startScript(t)
	s.holdMessages(messages{class: matchKinds(wire.KindReadClock, wire.KindScan), key: carol})
	page := s.submitScan(&parakvv1.ScanRequest{Span: fromBob, Limit: 1, IsLimitFinal: true}).awaitPage()
	requireEqual(s, "rows", formatRows(page.Rows), "bob=100")
	requireEqual(s, "token_bytes", len(page.NextPageToken), 0)
}

func TestScanWithoutClocksSeesACommitAboveItsCoordinatorsClock(t *testing.T) {
	for name, test := range map[string]struct {
		write    *parakvv1.Operation
		expected string
	}{"add": {makeAdd(bob, 10), "bob=110"}, "deletion": {makeDelete(bob), "carol=next"}} {
		for _, isResolved := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/is_resolved=%t", name, isResolved), func(t *testing.T) {
				s := startScript(t)
				s.commitBatch(makePut(carol, "next"))
				s.waitUntilConverged()
				fastHost, _, _ := s.getInitialMembers(alice)
				// The observer learns of the fast clock only from the responses to its scan.
				s.blockLinks(append(slices.Clone(s.cluster.Hosts[:3]), s.coordinator, s.rival), []*simulation.Host{s.observer})
				toObserver := s.holdMessages(messages{class: func(wire.Message) bool { return true }, to: s.observer})
				s.injectFrame(s.rival, fastHost, fastHost.GetNode().ReadClusterTime().Add(200*time.Millisecond))
				resolution := s.holdMessages(messages{class: resolutions, key: bob})
				commitTimestamp := s.submitBatch(s.coordinator, makeAdd(alice, -10), test.write).requireCommit()
				if isResolved {
					resolution.releaseMessages()
					s.awaitLockCount(bob, 0)
				}
				requireBelow(s, "observer_clock", s.observer.GetNode().ReadClusterTime(), commitTimestamp)
				scan := s.submitScan(&parakvv1.ScanRequest{Span: fromBob, Limit: 1, IsLimitFinal: true})
				s.runFor(10 * time.Millisecond)
				toObserver.releaseMessages()
				resolution.releaseMessages()
				requireEqual(s, "rows", formatRows(scan.awaitPage().Rows), test.expected)
			})
		}
	}
}

func TestScansOfUnchangedKeysValidateNoEarlierRead(t *testing.T) {
	s := startScript(t)
	requests := s.recordMessages(messages{class: func(body wire.Message) bool { return clockReads(body) || validations(body) }})
	reader := s.beginTransaction(s.coordinator, alice)
	for range 20 {
		requireEqual(s, "rows", formatRows(reader.submitScan(&parakvv1.ScanRequest{Span: fromBob, Limit: 1}).awaitPage().Rows), "bob=100")
	}
	requireEqual(s, "request_count", requests.countMessages(), 0)

	s.commitBatch(makePut(alice, "new"))
	requireEqual(s, "rows", formatRows(reader.submitScan(&parakvv1.ScanRequest{Limit: 1}).awaitPage().Rows), "alice=new")
	requireEqual(s, "request_count", requests.countMessages(), 1)
	reader.submitRollback().awaitSuccess()
}

func TestScanOverDeletedKeysPausesForOtherRequests(t *testing.T) {
	const keyCount, pieceKeyCount = 1000, 10
	s := startScriptWith(t, simulation.Config{PieceKeyCount: pieceKeyCount})
	puts, deletions := makePuts(carol, keyCount, "job"), operations{}
	for _, put := range puts {
		deletions = append(deletions, makeDelete(string(put.Key)))
	}
	s.commitBatch(puts...)
	s.commitBatch(append(deletions, makePut(carol+"/z", "job"))...)
	s.waitUntilConverged()
	requireEqual(s, "rows", formatRows(s.submitScan(&parakvv1.ScanRequest{Span: makePrefixSpan(carol), Limit: 1}).awaitPage().Rows), "carol/z=job")
	s.requireEventCount("request_paused", keyCount/pieceKeyCount)
}

func TestWriteBehindAPausedValidationWaitsForItsTransaction(t *testing.T) {
	s := startScriptWith(t, simulation.Config{PieceKeyCount: 1})
	puts := makePuts(carol, 5000, "old")
	s.commitBatch(puts...)
	s.waitUntilConverged()
	reader := s.beginTransaction(s.coordinator, alice)
	reader.submitScan(&parakvv1.ScanRequest{Span: makePrefixSpan(carol)}).awaitPage()
	pausedCount := s.countEvents("request_paused")
	reader.submitCommit(makePut(alice, "sum"))
	s.waitUntil("the validation has passed the first key", func() bool { return s.countEvents("request_paused") > pausedCount+1 })
	writer := s.submitBatch(s.rival, makePut(carol+"/", "phantom"))
	s.awaitEvent("lock_wait")
	requireBelow(s, "paused_count", s.countEvents("request_paused"), pausedCount+5000)
	requireBelow(s, "reader_timestamp", reader.requireCommit(), writer.requireCommit())
}

func TestSnapshotReadInPiecesHasOneSnapshotWhileCommitsPassIt(t *testing.T) {
	const keyCount = 200
	s := startScriptWith(t, simulation.Config{PieceKeyCount: 1})
	puts, keys := makePuts(carol, keyCount, "0"), []string{}
	for _, put := range puts {
		keys = append(keys, string(put.Key))
	}
	s.commitBatch(puts...)
	s.waitUntilConverged()
	s.holdMessages(messages{class: resolutions})
	timestamp := s.submitBatch(s.coordinator, makeAdd(alice, -7), makeAdd(keys[keyCount-1], 7)).requireCommit()
	read := s.submitGetAt(timestamp, keys...)
	s.awaitEvent("request_paused")
	s.submitBatch(s.rival, makeAdd(keys[0], 1), makeAdd(keys[keyCount-1], 1)).requireCommit()
	read.requireRows(strings.Join(keys, "=0 ") + "=7")
	s.requireEventCount("request_paused", keyCount-1)
}
