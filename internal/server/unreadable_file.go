package server

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
	"github.com/lemonfield-pay/parakv/internal/admin/clusterstatus"
	"github.com/lemonfield-pay/parakv/internal/node"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
)

// A read error can end, so unlike a wrong checksum it does not prove that data is lost. A node gives up a store or
// a log with an unreadable file only if all groups serve without it, and all other nodes have their rows. Nodes that
// share an outage of their disks therefore all keep their data. So does a node that may have the last copy of a row.

const (
	// A group needs this node's vote if it is leaderless in leaderlessSampleCount consecutive reports among maxVoteSampleCount.
	leaderlessSampleCount = 4
	maxVoteSampleCount    = 8
	voteSampleInterval    = time.Second
)

var errLastCopy = errors.New("this node may have the last copy of a row, because its replicas are uncompared or differ; " +
	"repair the file, or save the data directory and start the node with an empty one")

// classifyUnreadableFile returns an error that matches node.ErrDataLoss if cause is a lasting read error
// in a file of the closed store or log, and no group needs this node. Otherwise the result matches cause.
func (s *Server) classifyUnreadableFile(ctx context.Context, cause error) error {
	failed, hasPath := errors.AsType[*fs.PathError](cause)
	if !hasPath || !slices.Contains([]string{s.dataDirectory.getStorePath(), s.dataDirectory.getLogPath()}, filepath.Dir(failed.Path)) {
		return cause
	}
	if !mvcc.IsFilePermanentlyUnreadable(ctx, s.getStoreOptions(), failed) {
		return cause
	}
	if err := s.checkClusterWithoutNode(ctx); err != nil {
		return fmt.Errorf("%w; the data is kept, because the cluster may need it: %s", cause, err.Error())
	}
	return fmt.Errorf("%w: a file stays unreadable on a working disk: %w", node.ErrDataLoss, cause)
}

// shouldKeepUnreadableRows reports whether a node with an unreadable table exits, instead of giving up all its rows for good.
// It does so for a possible last copy, unless a group is known to need its vote.
func (s *Server) shouldKeepUnreadableRows(ctx context.Context) bool {
	cached, err := s.dataDirectory.readPeerCache()
	if err != nil || cached.IsRedundant {
		return false
	}
	var reports []*clusterstatus.Report
	for len(reports) < maxVoteSampleCount {
		report, err := s.collectPeerReport(ctx, slices.Clone(cached.Addresses))
		if err != nil {
			return true
		}
		reports = append(reports, report)
		if isVoteNeeded(reports, cached.ID, s.address) {
			return false
		}
		if len(listUnavailableOwnGroups(report, cached.ID, s.address)) == 0 {
			return true
		}
		select {
		case <-ctx.Done():
			return true
		case <-time.After(voteSampleInterval):
		}
	}
	return true
}

// isVoteNeeded reports whether one group of the member at ownAddress is leaderless in each of the last leaderlessSampleCount reports.
// A missing lease is no evidence, because its holder may be unreachable only from here, or may be transferring it.
func isVoteNeeded(reports []*clusterstatus.Report, clusterID uint64, ownAddress string) bool {
	sampleCounts := map[uint32]int{}
	for _, report := range reports[max(0, len(reports)-leaderlessSampleCount):] {
		for _, group := range listUnavailableOwnGroups(report, clusterID, ownAddress) {
			if group.HasLeaderlessReplica {
				sampleCounts[group.GroupID]++
			}
			if sampleCounts[group.GroupID] == leaderlessSampleCount {
				return true
			}
		}
	}
	return false
}

// listUnavailableOwnGroups returns the unavailable groups with a replica on the member at ownAddress, and another one that is up.
// That one must be in another zone, because one in the same zone is the other end of a move, and completes no majority.
func listUnavailableOwnGroups(report *clusterstatus.Report, clusterID uint64, ownAddress string) []clusterstatus.Group {
	index := slices.IndexFunc(report.Nodes, func(member clusterstatus.Node) bool { return member.Address == ownAddress })
	if index < 0 || report.ClusterID != fmt.Sprintf("%016x", clusterID) {
		return nil
	}
	ownID, ownZone := report.Nodes[index].NodeID, report.Nodes[index].Zone
	isInOwnZone := func(nodeID uint32) bool {
		return slices.ContainsFunc(report.Nodes, func(member clusterstatus.Node) bool { return member.NodeID == nodeID && member.Zone == ownZone })
	}
	return slices.DeleteFunc(slices.Clone(report.UnavailableGroups), func(group clusterstatus.Group) bool {
		isRunningPeer := func(nodeID uint32) bool { return !isInOwnZone(nodeID) && !slices.Contains(group.DownNodeIDs, nodeID) }
		return !slices.Contains(group.ReplicaNodeIDs, ownID) || !slices.ContainsFunc(group.ReplicaNodeIDs, isRunningPeer)
	})
}

// collectPeerReport asks the other nodes among addresses for the state of their cluster.
func (s *Server) collectPeerReport(ctx context.Context, addresses []string) (*clusterstatus.Report, error) {
	pool := &adminclient.Pool{Credentials: s.credentials}
	defer pool.Close()
	peerAddresses := slices.DeleteFunc(addresses, func(address string) bool { return address == s.address })
	if len(peerAddresses) == 0 {
		return nil, errors.New("the peer cache lists no other node")
	}
	return clusterstatus.Collect(ctx, pool, peerAddresses, 0)
}

// checkClusterWithoutNode returns nil if the cluster of the peer cache needs neither the vote nor any row of this node.
func (s *Server) checkClusterWithoutNode(ctx context.Context) error {
	cached, err := s.dataDirectory.readPeerCache()
	if err != nil {
		return err
	}
	report, err := s.collectPeerReport(ctx, cached.Addresses)
	if err != nil {
		return err
	}
	if err := checkReportWithoutNode(report, cached.ID, s.address); err != nil || cached.IsRedundant {
		return err
	}
	return errLastCopy
}

// checkReportWithoutNode returns nil if the cluster with clusterID lacks nothing but its member at ownAddress.
func checkReportWithoutNode(report *clusterstatus.Report, clusterID uint64, ownAddress string) error {
	if expected := fmt.Sprintf("%016x", clusterID); report.ClusterID != expected {
		return fmt.Errorf("the peers have cluster_id=%q, expected %s", report.ClusterID, expected)
	}
	if len(report.UnavailableGroups) > 0 {
		return fmt.Errorf("unavailable_group_count=%d", len(report.UnavailableGroups))
	}
	for _, member := range report.Nodes {
		isIntact := member.State == clusterstatus.NodeStateUp && !member.HasLostRows && !member.IsCatchingUp && !member.IsStalled && member.Transition == ""
		if member.IsAbandoned || !isIntact && member.Address != ownAddress {
			return fmt.Errorf("node_id=%d has state=%s and has_lost_rows=%t", member.NodeID, member.DescribeState(), member.HasLostRows)
		}
	}
	if groups := report.Verification.DifferingGroupIDs; len(groups) > 0 {
		return fmt.Errorf("group_ids=%v: %w", groups, errLastCopy)
	}
	return nil
}
