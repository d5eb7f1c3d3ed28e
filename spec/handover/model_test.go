package handover

import (
	"testing"

	"github.com/lemonfield-pay/parakv/spec/modeltest"
	"github.com/lemonfield-pay/parakv/spec/search"
)

func TestPropertiesHold(t *testing.T) {
	t.Parallel()
	modeltest.RequireNoViolation(t, &model{})
}

func TestEveryRuleIsNecessary(t *testing.T) {
	tests := [ruleCount]struct {
		name     string
		violated search.Property
	}{
		stopServingAtProposal:   {"stopServingAtProposal", oneOwner},
		awaitEveryConfirmation:  {"awaitEveryConfirmation", adopterHasTheRows},
		cancelThroughTarget:     {"cancelThroughTarget", oneOwner},
		cancelAfterTimeout:      {"cancelAfterTimeout", search.Progress},
		cancelInheritedFreeze:   {"cancelInheritedFreeze", search.Progress},
		decideOnce:              {"decideOnce", oneOwner},
		confineToConfirmedNodes: {"confineToConfirmedNodes", adopterHasTheRows},
		syncBeforeConfirming:    {"syncBeforeConfirming", adopterHasTheRows},
		replayFreezeFirst:       {"replayFreezeFirst", adopterHasTheRows},
	}
	for omitted := noRule + 1; omitted < ruleCount; omitted++ {
		t.Run(tests[omitted].name, func(t *testing.T) {
			t.Parallel()
			modeltest.RequireViolation(t, &model{omittedRule: omitted}, tests[omitted].violated)
		})
	}
}
