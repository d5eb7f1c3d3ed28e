package groupstate

import (
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
	"github.com/lemonfield-pay/parakv/internal/storage/command/commandtest"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
)

func TestAddThatIsOnlyADeltaInMemoryCountsAsARewrite(t *testing.T) {
	const commitTimestamp = 30
	state, later := openStateWithPendingAdd(t), *addWithoutBase
	later.Prepare.Transaction.ID.Nonce++
	later.LockTimestamp = commitTimestamp
	applyCommands(state, &later, &command.Resolve{ID: later.Prepare.Transaction.ID, Decision: commandtest.MakeDecision(commitTimestamp)})

	spans := []kv.Span{{}}
	page, err := state.NewOldRowReader().ReadPage(&mvcc.OldRowQuery{Spans: spans, Before: commitTimestamp})
	testcheck.RequireNoError(t, err)
	if storedCount := len(page.Rows); storedCount != 1 || !state.DropRewrittenRows(page) || len(page.Rows) != 0 {
		t.Errorf("row_count=%d in the store and %d after the check, expected 1 and 0", storedCount, len(page.Rows))
	}
	for before, expected := range map[hlc.Timestamp]string{commitTimestamp: "", commitTimestamp + 1: string(testKey)} {
		if key := state.FindUnstoredOldKey(spans, before); string(key) != expected {
			t.Errorf("before=%d has unstored_key=%q, expected %q", before, key, expected)
		}
	}
}
