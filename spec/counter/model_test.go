package counter

import (
	"math"
	"testing"

	"github.com/lemonfield-pay/parakv/spec/modeltest"
	"github.com/lemonfield-pay/parakv/spec/search"
)

// noMinimum is below every value, and leaves room to add a delta.
const noMinimum = math.MinInt8 / 2

// ledger has a credit, two debits that must not overdraw, and an unbounded debit.
var ledger = model{
	initialValue: 2, addCount: 3, lastTimestamp: 6, hasDeclines: true,
	operations: []operation{{delta: 2, minimum: noMinimum}, {delta: -1, minimum: 1}, {delta: -2, minimum: 2}, {delta: -1, minimum: noMinimum}},
}

func TestPropertiesHold(t *testing.T) {
	t.Parallel()
	modeltest.RequireNoViolation(t, &ledger)
}

func TestPropertiesHoldWithLargeBounds(t *testing.T) {
	modeltest.SkipUnlessLarge(t)
	large := ledger
	large.addCount, large.lastTimestamp, large.hasDeclines = maxAddCount, maxTimestamp, false
	modeltest.RequireNoViolation(t, &large)
}

func TestEveryRuleIsNecessary(t *testing.T) {
	tests := [ruleCount]struct {
		name     string
		expected search.Property
	}{
		countPendingDebits:              {"countPendingDebits", boundsHold},
		ignorePendingCredits:            {"ignorePendingCredits", boundsHold},
		respectPendingBounds:            {"respectPendingBounds", boundsHold},
		observeCommitTimestamp:          {"observeCommitTimestamp", boundsHold},
		blockReadOnPendingAdd:           {"blockReadOnPendingAdd", exactSnapshot},
		observeKnownCommit:              {"observeKnownCommit", boundsHold},
		declineBelowUndecidedAdds:       {"declineBelowUndecidedAdds", exactDecline},
		declineAboveEarlierCommits:      {"declineAboveEarlierCommits", exactDecline},
		storeBelowPendingLockTimestamps: {"storeBelowPendingStamps", exactSnapshot},
	}
	for omitted := noRule + 1; omitted < ruleCount; omitted++ {
		test, m := tests[omitted], ledger
		m.omittedRule = omitted
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			modeltest.RequireViolation(t, &m, test.expected)
		})
	}
}
