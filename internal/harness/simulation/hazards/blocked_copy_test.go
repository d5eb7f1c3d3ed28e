package hazards

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
)

func TestDecommissionFinishesIfTheReceiversDiskFillsDuringTheCopy(t *testing.T) {
	for name, isDead := range map[string]bool{"running": false, "dead": true} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t)
			_, leaving, _ := s.getInitialMembers(bob)
			leavingID := leaving.GetID()
			offers := s.holdMessages(messages{class: snapshotOffers, key: bob})
			s.requireSuccess(s.awaitCallback(func(done func(error)) {
				s.observer.GetNode().SetNodeState(leavingID, directory.NodeDecommissioning, done)
			}))
			if isDead {
				leaving.Destroy()
			}
			s.runFor(stepTimeout)
			s.setFreeDiskBytes(simulation.FullDiskFreeBytes, s.awaitLearner(nil))
			offers.releaseMessages()
			s.requireSuccess(s.cluster.RunUntil(convergenceTimeout, func() bool { return s.cluster.GetLatestDirectory().FindNode(leavingID).Retired }))
			s.requireBalances(100, 100)
		})
	}
}

func TestRateLimitedMovesDelayNoRepairOnTheirReceiver(t *testing.T) {
	t.Parallel()
	config := simulation.Config{Seed: *seed, NodeCount: 9, GroupCount: 36, SnapshotChunkBytes: 1000}
	config.Settings = directory.Settings{RepairDelay: time.Second, CopyBytesPerSecond: 100, IsBalancingPaused: true}
	for number := 1; number < config.GroupCount; number++ {
		config.SplitKeys = append(config.SplitKeys, fmt.Sprintf("key%02d", number))
	}
	cluster, err := simulation.NewCluster(config)
	testcheck.RequireNoError(t, err)
	defer cluster.Close()
	s := &script{T: t, cluster: cluster, observer: cluster.Hosts[0]}
	s.waitUntilConverged()
	for _, key := range config.SplitKeys {
		s.submitBatch(s.observer, makePuts(key, 10, strings.Repeat("v", 1000))...).requireCommit()
	}
	const receiver, source, dead = 2, 5, 8
	s.editDirectory(func(next *directory.Directory) error {
		for index := range next.Groups {
			if group := &next.Groups[index]; group.FindReplica(source) != 0 {
				group.Replicas = []kv.ReplicaID{group.FindReplica(source - 1), group.FindReplica(source + 1), kv.MakeReplicaID(receiver, next.Version)}
			}
		}
		return nil
	})
	s.runFor(stepTimeout)
	cluster.FindHost(dead).Destroy()
	key := config.SplitKeys[slices.IndexFunc(config.SplitKeys, func(key string) bool { return cluster.Directory.Groups[s.findGroup(key)].FindReplica(dead) != 0 })]
	s.editDirectory(func(next *directory.Directory) error {
		group := &next.Groups[s.findGroup(key)]
		group.Replicas = []kv.ReplicaID{group.FindReplica(dead - 1), group.FindReplica(dead + 1), kv.MakeReplicaID(receiver, next.Version)}
		return nil
	})
	s.awaitReplacement(key, dead)
}

func TestLearnerBehindASlowLinkReplacesADeadVoter(t *testing.T) {
	s := &slowScript{script: startScriptWith(t, quickRepair)}
	defer func() { s.isHealed = true }()
	_, dead, _ := s.getInitialMembers(bob)
	deadID := dead.GetID()
	makeSendFault(150*time.Millisecond)(s, s.rival)
	s.rival = s.observer // It coordinates the stream.
	stream := s.startStream(makeBatchStream("adds", 20*time.Millisecond, makeAdd(bob, 1)))
	dead.Destroy()
	s.runFor(2 * stepTimeout)
	requireEqual(s.script, "has_dead_voter", containsHost(s.awaitLeaseholder(bob).Voters, deadID), false)
	s.requireStreamsCommit(stream)
}
