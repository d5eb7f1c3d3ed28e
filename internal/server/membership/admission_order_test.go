package membership

import (
	"context"
	"slices"
	"testing"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

func (p *testProcess) Join(context.Context, *parakvv1.JoinRequest) (*parakvv1.JoinResponse, error) {
	if onJoin := p.onJoin.Load(); onJoin != nil {
		(*onJoin)()
	}
	return nil, errCrash
}

func TestJoinAsksEveryNodeBeforeItRepeatsOne(t *testing.T) {
	const roundCount = 5
	processes := startProcesses(t, 4)
	joiner, members := processes[0], processes[1:]
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	askedIndexes := make(chan int, roundCount*len(members))
	joiner.config.JoinAddresses = nil
	for index, p := range members {
		joiner.config.JoinAddresses = append(joiner.config.JoinAddresses, p.config.Address)
		p.onJoin.Store(new(func() {
			select {
			case askedIndexes <- index:
			default:
				cancel()
			}
		}))
	}
	joiner.restart()
	if _, err := joiner.member.Load().WaitForAdmission(ctx); ctx.Err() == nil {
		t.Fatalf("error=%v before the cancellation, expected further attempts", err)
	}
	for range roundCount {
		indexes := []int{<-askedIndexes, <-askedIndexes, <-askedIndexes}
		if slices.Sort(indexes); !slices.Equal(indexes, []int{0, 1, 2}) {
			t.Fatalf("three consecutive joins went to indexes=%v, expected each node once", indexes)
		}
	}
}
