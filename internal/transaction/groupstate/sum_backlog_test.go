package groupstate

import (
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/int128"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
)

// A replica that applied the entry before an upgrade has stored all its sums, so one that replays it must too.
func TestEntryOfAnEarlierReleaseLeavesNoSumBacklog(t *testing.T) {
	const addCount = 100
	for version, expected := range map[byte]bool{2: false, 3: true} {
		state := openStateWithPendingAdd(t)
		for index := range uint64(addCount) {
			add := *addWithoutBase
			add.LockTimestamp, add.Prepare.Transaction.ID.Nonce, add.Prepare.OneEntry = hlc.Timestamp(20+index), 2+index, true
			applyCommands(state, &add)
		}
		var builder command.EntryBuilder
		builder.AddCommand(&command.Resolve{ID: testID, Decision: command.MakeAbort()})
		encoded := builder.Finish(0)
		encoded[0] = version
		testcheck.RequireNoError(t, state.Apply(encoded))
		storedSum, _ := state.session.Get(testKey, hlc.MaxTimestamp).ReadInteger()
		if lacksSums := storedSum != int128.FromInt64(100+5*addCount); lacksSums != expected || state.HasSumBacklog() != expected {
			t.Errorf("version=%d: stored_sum=%v has_backlog=%t, expected has_backlog=%t", version, storedSum, state.HasSumBacklog(), expected)
		}
	}
}
