package groupstate

import (
	"fmt"
	"slices"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/int128"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
)

func TestChangeQueryGetsOnePieceOfSumsHoweverManyCountersHaveDeltas(t *testing.T) {
	const accountCount, firstTimestamp = 50, hlc.Timestamp(20)
	state := NewInitial(openState(t).Workspace, []kv.Span{{}})
	var adds []kv.Write
	for index := range accountCount + 1 {
		adds = append(adds, kv.Write{Key: fmt.Appendf(nil, "account/%02d", index), Effect: kv.EffectAdd, Delta: int128.FromInt64(1)})
		state.session.Put(adds[index].Key, kv.Version{Timestamp: 1, Exists: true, Value: []byte("0")})
	}
	// The first transaction stays open, so the sums of the others are not stored.
	applyCommands(state, &command.Lock{LockTimestamp: 10, Prepare: command.Prepare{Transaction: command.Transaction{ID: testID}, Writes: adds}})
	commitAdds := func(index int, writes ...kv.Write) {
		lock := &command.Lock{LockTimestamp: firstTimestamp + hlc.Timestamp(index), Prepare: command.Prepare{Transaction: command.Transaction{ID: testID}, Writes: writes, OneEntry: true}}
		lock.Prepare.Transaction.ID.Nonce += uint64(1 + index)
		applyCommands(state, lock)
	}
	for index := range accountCount {
		commitAdds(index, adds[index], adds[accountCount])
	}
	commitAdds(accountCount, adds...)

	// Each transfer has two sums, and a page ends with a whole transaction.
	transferCount := (state.getPieceSumCount() + 1) / 2
	for _, test := range []struct {
		startIndex, transactionCount, sumCount int
		feeSum                                 string
	}{
		{0, transferCount, 2 * transferCount, fmt.Sprint(transferCount)},
		{10, transferCount, 2 * transferCount, fmt.Sprint(10 + transferCount)},
		{accountCount, 1, accountCount + 1, fmt.Sprint(accountCount + 1)},
	} {
		query := mvcc.ChangeQuery{Spans: []kv.Span{{}}, After: firstTimestamp + hlc.Timestamp(test.startIndex) - 1, Through: hlc.MaxTimestamp}
		state.PrepareChangeQuery(&query)
		hasFeeSum := slices.ContainsFunc(query.Unstored, func(change kv.Change) bool {
			return change.Timestamp == query.Through && string(change.Key) == string(adds[accountCount].Key) && string(change.Value) == test.feeSum
		})
		if int(query.Through-query.After) != test.transactionCount || len(query.Unstored) != test.sumCount || !hasFeeSum {
			t.Errorf("transaction_count=%d sum_count=%d has_fee_sum=%t, expected %+v", query.Through-query.After, len(query.Unstored), hasFeeSum, test)
		}
	}
}
