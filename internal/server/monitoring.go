package server

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/admin/clusterstatus"
	"github.com/lemonfield-pay/parakv/internal/base/buildinfo"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/base/timers"
	"github.com/lemonfield-pay/parakv/internal/cluster/placement"
	"github.com/lemonfield-pay/parakv/internal/node"
	"github.com/lemonfield-pay/parakv/internal/server/frontend"
	"github.com/lemonfield-pay/parakv/internal/transaction/coordinator"
)

const (
	// lockSampleCount is how often the locks are listed in one window.
	lockSampleCount = 10
	// sampledHolderLimit bounds the time for which one sample occupies a loop.
	sampledHolderLimit = 512
	listedHolderLimit  = 100
)

// monitoringService implements the Monitoring service.
type monitoringService struct {
	parakvv1.UnimplementedMonitoringServer
	server *Server
}

func (s *monitoringService) SampleNode(ctx context.Context, request *parakvv1.SampleNodeRequest) (*parakvv1.SampleNodeResponse, error) {
	if limit := uint64(clusterstatus.MaxWindow.Microseconds()); request.WindowMicroseconds > limit {
		return nil, status.Errorf(codes.InvalidArgument, "window_microseconds=%d exceeds %d", request.WindowMicroseconds, limit)
	}
	response := &parakvv1.SampleNodeResponse{Version: buildinfo.GetVersion()}
	var err error
	if d := s.server.driver.Load(); d != nil {
		if request.WindowMicroseconds > 0 {
			if err := s.observeWindow(ctx, d, time.Duration(request.WindowMicroseconds)*time.Microsecond, response); err != nil {
				return nil, err
			}
		}
		layout := d.node.GetDirectory()
		versions := d.node.GetPeerVersions()
		response.ActiveClusterVersion, response.MaxClusterVersion = uint32(versions.Min), uint32(versions.Max)
		response.IsRestoring = layout.Maintenance.RestoreID != 0
		holdCount, heldAge := d.node.DescribeHistoryHolds()
		response.HistoryHoldCount, response.HeldHistoryMicroseconds = uint32(holdCount), uint64(heldAge.Microseconds())
		response.PlacementState = placement.ConvertNodeState(layout.FindNode(d.node.GetID()).State)
		transactions, err := d.listTransactions(ctx, 0)
		if err != nil {
			return nil, err
		}
		response.StalledCommitCount = transactions.StalledCommitCount
		if err := d.addLeasesAndLocks(ctx, response); err != nil {
			return nil, err
		}
		if _, err := frontend.WaitForCallback(ctx, d.backend, func(done func(struct{})) { d.node.AddWaitDetails(response, func() { done(struct{}{}) }) }); err != nil {
			return nil, err
		}
	}
	response.Status, err = s.server.collectNodeStatus(ctx)
	return response, err
}

func (s *monitoringService) observeWindow(ctx context.Context, d *driver, duration time.Duration, response *parakvv1.SampleNodeResponse) error {
	window, startedAt := s.server.metrics.StartWindow(), time.Now()
	hotKeys := hotKeyCounter{}
	for index := range time.Duration(lockSampleCount) {
		if timers.SleepUntil(ctx, startedAt.Add(duration*(index+1)/lockSampleCount)) != nil {
			return status.FromContextError(ctx.Err()).Err()
		}
		sample, err := d.listLocks(ctx, node.LockQuery{Limit: sampledHolderLimit})
		if err != nil {
			return err
		}
		hotKeys.addSample(sample)
	}
	response.WindowEventCounts = window.GetEventCounts()
	response.CommitLatencies = convertBuckets(window.GetBuckets(metrics.StageCommit))
	response.ConsensusLatencies = convertBuckets(window.GetBuckets(metrics.StageConsensus))
	response.HotKeys = hotKeys.listHottest(clusterstatus.MaxListLength)
	return nil
}

func convertBuckets(buckets []metrics.Bucket) (converted []*parakvv1.LatencyBucket) {
	for _, bucket := range buckets {
		converted = append(converted, &parakvv1.LatencyBucket{LowerSeconds: bucket.LowerSeconds, UpperSeconds: bucket.UpperSeconds, Count: bucket.Count})
	}
	return converted
}

func (d *driver) addLeasesAndLocks(ctx context.Context, response *parakvv1.SampleNodeResponse) error {
	replicas, err := frontend.WaitForCallback(ctx, d.backend, d.node.InspectReplicas)
	if err != nil {
		return err
	}
	for _, replica := range replicas {
		if replica.HasLease {
			response.LeasedGroupIds = append(response.LeasedGroupIds, uint32(replica.Group))
		}
		if replica.IsCommitStalled {
			response.StalledGroupIds = append(response.StalledGroupIds, uint32(replica.Group))
		}
		if replica.IsContradicted {
			response.ContradictedGroupIds = append(response.ContradictedGroupIds, uint32(replica.Group))
		}
		if len(replica.AwaitedNodes) > 0 {
			waiting := &parakvv1.WaitingReplica{GroupId: uint32(replica.Group)}
			for _, id := range replica.AwaitedNodes {
				waiting.AwaitedNodeIds = append(waiting.AwaitedNodeIds, uint32(id))
			}
			response.WaitingReplicas = append(response.WaitingReplicas, waiting)
		}
		if replica.IsLeaderless {
			leaderless := &parakvv1.LeaderlessReplica{
				GroupId: uint32(replica.Group), AppliedIndex: replica.AppliedIndex, HasRowGaps: replica.HasRowGaps,
				FirstLogIndex: replica.FirstIndex, CompactedTerm: replica.CompactedTerm, LastLogIndex: replica.LastIndex, LastLogTerm: replica.LastTerm,
			}
			for _, id := range slices.Concat(replica.Voters, replica.Outgoing) {
				leaderless.VoterNodeIds = append(leaderless.VoterNodeIds, uint32(id.Node()))
			}
			response.LeaderlessReplicas = append(response.LeaderlessReplicas, leaderless)
		}
		if replica.IsUnderReplicated {
			response.UnderReplicatedGroupIds = append(response.UnderReplicatedGroupIds, uint32(replica.Group))
		}
	}
	locks, err := d.listLocks(ctx, node.LockQuery{Limit: clusterstatus.MaxListLength})
	response.OldestHolders = locks.GetHolders()
	return err
}

func (d *driver) listLocks(ctx context.Context, query node.LockQuery) (*parakvv1.ListLocksResponse, error) {
	return frontend.WaitForCallback(ctx, d.backend, func(done func(*parakvv1.ListLocksResponse)) { d.node.ListLocks(query, done) })
}

func (s *monitoringService) ListGroups(context.Context, *parakvv1.ListGroupsRequest) (*parakvv1.ListGroupsResponse, error) {
	d, err := s.server.getDriver()
	if err != nil {
		return nil, err
	}
	layout, response := d.node.GetDirectory(), &parakvv1.ListGroupsResponse{}
	for _, group := range layout.Groups {
		if group.IsRemoved() {
			continue
		}
		response.Groups = append(response.Groups, &parakvv1.GroupDescription{
			GroupId: uint32(group.ID), RangeCount: uint32(layout.CountRanges(group.ID)), ReplicaNodeIds: listReplicaNodes(group),
		})
	}
	return response, nil
}

func (s *monitoringService) InspectTransaction(ctx context.Context, request *parakvv1.InspectTransactionRequest) (*parakvv1.InspectTransactionResponse, error) {
	d, err := s.server.getDriver()
	if err != nil {
		return nil, err
	}
	timeout := coordinator.GetTimeout(frontend.GetTimeoutMicroseconds(ctx), parakvv1.DefaultRequestTimeout)
	inspection, err := frontend.WaitForCallback(ctx, d.backend, func(done func(coordinator.Inspection)) {
		d.node.InspectTransaction(request.TransactionId, timeout, done)
	})
	if inspection.Failure != nil {
		return nil, frontend.ConvertError(inspection.Failure)
	}
	return inspection.Response, err
}

func (s *monitoringService) ListLocks(ctx context.Context, request *parakvv1.ListLocksRequest) (*parakvv1.ListLocksResponse, error) {
	d, err := s.server.getDriver()
	if err != nil {
		return nil, err
	}
	query := node.LockQuery{Limit: listedHolderLimit}
	if len(request.TransactionId) > 0 {
		id, err := parakvv1.DecodeTransactionID(request.TransactionId)
		if err != nil {
			return nil, status.Error(codes.InvalidArgument, err.Error())
		}
		query.Transaction = &id
	}
	return d.listLocks(ctx, query)
}
