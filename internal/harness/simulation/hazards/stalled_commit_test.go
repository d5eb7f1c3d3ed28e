package hazards

import (
	"fmt"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

func TestReadPassesAStreamOfStalledCommits(t *testing.T) {
	for name, submitRead := range map[string]func(*script) call{
		"get":       func(s *script) call { return s.submitGet(alice) },
		"scan":      func(s *script) call { return s.submitScan(&parakvv1.ScanRequest{Span: makePrefixSpan(audit)}) },
		"full scan": func(s *script) call { return s.submitScan(&parakvv1.ScanRequest{}) },
	} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t)
			open := s.beginTransaction(s.coordinator, bob).submitWrites(makePut(bob, "5"))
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
