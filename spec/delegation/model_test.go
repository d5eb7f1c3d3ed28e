package delegation

import (
	"testing"

	"github.com/lemonfield-pay/parakv/spec/modeltest"
)

// Node 3 replaces node 2.
var (
	oldVoters = configuration{voters: 0b0111}
	joint     = configuration{voters: 0b1011, outgoing: 0b0111}
	newVoters = configuration{voters: 0b1011}
)

var (
	twoTerms   = model{initial: oldVoters, final: oldVoters, localNode: 1, lastTerm: 2, lastIndex: 3}
	threeTerms = model{initial: oldVoters, final: oldVoters, localNode: 1, lastTerm: 3, lastIndex: 1}
	promotion  = model{initial: oldVoters, final: joint, localNode: 3, lastTerm: 2, lastIndex: 2}
)

func TestPropertyHolds(t *testing.T) {
	for name, m := range map[string]model{
		"three entries":                       twoTerms,
		"three terms":                         {initial: oldVoters, final: oldVoters, localNode: 1, lastTerm: 3, lastIndex: 2},
		"three terms, first leader is local":  {initial: oldVoters, final: oldVoters, localNode: 0, lastTerm: 3, lastIndex: 2},
		"incoming voter is local on entering": promotion,
		"staying voter is local on entering":  {initial: oldVoters, final: joint, localNode: 1, lastTerm: 2, lastIndex: 2},
		"outgoing voter is local on entering": {initial: oldVoters, final: joint, localNode: 2, lastTerm: 2, lastIndex: 2},
		"incoming voter is local on leaving":  {initial: joint, final: newVoters, localNode: 3, lastTerm: 2, lastIndex: 2},
		"staying voter is local on leaving":   {initial: joint, final: newVoters, localNode: 1, lastTerm: 2, lastIndex: 2},
		"outgoing voter is local on leaving":  {initial: joint, final: newVoters, localNode: 2, lastTerm: 2, lastIndex: 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			modeltest.RequireNoViolation(t, &m)
		})
	}
}

func TestEveryRuleIsNecessary(t *testing.T) {
	tests := [ruleCount]struct {
		name  string
		model model
	}{
		awaitLeaderSync:          {"awaitLeaderSync", twoTerms},
		directAckOnlyToVoter:     {"delegateOnlyToVoter", promotion},
		requireMajorityOfTwo:     {"requireMajorityOfTwo", promotion},
		awaitFollowerSync:        {"awaitFollowerSync", twoTerms},
		matchDirectAckTerm:       {"matchDelegationTerm", twoTerms},
		discardDirectAckWithTerm: {"discardDelegationWithTerm", twoTerms},
		resetSyncedIndexWithTerm: {"resetSyncedIndexWithTerm", threeTerms},
		ignoreSyncOfEarlierTerm:  {"ignoreSyncOfEarlierTerm", threeTerms},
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
