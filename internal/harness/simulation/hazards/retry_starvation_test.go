package hazards

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

// Each attempt reserves alice and fails at bob's group. Like the Go client, it then retries with its first priority.
func TestRetriesOnACutOffCoordinatorStarveNoWriter(t *testing.T) {
	const backoff = 100 * time.Millisecond
	checkWithClients := func(t *testing.T, clientCount int) error {
		s := startScript(t)
		first, second, third := s.getInitialMembers(bob)
		s.partitionHost(s.coordinator, first, second, third)
		attempts, priorities := make([]call, clientCount), make([]uint64, clientCount)
		runClients := func(duration time.Duration) {
			for range duration / time.Millisecond {
				for index, attempt := range attempts {
					if attempt.Call != nil {
						if !attempt.IsDone() || s.cluster.Now() < attempt.Completed+backoff {
							continue
						}
						priorities[index] = cmp.Or(attempt.Response.GetError().GetPriority(), priorities[index])
					}
					retry := s.beginTransaction(s.coordinator, alice)
					retry.begin.Options = &parakvv1.TransactionOptions{Priority: priorities[index]}
					makeGetStep(true, alice)(retry)
					attempts[index] = retry.submitGet(bob)
				}
				s.runFor(time.Millisecond)
			}
		}
		runClients(2 * time.Second)
		put := s.submitBatch(s.rival, makePut(alice, "100"))
		if runClients(3 * time.Second); put.Response.GetCommitBatch() == nil {
			return fmt.Errorf("the put has response=%v after 3s, expected a commit", put.Response)
		}
		return nil
	}
	for _, clientCount := range []int{4, 60} {
		t.Run(fmt.Sprintf("%d clients", clientCount), func(t *testing.T) { testcheck.RequireNoError(t, checkWithClients(t, clientCount)) })
	}
}
