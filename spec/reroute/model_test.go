package reroute

import (
	"testing"

	"github.com/lemonfield-pay/parakv/spec/modeltest"
	"github.com/lemonfield-pay/parakv/spec/search"
)

func TestPropertiesHold(t *testing.T) {
	for name, isOneEntry := range map[string]bool{"parallel": false, "one entry": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			modeltest.RequireNoViolation(t, &model{handoverCount: maxHandoverCount, isOneEntry: isOneEntry})
		})
	}
}

func TestEveryRuleIsNecessary(t *testing.T) {
	tests := [ruleCount]struct {
		name     string
		violated search.Property
	}{
		sendLocatorLast:        {"sendLocatorLast", commitIsWhole},
		matchReplayByLocator:   {"matchReplayByLocator", commitIsWhole},
		checkMarkerBeforeMoved: {"checkMarkerBeforeMoved", appliedAtMostOnce},
		rejectAfterReturn:      {"refuseAfterReturn", appliedAtMostOnce},
		checkResolveGeneration: {"checkResolveGeneration", recordOutlivesLocks},
		copyFences:             {"copyFences", appliedAtMostOnce},
	}
	for omitted := noRule + 1; omitted < ruleCount; omitted++ {
		t.Run(tests[omitted].name, func(t *testing.T) {
			t.Parallel()
			modeltest.RequireViolation(t, &model{handoverCount: 3, isOneEntry: omitted == checkMarkerBeforeMoved, omittedRule: omitted}, tests[omitted].violated)
		})
	}
}
