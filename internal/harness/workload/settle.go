package workload

import (
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/lemonfield-pay/parakv/client"
)

// settleConcurrency lets the outcome queries of many commits share their syncs.
const settleConcurrency = 256

// ambiguousCommit is a transfer that stays pending until its outcome is known.
type ambiguousCommit struct {
	request
	id client.TransactionID
}

// ambiguousQueue is safe for concurrent use.
type ambiguousQueue struct {
	mutex   sync.Mutex
	commits []ambiguousCommit
}

func (q *ambiguousQueue) addCommit(commit ambiguousCommit) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.commits = append(q.commits, commit)
}

func (q *ambiguousQueue) takeCommits() (commits []ambiguousCommit) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	commits, q.commits = q.commits, nil
	return commits
}

// settleAmbiguousCommits replaces each queued ambiguous response with its final outcome.
// While isLoadOver is false, an outage of any length is not an error.
func (r *run) settleAmbiguousCommits(ctx context.Context, isLoadOver func() bool) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(settleConcurrency)
	for _, commit := range r.ambiguous.takeCommits() {
		group.Go(func() error {
			for {
				isLastAttempt := isLoadOver()
				final, err := r.fetchFinalResponse(ctx, commit)
				if err == nil {
					commit.responses[commit.kind] = final
					commit.chunk.endRequest()
					return nil
				}
				if isLastAttempt || !IsTransient(err) || ctx.Err() != nil {
					return fmt.Errorf("transfer=%d: %w", commit.sequence, err)
				}
			}
		})
	}
	return group.Wait()
}

func (r *run) fetchFinalResponse(ctx context.Context, commit ambiguousCommit) (response, error) {
	result, err := settleCommit(ctx, r.clients.getClient(commit.sequence), commit.id)
	if result.Outcome == client.OutcomeCommitted {
		return response{outcome: outcomeCommitted, timestamp: result.CommitTimestamp}, err
	}
	return response{outcome: outcomeFailed}, err
}
