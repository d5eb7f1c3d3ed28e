package lease

import (
	"testing"

	"github.com/lemonfield-pay/parakv/spec/modeltest"
	"github.com/lemonfield-pay/parakv/spec/search"
)

var (
	oneElection     = model{lastTerm: 2, maxCampaignCount: 1, maxRestartCount: 1, hasTransfer: true, hasRead: true}
	twoElections    = model{lastTerm: 3, maxCampaignCount: 2, hasRead: true}
	readWithRestart = model{lastTerm: 3, maxCampaignCount: 2, maxRestartCount: 1, hasRead: true}
	earlyWithdrawal = model{lastTerm: 2, maxCampaignCount: 1, maxRestartCount: 1, hasRead: true, hasEarlyWithdrawal: true}
)

func TestPropertiesHold(t *testing.T) {
	for name, m := range map[string]model{
		"two terms with every fault":       oneElection,
		"three terms with a read":          twoElections,
		"two terms with early withdrawals": earlyWithdrawal,
		"three terms without a read":       {lastTerm: 3, maxCampaignCount: 3, maxRestartCount: 1, hasTransfer: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			modeltest.RequireNoViolation(t, &m)
		})
	}
}

func TestPropertiesHoldWithLargeBounds(t *testing.T) {
	modeltest.SkipUnlessLarge(t)
	for name, m := range map[string]model{
		"three terms with a read and a restart":           readWithRestart,
		"three terms with a read and a transfer":          {lastTerm: 3, maxCampaignCount: 2, hasTransfer: true, hasRead: true},
		"two terms with early withdrawals and a transfer": {lastTerm: 2, maxCampaignCount: 1, maxRestartCount: 1, hasTransfer: true, hasRead: true, hasEarlyWithdrawal: true},
		"three terms with early withdrawals":              {lastTerm: 3, maxCampaignCount: 2, hasRead: true, hasEarlyWithdrawal: true},
		"four terms":                                      {lastTerm: 4, maxCampaignCount: 3, maxRestartCount: 1, hasTransfer: true},
	} {
		t.Run(name, func(t *testing.T) { modeltest.RequireNoViolation(t, &m) })
	}
}

func TestEveryRuleIsNecessary(t *testing.T) {
	tests := [ruleCount]struct {
		name     string
		model    model
		expected search.Property
	}{
		rejectVoteWhileSupporting:     {"refuseVoteWhileSupporting", oneElection, exclusiveLease},
		rejectCampaignWhileSupporting: {"refuseCampaignWhileSupporting", oneElection, exclusiveLease},
		expireLeaseBeforePromise:      {"expireLeaseBeforePromise", oneElection, exclusiveLease},
		acknowledgeTermInEpoch:        {"acknowledgeTermInEpoch", oneElection, exclusiveLease},
		waitAfterRestart:              {"waitAfterRestart", oneElection, exclusiveLease},
		endLeaseAtTransfer:            {"endLeaseAtTransfer", oneElection, exclusiveLease},
		abandonTransferWithTerm:       {"abandonTransferWithTerm", oneElection, exclusiveLease},
		releaseOnlyForLaterTerm:       {"releaseOnlyForLaterTerm", twoElections, exclusiveLease},
		confirmTermForFreshRead:       {"confirmTermForFreshRead", earlyWithdrawal, freshReadIsCurrent},
		readBelowGrantedCeiling:       {"readBelowGrantedCeiling", oneElection, lockTimestampAboveRead},
		readBelowOwnCeiling:           {"readBelowOwnCeiling", oneElection, lockTimestampAboveRead},
		grantDurableCeiling:           {"grantDurableCeiling", oneElection, lockTimestampAboveRead},
		observeCeilingAtWithdrawal:    {"observeCeilingAtWithdrawal", oneElection, lockTimestampAboveRead},
		observeCeilingAtRestart:       {"observeCeilingAtRestart", oneElection, lockTimestampAboveRead},
		observeClockOfVote:            {"observeClockOfVote", oneElection, lockTimestampAboveRead},
		observeClockOfVoteRequest:     {"observeClockOfVoteRequest", twoElections, lockTimestampAboveRead},
		observeClockOfTransfer:        {"observeClockOfTransfer", oneElection, lockTimestampAboveRead},
		observeClockOfAppend:          {"observeClockOfAppend", readWithRestart, lockTimestampAboveRead},
	}
	for omitted := noRule + 1; omitted < ruleCount; omitted++ {
		test := tests[omitted]
		test.model.omittedRule = omitted
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			modeltest.RequireViolation(t, &test.model, test.expected)
		})
	}
}

// Without these two rules, a later promise revives a deposed leader, or its successor starts below its reads.
func TestEarlyWithdrawalNeedsTheEpochAndTheCeiling(t *testing.T) {
	for _, omitted := range []rule{acknowledgeTermInEpoch, observeCeilingAtWithdrawal} {
		m := earlyWithdrawal
		m.omittedRule = omitted
		modeltest.RequireViolation(t, &m, lockTimestampAboveRead)
	}
}
