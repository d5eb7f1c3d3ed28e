package lease

import (
	"testing"

	"github.com/lemonfield-pay/parakv/spec/modeltest"
)

func TestReadThatAFollowerConfirmsIsFresh(t *testing.T) {
	for name, m := range map[string]readModel{"three voters": {}, "a joint configuration": {isJoint: true}} {
		t.Run(name, func(t *testing.T) { modeltest.RequireNoViolation(t, &m) })
	}
}

func TestEveryRuleOfFreshReadsIsNecessary(t *testing.T) {
	names := [readRuleCount]string{
		askAfterReadBegan: "askAfterReadBegan", requireSameTerm: "requireSameTerm", requireAllMajorities: "requireAllMajorities",
		requireConfirmedVoter: "requireConfirmedVoter", requireVoterRun: "requireVoterRun", requireLeaderRun: "requireLeaderRun",
		dropUnconfirmedBound: "dropUnconfirmedBound",
	}
	for omitted := noReadRule + 1; omitted < readRuleCount; omitted++ {
		t.Run(names[omitted], func(t *testing.T) {
			modeltest.RequireViolation(t, &readModel{isJoint: omitted == requireAllMajorities, omittedRule: omitted}, freshRead)
		})
	}
}
