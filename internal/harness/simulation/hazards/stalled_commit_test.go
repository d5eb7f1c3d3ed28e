package hazards

import (
	"fmt"
	"strings"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
)

func TestReadPassesAStreamOfStalledCommits(t *testing.T) {
	for name, submitRead := range map[string]func(*script) call{
		"get":       func(s *script) call { return s.submitGet(alice) },
		"scan":      func(s *script) call { return s.submitScan(&parakvv1.ScanRequest{Span: makePrefixSpan(audit)}) },
		"full scan": func(s *script) call { return s.submitScan(&parakvv1.ScanRequest{}) },
	} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t)
			open := s.beginLongTransaction(s.coordinator, bob).submitWrites(makePut(bob, "5"))
			s.awaitLockCount(bob, 1)
			var reads []call
			for index := range 1000 {
				s.submitBatch(s.rival, makeAdd(alice, 1), makePut(fmt.Sprintf("%s/%d", audit, index), "row"), makeAdd(bob, 1))
				if s.runFor(2 * time.Millisecond); index >= 300 && index%10 == 0 {
					reads = append(reads, submitRead(s))
				}
			}
			for _, read := range reads {
				read.awaitSuccess()
				requireBelow(s, "latency", read.Completed-read.Submitted, time.Second)
			}
			open.submitRollback().awaitSuccess()
		})
	}
}

func TestScanOfManyRangesWaitsForStalledCommitsOnlyOnce(t *testing.T) {
	const rangeCount, transferCount = 4000, 200
	s := startScript(t)
	splitKeys := make([][]byte, rangeCount)
	for index := range splitKeys {
		splitKeys[index] = fmt.Appendf(nil, "%s/%04d", audit, index)
	}
	s.editDirectory(func(next *directory.Directory) error {
		_, err := next.SplitRanges(splitKeys...)
		return err
	})
	s.awaitDirectory(s.cluster.Hosts...)
	open := s.beginTransaction(s.coordinator, bob).submitWrites(makePut(bob, "5"))
	s.awaitLockCount(bob, 1)
	for index := range transferCount {
		s.submitBatch(s.rival, makePut(string(splitKeys[index*rangeCount/transferCount]), "row"), makeAdd(bob, 1))
	}
	s.awaitLockCount(audit, transferCount)
	scan := s.submitScan(&parakvv1.ScanRequest{})
	requireEqual(s, "rows", formatRows(scan.awaitPage().Rows), "alice=100 bob=100")
	requireBelow(s, "latency", scan.Completed-scan.Submitted, time.Second)
	open.submitRollback().awaitSuccess()
}

func TestBlockedScansAbortOnlyTheStalledCommitsInTheirSpans(t *testing.T) {
	t.Run("short bounds", func(t *testing.T) { runScansBesideStalledCommits(t, "audit/") })
	t.Run("long bounds", func(t *testing.T) { runScansBesideStalledCommits(t, "audit/"+strings.Repeat("x", 1000)) })
}

func runScansBesideStalledCommits(t *testing.T, keyPrefix string) {
	s := startScript(t)
	open := s.beginTransaction(s.coordinator, bob).submitWrites(makePut(bob, "5"))
	s.awaitLockCount(bob, 1)
	submitStalledCommit := func(key string) *transaction { return s.submitBatch(s.rival, makePut(key, "row"), makeAdd(bob, 1)) }
	first, outside, last := submitStalledCommit(keyPrefix+"1/row"), submitStalledCommit(keyPrefix+"2/row"), submitStalledCommit(keyPrefix+"3/row")
	s.awaitLockCount(audit, 3)
	timestamp := uint64(s.commitBatch(makeAdd(alice, 1)))
	var scans []call
	for _, prefix := range []string{keyPrefix + "1", keyPrefix + "3"} {
		scans = append(scans, s.submitScan(&parakvv1.ScanRequest{Span: makePrefixSpan(prefix), ReadTimestamp: timestamp}))
	}
	for _, scan := range scans {
		scan.awaitSuccess()
		requireBelow(s, "latency", scan.Completed-scan.Submitted, time.Second)
	}
	first.requireError(parakvv1.ErrorReason_ERROR_REASON_CONFLICT)
	last.requireError(parakvv1.ErrorReason_ERROR_REASON_CONFLICT)
	open.submitRollback().awaitSuccess()
	outside.requireCommit()
}
