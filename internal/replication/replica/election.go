package replica

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

const (
	// rankDelay staggers the campaigns of a group's replicas, so votes do not split.
	rankDelay = 60 * time.Millisecond
	// startupRankDelay gives the preferred leaseholder time to start as well.
	startupRankDelay = 400 * time.Millisecond
	// A pre-vote is repeated at an interval that doubles up to the maximum.
	minPreVoteInterval = 50 * time.Millisecond
	maxPreVoteInterval = 400 * time.Millisecond
	// voteTimeout is how long a candidate or a voter waits for the result, apart from its syncs.
	voteTimeout = 250 * time.Millisecond
	// voteSyncCount covers the candidate's sync and then a voter's.
	voteSyncCount = 2
	// maxVoteExtension covers the syncs of a vote on a disk whose slowness is not measured yet.
	maxVoteExtension = 2 * time.Second
	// minSlowRoundTrip keeps the queueing of a loaded cluster from delaying its failovers.
	minSlowRoundTrip = 100 * time.Millisecond
	// maxRoundTripTimeout exceeds every round trip with which a leader can get a lease.
	maxRoundTripTimeout = 500 * time.Millisecond
	// transferContext marks the votes of a lease transfer in etcd raft.
	transferContext = "CampaignTransfer"
)

// support ties a follower's node-level promise to one leader and term. While the
// promise of that epoch lasts, the follower neither campaigns nor votes.
type support struct {
	leader      kv.ReplicaID
	term, epoch uint64
}

// campaignTimer expires campaignSyncCount results of getQuorumSyncWait after campaignAt. That
// wait is read at each tick, so a disk that has recovered postpones no election.
type campaignTimer struct {
	// campaignAt is zero until the replica notices that it has no live leader.
	campaignAt        time.Duration
	campaignSyncCount float64
}

type election struct {
	support support
	campaignTimer
	preVoteInterval time.Duration
	// backoffStartsAt is when preVoteInterval starts to double. A voter that still hears a
	// leader that was declared failed ignores pre-votes for about as long as a promise lasts.
	backoffStartsAt time.Duration
	// voteExtension is the additional wait for the election of a term above extendedTerm. It
	// doubles with each election that has not finished, because a sync may outlast voteTimeout.
	voteExtension time.Duration
	extendedTerm  uint64
	// isYielding drops the granted responses to this replica's pre-votes until its next campaign. It is
	// set only once for the election of yieldedTerm, because the other replica may be unable to win.
	isYielding  bool
	yieldedTerm uint64
	// deferredPreVote arrived shortly before this replica's promise ended.
	deferredPreVote                  *wire.Raft
	nextRemovalAt, nextLeaderQueryAt time.Duration
}

func (r *Replica) isSupporting() bool {
	return r.support.epoch != 0 && r.support.epoch == r.context.Liveness.GetPromisedEpoch(r.support.leader.Node())
}

// getLiveLeader returns the node to which a follower redirects, or zero.
func (r *Replica) getLiveLeader() kv.NodeID {
	if node := r.support.leader.Node(); r.isSupporting() && r.support.term == r.term && !r.context.Liveness.IsSuspected(node) {
		return node
	}
	return 0
}

func (r *Replica) supportLeader(leader kv.ReplicaID, term uint64) {
	r.support = support{leader: leader, term: term, epoch: r.context.Liveness.GetPromisedEpoch(leader.Node())}
	if r.support.epoch == 0 {
		r.activate()
		return
	}
	r.campaignTimer, r.preVoteInterval, r.deferredPreVote = campaignTimer{}, 0, nil
	r.voteExtension, r.extendedTerm, r.yieldedTerm = 0, term, 0
}

// admitVoteRequest enforces the promises. Raft's own vote suppression counts
// ticks and is bypassed by restarts, so it is turned off.
func (r *Replica) admitVoteRequest(request *wire.Raft) bool {
	if !r.isInitialized() || !r.context.Liveness.IsReady() || !r.mayVoteAfterRestart(request) {
		return false
	}
	// A transfer has ended the lease, and so has a leader that itself asks for votes.
	isTransfer := string(request.Context) == transferContext
	if request.Term > r.support.term && (isTransfer || request.From == r.support.leader) {
		r.support.epoch = 0
		if isTransfer {
			// observeOwnVote runs only once the vote is durable, and a tick may come first.
			r.campaignTimer = campaignTimer{r.context.Now + r.extendToRoundTrip(voteTimeout), voteSyncCount}
			r.expectSuccessor(request.From, request.Term)
		}
		r.activate()
	}
	if r.isSupporting() {
		if request.GetType() == raftpb.MsgPreVote {
			r.deferredPreVote = &wire.Raft{}
			r.deferredPreVote.SetRaftMessage(request.ToRaftMessage()) // The request is valid only during the call.
			r.queryLeader()
		}
		return false
	}
	return isTransfer || !r.hasQuorumSupport(0)
}

// observeOwnVote yields to a candidate that got this replica's vote. A rejected
// candidate usually has a shorter log, so this replica campaigns at once.
func (r *Replica) observeOwnVote(granted bool) {
	if granted {
		r.scheduleCampaign(r.extendToRoundTrip(voteTimeout), voteSyncCount)
	} else if r.preVoteInterval == 0 && r.role == raft.StateFollower {
		r.campaignTimer = campaignTimer{campaignAt: r.context.Now}
	}
	r.activate()
}

// yieldToPreferredReplica follows a pre-vote for other. If this replica still awaits the responses to its own, both
// would win theirs and split the vote. That happens while the rank delay is below the delay of their link.
func (r *Replica) yieldToPreferredReplica(other kv.ReplicaID) {
	if r.role != raft.StatePreCandidate || r.yieldedTerm > r.term || other == r.support.leader {
		return
	}
	candidates := r.context.Directory.ListLeaseCandidates(r.group)
	otherIndex := slices.Index(candidates, other)
	if otherIndex >= 0 && !slices.Contains(candidates[:otherIndex], r.id) {
		r.isYielding, r.yieldedTerm = true, r.term+1
	}
}

// extendToRoundTrip returns timeout, unless even the nearest voter may need longer to respond.
func (r *Replica) extendToRoundTrip(timeout time.Duration) time.Duration {
	var least time.Duration
	for _, id := range r.membership.Voters {
		if r.isReachablePeer(id) {
			roundTrip := r.context.Liveness.GetRecentRoundTrip(id.Node())
			least = min(cmp.Or(least, roundTrip), roundTrip)
		}
	}
	if least < minSlowRoundTrip {
		return timeout
	}
	return max(timeout, min(least*3/2, maxRoundTripTimeout))
}

// scheduleCampaign applies the same jitter to delay and syncCount.
func (r *Replica) scheduleCampaign(delay time.Duration, syncCount float64) {
	jittered := r.addJitter(delay)
	r.campaignTimer = campaignTimer{r.context.Now + jittered, syncCount * float64(jittered) / float64(delay)}
}

func (r *Replica) addJitter(duration time.Duration) time.Duration {
	return duration + time.Duration(r.context.Random.Int64N(int64(duration/2)))
}

// tickElection campaigns if the replica supports no leader, and reports whether
// it needs another tick.
func (r *Replica) tickElection() bool {
	if r.isSupporting() {
		return r.tickSupport()
	}
	if !r.membership.hasVote(r.id) {
		return false
	}
	now := r.context.Now
	if !r.context.Liveness.IsReady() {
		return true
	}
	if r.campaignAt == 0 {
		r.scheduleFirstCampaign()
		if r.context.Liveness.HasFailed(r.support.leader.Node()) {
			r.backoffStartsAt = now + maxPreVoteInterval
		}
	}
	if request := r.deferredPreVote; request != nil {
		r.deferredPreVote = nil
		r.handleRaft(request)
		return true
	}
	if r.logPosition > r.host.durablePosition {
		r.postponeCampaignDuringSync()
		return true
	}
	if now < r.campaignAt+time.Duration(r.campaignSyncCount*float64(r.getQuorumSyncWait())) {
		return true
	}
	if !slices.ContainsFunc(r.membership.Voters, r.isReachablePeer) {
		return false // A change in liveness reactivates the replica.
	}
	if extension := r.voteExtension; r.term > r.extendedTerm {
		r.voteExtension, r.extendedTerm = min(max(2*extension, 2*voteTimeout), maxVoteExtension), r.term
		if extension > 0 {
			r.scheduleCampaign(extension, 0)
			return true
		}
	}
	r.preVoteInterval = min(max(2*r.preVoteInterval, minPreVoteInterval), maxPreVoteInterval)
	if now < r.backoffStartsAt {
		r.preVoteInterval = minPreVoteInterval
	}
	r.scheduleCampaign(r.preVoteInterval, 0)
	r.isYielding = false
	r.context.Metrics.Count(metrics.ElectionStarted)
	_ = r.replayAndGetRaft().Campaign() // It never fails for a local message.
	r.observeRole()
	r.ScheduleFlush()
	return true
}

// scheduleFirstCampaign counts a sync per rank, because the response to a pre-vote follows the sync of earlier entries.
func (r *Replica) scheduleFirstCampaign() {
	r.campaignTimer = campaignTimer{r.context.Now + r.getRankDelay(), float64(r.getRank())}
}

// postponeCampaignDuringSync restarts the timer while a record of this replica is not durable, because it can win no
// election before. The voters may share that stall. A pre-vote would discard the votes that they send at its end, and
// the responses to all replicas' pre-votes would arrive together and split the next vote.
func (r *Replica) postponeCampaignDuringSync() {
	hasVoted := r.vote != 0 && r.term > r.support.term
	remainingTime := r.campaignAt - r.context.Now
	switch timeout := r.extendToRoundTrip(voteTimeout); {
	case hasVoted && remainingTime < timeout:
		r.scheduleCampaign(timeout, voteSyncCount-1)
	case remainingTime < r.getRankDelay():
		r.scheduleFirstCampaign()
	}
}

func (r *Replica) isReachablePeer(id kv.ReplicaID) bool {
	return id != r.id && r.context.Liveness.IsVerified(id.Node()) && !r.context.Liveness.IsSuspected(id.Node())
}

func (r *Replica) getRankDelay() time.Duration {
	delayPerRank, delay := r.extendToRoundTrip(rankDelay), time.Duration(0)
	if r.support.leader == 0 {
		delayPerRank = startupRankDelay
	}
	if r.lacksRows() {
		delay = directory.ReplicaCount * rankDelay // As a leader it could only transfer the leadership.
	} else if !r.host.config.Store.HasFilters() {
		delay = (directory.ReplicaCount - 1) * rankDelay
	}
	return delay + time.Duration(r.getRank())*delayPerRank
}

// getRank orders the replicas by preference, without the failed leader.
func (r *Replica) getRank() (rank int) {
	for _, id := range r.context.Directory.ListLeaseCandidates(r.group) {
		if id == r.id {
			break
		}
		if id != r.support.leader && !r.context.Liveness.IsSuspected(id.Node()) {
			rank++
		}
	}
	return rank
}
