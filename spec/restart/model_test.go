package restart

import (
	"testing"

	"github.com/lemonfield-pay/parakv/spec/modeltest"
	"github.com/lemonfield-pay/parakv/spec/search"
)

func TestPropertiesHold(t *testing.T) {
	modeltest.RequireNoViolation(t, &model{commitCount: 1})
}

func TestEveryRuleIsNecessary(t *testing.T) {
	tests := [ruleCount]struct {
		name     string
		violated search.Property
	}{
		dropSilentContact:        {"dropSilentContact", commitIsKept},
		dropContactsOfSuspectLog: {"dropContactsOfSuspectLog", commitIsKept},
		addContactOnlyIfCurrent:  {"addContactOnlyIfCurrent", commitIsKept},
		queryLastContact:         {"queryLastContact", commitIsKept},
		acceptProofOfContinuity:  {"acceptProofOfContinuity", intactCounts},
		checkLastBatch:           {"checkLastBatch", commitIsKept},
		checkRunNumber:           {"checkRunNumber", commitIsKept},
		keepUnconfirmedMark:      {"keepUnconfirmedMark", commitIsKept},
		vouchOnlyIfCurrent:       {"vouchOnlyIfCurrent", commitIsKept},
		queryAllVoters:           {"queryAllVoters", commitIsKept},
		reachLongestLog:          {"reachLongestLog", commitIsKept},
		skipAbandonedVoter:       {"skipAbandonedVoter", search.Progress},
	}
	for omitted := noRule + 1; omitted < ruleCount; omitted++ {
		t.Run(tests[omitted].name, func(t *testing.T) {
			modeltest.RequireViolation(t, &model{commitCount: 1, omittedRule: omitted}, tests[omitted].violated)
		})
	}
}
