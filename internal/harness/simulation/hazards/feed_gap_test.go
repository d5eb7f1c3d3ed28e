package hazards

import (
	"strings"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/harness/history"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

func TestLeaseholderThatLearnsLateThatTheFeedWasOffKeepsRecording(t *testing.T) {
	s := startFeedScript(t, simulation.Config{})
	s.runFor(quietPeriod)
	leader, _, _ := s.getInitialMembers(bob)
	turnedOff := s.isolateDirectory(leader)
	s.setChangeRetention(0)
	turnedOff.awaitMessage()
	turnedOff.stopCapturing()
	turnedOn := s.isolateDirectory(leader)
	s.setChangeRetention(time.Hour)
	start := s.readClusterTime()
	consumer := s.openFeed(start)
	consumer.awaitPosition(start + 1)

	turnedOn.stopCapturing()
	turnedOff.deliverMessages()
	s.waitUntil("the leader has the outdated setting", func() bool { return leader.GetNode().GetDirectory().Settings.ChangeRetention == 0 })
	turnedOn = s.isolateDirectory(leader)
	s.runFor(quietPeriod)
	end := s.commitBatch(makeAdd(bob, 1))
	turnedOn.releaseMessages()
	consumer.requireTransactions(end, "bob=101")
}

func TestGroupThatIsStoppingItsRecordingServesNoFeed(t *testing.T) {
	s := startFeedScript(t, simulation.Config{})
	s.runFor(quietPeriod)
	leader, _, _ := s.getInitialMembers(bob)
	confirmations := s.holdMessages(messages{class: matchKinds(wire.KindDirectoryResult), to: leader})
	s.requireSuccess(s.cluster.ChangeSettings(s.observer, func(settings *directory.Settings) { settings.ChangeRetention = 0 }))
	confirmations.awaitMessage()
	turnedOn := s.isolateDirectory(leader)
	s.setChangeRetention(time.Hour)

	start := s.readClusterTime()
	consumer := s.openFeed(start)
	s.runFor(quietPeriod)
	requireEqual(s, "position", consumer.getPosition(), start)
	confirmations.releaseMessages()
	turnedOn.releaseMessages()
	s.runFor(quietPeriod)
	s.openFeed(s.readClusterTime()).requireTransactions(s.commitBatch(makeAdd(bob, 1)), "bob=101")
}

func TestAbandonmentEndsTheEarlierPositionsOfTheFeed(t *testing.T) {
	g := startWaitingGroupIn(startFeedScript(t, simulation.Config{}), bob, absences["crashed"])
	before := g.readClusterTime()
	offers := g.holdMessages(messages{class: matchKinds(wire.KindDirectoryOffer, wire.KindDirectoryResult)})
	g.abandonAbsentNode()
	g.commitBatch(makeAdd(bob, 1))

	// The group serves before its directory has the abandonment.
	positionOfBob := &history.Feed{Prefixes: []string{bob}, After: history.Timestamp(before), Through: history.Timestamp(before)}
	running := feed{g.observer.OpenFeedStream(positionOfBob, feedPieceBytes), g.script}
	g.runFor(quietPeriod)
	requireEqual(g.script, "position", running.getPosition(), before)
	requireEqual(g.script, "failure", running.Failure, nil)
	offers.releaseMessages()
	running.requireGap()

	g.runFor(quietPeriod)
	resumed := g.openFeed(before)
	resumed.requireGap()
	requireEqual(g.script, "names_the_abandonment", strings.Contains(resumed.Failure.Message, "abandoned"), true)
	g.openFeed(g.readClusterTime()).requireTransactions(g.commitBatch(makeAdd(bob, 1)), "bob=102")
	g.endAbsence()
	g.waitUntil("the abandoned node is rejected", g.absent.IsRejected)
}

// The timestamp of a read may lead the clocks of the group, so its node bits end it. A converted time has none, and ends by those clocks.
func TestAbandonmentEndsTheEarlierSnapshots(t *testing.T) {
	g := startWaitingGroup(t, bob, absences["crashed"])
	// The observer's clock leads those of the group by less than a millisecond.
	observerTime := g.readClusterTime() | hlc.MaxNodeID
	g.runFor(time.Millisecond)
	before := hlc.Timestamp(g.submitGet(alice).awaitResponse().GetGet().GetReadTimestamp())
	earlierTime := min(g.lagging.GetNode().ReadClusterTime(), g.faulty.GetNode().ReadClusterTime()).Add(-time.Microsecond)
	requireEqual(g.script, "has_node_bits", before != 0 && before.NodeID() != hlc.MaxNodeID, true)
	offers := g.holdMessages(messages{class: matchKinds(wire.KindDirectoryOffer, wire.KindDirectoryResult)})
	g.abandonAbsentNode()
	after := g.commitBatch(makeAdd(bob, 1))
	g.submitGetAt(before, bob).requireError(reasonHistoryExpired)
	g.submitGetAt(earlierTime, bob).requireError(reasonHistoryExpired)
	g.submitGetAt(observerTime, bob).requireError(reasonHistoryExpired)

	offers.releaseMessages()
	g.runFor(quietPeriod)
	g.submitGetAt(before, bob).requireError(reasonHistoryExpired)
	g.submitGetAt(earlierTime, bob).requireError(reasonHistoryExpired)
	g.submitGetAt(observerTime, bob).requireError(reasonHistoryExpired)
	g.submitGetAt(after, bob).requireRows("bob=101")
	g.endAbsence()
	g.waitUntil("the abandoned node is rejected", g.absent.IsRejected)
}

func TestAbandonmentKeepsTheTimestampOfARecentDeletion(t *testing.T) {
	s := startScript(t)
	s.commitBatch(makePut(bobSavings, "1"))
	deletedAt := s.commitBatch(makeDelete(bobSavings))
	g := startWaitingGroupIn(s, bob, absences["crashed"])
	g.abandonAbsentNode()
	g.awaitReplacement(bob, g.absent.GetID())
	g.runFor(detectionPeriod)
	requireEqual(s, "commit_timestamp", hlc.Timestamp(g.submitGet(bobSavings).awaitResponse().GetGet().GetRows()[0].GetCommitTimestamp()), deletedAt)
	g.endAbsence()
	g.waitUntil("the abandoned node is rejected", g.absent.IsRejected)
}
