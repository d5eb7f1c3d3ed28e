package commit

import (
	"testing"

	"github.com/lemonfield-pay/parakv/spec/modeltest"
	"github.com/lemonfield-pay/parakv/spec/search"
)

var (
	twoGroups       = []write{{group: 0}, {group: 1}}
	threeGroups     = []write{{group: 0}, {group: 1}, {group: 2}}
	pipelinedRemote = []write{{group: 0}, {group: 1, isPipelined: true}}
	pipelinedLocal  = []write{{group: 0}, {group: 0, isPipelined: true}}
	repeatedGroup   = []write{{group: 0}, {group: 1, isPipelined: true}, {group: 1}}

	parallel  = model{writes: twoGroups, recoveryCount: 1, maxProposedCount: 2}
	pipelined = model{writes: pipelinedRemote, recoveryCount: 1, maxProposedCount: 2}
	twoRound  = model{protocol: twoRoundCommit, writes: pipelinedRemote, recoveryCount: 1, maxProposedCount: 2}
	revoking  = model{writes: twoGroups, recoveryCount: 1, maxProposedCount: 3, hasDuplicate: true}
	oneEntry  = model{protocol: oneEntryCommit, writes: twoGroups[:1], recoveryCount: 2, maxProposedCount: 3}
)

func TestPropertiesHold(t *testing.T) {
	for name, m := range map[string]model{
		"parallel":                      parallel,
		"revoking":                      revoking,
		"pipelined":                     pipelined,
		"two-round":                     twoRound,
		"one-entry":                     oneEntry,
		"two recoveries":                {writes: pipelinedRemote, recoveryCount: 2, maxProposedCount: 2},
		"pipelined to the record group": {writes: pipelinedLocal, recoveryCount: 1, maxProposedCount: 2},
		"two writes to one group":       {writes: repeatedGroup, recoveryCount: 1, maxProposedCount: 2},
		"three groups":                  {writes: threeGroups, recoveryCount: 1, maxProposedCount: 1},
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
		"three entries":           {writes: pipelinedRemote, recoveryCount: 2, maxProposedCount: 3},
		"two-round":               {protocol: twoRoundCommit, writes: pipelinedRemote, recoveryCount: 2, maxProposedCount: 3},
		"two writes to one group": {writes: repeatedGroup, recoveryCount: 2, maxProposedCount: 2},
		"three groups":            {writes: threeGroups, recoveryCount: 1, maxProposedCount: 2},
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
		abortThroughRecord:               {"abortThroughRecord", parallel, properties[wrongResolution]},
		resolveAfterRecord:               {"resolveAfterRecord", parallel, properties[wrongResolution]},
		listInFlightWrites:               {"listInFlightWrites", pipelined, properties[missingWrite]},
		listLockGroups:                   {"listLockGroups", pipelined, properties[wrongResolution]},
		recordAcknowledgedLockTimestamps: {"recordAcknowledgedStamps", pipelined, properties[wrongTimestamp]},
		replayAcceptedPrepare:            {"replayAcceptedPrepare", parallel, properties[repeatedWrite]},
		acknowledgeAppliedPrepare:        {"acknowledgeAppliedPrepare", parallel, properties[missingWrite]},
		acknowledgeAppliedRejection:      {"acknowledgeAppliedRefusal", parallel, properties[wrongResolution]},
		closeOnProposal:                  {"closeOnProposal", parallel, properties[wrongResponse]},
		closeOnMarker:                    {"closeOnMarker", oneEntry, properties[repeatedWrite]},
		closeAtDeadline:                  {"closeAtDeadline", oneEntry, properties[repeatedWrite]},
		rejectClosedRecord:               {"refuseClosedRecord", twoRound, properties[wrongResolution]},
		fenceAbsentWrite:                 {"fenceAbsentWrite", parallel, properties[wrongResponse]},
		fenceAbsentRecord:                {"fenceAbsentRecord", parallel, properties[wrongResponse]},
		queryAppliedState:                {"queryAppliedState", parallel, properties[missingWrite]},
		confirmAppliedResolve:            {"confirmAppliedResolve", parallel, properties[wrongResolution]},
		reportExpiry:                     {"reportExpiry", oneEntry, properties[wrongResponse]},
		retainRecordPastExpiry:           {"retainRecordPastExpiry", parallel, properties[wrongResolution]},
		sweepLocks:                       {"sweepLocks", parallel, search.Progress},
		sweepRecords:                     {"sweepRecords", parallel, search.Progress},
		keepAcknowledgedPrepare:          {"keepAcknowledgedPrepare", revoking, properties[wrongResponse]},
		keepRepeatedPrepare:              {"keepRepeatedPrepare", revoking, properties[wrongResolution]},
		keepQueriedPrepare:               {"keepQueriedPrepare", revoking, properties[wrongResolution]},
		hideRevokedFromQuery:             {"hideRevokedFromQuery", revoking, properties[wrongResolution]},
		hideRevokedFromReplay:            {"hideRevokedFromReplay", revoking, properties[wrongResponse]},
		directAckCommittedPrepare:        {"delegateCommittedPrepare", parallel, properties[missingWrite]},
		keepCommittedRecord:              {"keepCommittedRecord", parallel, properties[wrongResolution]},
		commitOnlyExistingRecord:         {"commitOnlyExistingRecord", parallel, properties[wrongResponse]},
		storeOutcome:                     {"storeOutcome", parallel, properties[wrongResponse]},
		followRecordResponse:             {"followRecordResponse", parallel, properties[wrongResponse]},
		cleanUpAfterResolution:           {"cleanUpAfterResolution", parallel, properties[wrongResolution]},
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
