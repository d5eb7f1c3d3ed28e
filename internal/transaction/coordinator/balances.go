package coordinator

import (
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/int128"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/base/tracing"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/transaction/locktable"
)

// Adds on one key run concurrently, so the balance that one leaves is defined only once its commit timestamp is. An add
// with with_result therefore gets it from an ordinary read at that timestamp, which takes no lock. That read needs the
// outcomes of all earlier locks on the key. Two messages keep it from asking for them, which would take a second round trip:
//
//  1. wire.WatchAdds leaves with the commit. The leaseholder then asks for the outcomes of the other pending adds.
//  2. The read itself reports this transaction's commit.
//
// The transaction has committed by then, so a read that fails only leaves the balances unknown.

// balanceState is empty unless an operation has with_result.
type balanceState struct {
	balanceRequests []balanceRequest
	// balances has one item per request once the transaction has committed.
	balances []*parakvv1.ReturnedBalance
	// balanceReader is set while the read is in progress, and isAddOrderProven if the response waits only for it.
	balanceReader    *reader
	isAddOrderProven bool
}

type balanceRequest struct{ operationIndex, keyIndex int }

// needsBalanceRead reports whether the key's value after the commit depends on a state that the transaction does not know.
func (e *keyEntry) needsBalanceRead() bool {
	return e.write.Effect == kv.EffectAdd && (!e.wasRead() || e.isValueEvicted)
}

// watchAdds sends one message per key, so it leaves out a large transaction, for which a round trip matters little.
func (t *transaction) watchAdds() {
	if len(t.balanceRequests) > bufferedKeyCount {
		return
	}
	for _, request := range t.balanceRequests {
		if entry := &t.keys[request.keyIndex]; entry.needsBalanceRead() {
			t.router.Notify(t.context.Directory.FindGroup(entry.write.Key), &wire.WatchAdds{Key: entry.write.Key})
		}
	}
}

// startBalanceRead follows the commit. It sets balanceReader unless it needs no read, or has no time for one.
func (t *transaction) startBalanceRead() {
	request := wire.Read{Timestamp: t.machine.GetTimestamp(), CommittedID: new(t.meta.ID)}
	var awaited []*parakvv1.ReturnedBalance
	for _, requested := range t.balanceRequests {
		entry, balance := &t.keys[requested.keyIndex], &parakvv1.ReturnedBalance{OperationIndex: uint32(requested.operationIndex)}
		t.balances = append(t.balances, balance)
		if entry.needsBalanceRead() {
			request.Keys, awaited = append(request.Keys, entry.write.Key), append(awaited, balance)
		} else {
			balance.Value = formatBalance(entry.write.Apply(entry.version))
		}
	}
	if len(awaited) == 0 {
		return
	}
	deadline := t.getBalanceDeadline()
	if deadline <= t.context.Now {
		t.context.Metrics.Count(metrics.BalanceUnknown)
		return
	}
	r := t.newStandaloneReader(deadline, t.steps[0].caller)
	r.onFailure = func(*parakvv1.Error) {
		t.context.Metrics.Count(metrics.BalanceUnknown)
		t.finishBalanceRead()
	}
	t.balanceReader = r
	t.context.Metrics.Count(metrics.BalanceRead)
	t.context.Clock.Observe(request.Timestamp)
	r.readKeys(request, func(result keyReadResult) {
		for index, version := range result.versions {
			awaited[index].Value = formatBalance(version)
		}
		t.finishBalanceRead()
	})
}

// getBalanceDeadline limits the wait behind an undecidable add, and leaves time to respond before the commit's deadline.
func (t *transaction) getBalanceDeadline() time.Duration {
	const normalWaitRoundCount = 8
	maxWait := max(locktable.StalledLockAge, normalWaitRoundCount*t.context.Liveness.GetRoundTime())
	return min(t.context.Now+maxWait, t.steps[0].abortAt, t.commitDeadline-t.getMinCommitTimeout())
}

// formatBalance returns "" unless version is an integer.
func formatBalance(version kv.Version) string {
	if _, isInteger := int128.ParseText(version.Value); !isInteger {
		return ""
	}
	return string(version.Value)
}

func (t *transaction) finishBalanceRead() {
	t.cancelBalanceRead()
	if t.isAddOrderProven {
		t.releaseResponse()
	} else {
		t.beginStage(tracing.ClockWait)
	}
}

func (t *transaction) cancelBalanceRead() {
	if r := t.balanceReader; r != nil {
		r.calls.Cancel(t.router)
		r.endRead()
		t.balanceReader = nil
	}
}
