package delegation

import (
	"testing"

	"github.com/lemonfield-pay/parakv/spec/modeltest"
)

const (
	twoVoters   nodeSet = 0b0011
	threeVoters nodeSet = 0b0111
	fourVoters  nodeSet = 0b1111
)

var (
	twoTerms   = model{initialVoters: threeVoters, finalVoters: threeVoters, localNode: 1, lastTerm: 2, lastIndex: 3}
	threeTerms = model{initialVoters: threeVoters, finalVoters: threeVoters, localNode: 1, lastTerm: 3, lastIndex: 1}
	promotion  = model{initialVoters: threeVoters, finalVoters: fourVoters, localNode: 3, lastTerm: 2, lastIndex: 2}
)

func TestPropertyHolds(t *testing.T) {
	for name, m := range map[string]model{
		"three entries":                      twoTerms,
		"three terms":                        {initialVoters: threeVoters, finalVoters: threeVoters, localNode: 1, lastTerm: 3, lastIndex: 2},
		"three terms, first leader is local": {initialVoters: threeVoters, finalVoters: threeVoters, localNode: 0, lastTerm: 3, lastIndex: 2},
		"third voter is local":               {initialVoters: twoVoters, finalVoters: threeVoters, localNode: 2, lastTerm: 2, lastIndex: 2},
		"third voter is remote":              {initialVoters: twoVoters, finalVoters: threeVoters, localNode: 1, lastTerm: 2, lastIndex: 2},
		"removed third voter is local":       {initialVoters: threeVoters, finalVoters: twoVoters, localNode: 2, lastTerm: 2, lastIndex: 2},
		"removed third voter is remote":      {initialVoters: threeVoters, finalVoters: twoVoters, localNode: 1, lastTerm: 2, lastIndex: 2},
		"fourth voter is local":              promotion,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			modeltest.RequireNoViolation(t, &m)
		})
	}
}

func TestPropertyHoldsWithLargeBounds(t *testing.T) {
	modeltest.SkipUnlessLarge(t)
	for name, m := range map[string]model{
		"fourth voter is remote":         {initialVoters: threeVoters, finalVoters: fourVoters, localNode: 1, lastTerm: 2, lastIndex: 2},
		"removed fourth voter is local":  {initialVoters: fourVoters, finalVoters: threeVoters, localNode: 3, lastTerm: 2, lastIndex: 2},
		"removed fourth voter is remote": {initialVoters: fourVoters, finalVoters: threeVoters, localNode: 1, lastTerm: 2, lastIndex: 2},
		"three terms with a third voter": {initialVoters: twoVoters, finalVoters: threeVoters, localNode: 2, lastTerm: 3, lastIndex: 2},
	} {
		t.Run(name, func(t *testing.T) { modeltest.RequireNoViolation(t, &m) })
	}
}

func TestEveryRuleIsNecessary(t *testing.T) {
	tests := [ruleCount]struct {
		name  string
		model model
	}{
		awaitLeaderSync:           {"awaitLeaderSync", twoTerms},
		delegateOnlyToVoter:       {"delegateOnlyToVoter", promotion},
		requireMajorityOfTwo:      {"requireMajorityOfTwo", promotion},
		awaitFollowerSync:         {"awaitFollowerSync", twoTerms},
		matchDelegationTerm:       {"matchDelegationTerm", twoTerms},
		discardDelegationWithTerm: {"discardDelegationWithTerm", twoTerms},
		resetSyncedIndexWithTerm:  {"resetSyncedIndexWithTerm", threeTerms},
		ignoreSyncOfEarlierTerm:   {"ignoreSyncOfEarlierTerm", threeTerms},
	}
	for omitted := noRule + 1; omitted < ruleCount; omitted++ {
		test := tests[omitted]
		test.model.omittedRule = omitted
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			modeltest.RequireViolation(t, &test.model, acknowledgedEntrySurvives)
		})
	}
}
