package server

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/buildinfo"
	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/timers"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/node"
	"github.com/lemonfield-pay/parakv/internal/server/frontend"
)

const (
	maxSampleCount = 10_000
	// maxDelayMicroseconds and maxClockOffsetMicroseconds keep an injected
	// fault within the range of time.Duration.
	maxDelayMicroseconds       = uint64(time.Hour / time.Microsecond)
	maxClockOffsetMicroseconds = int64(50 * 365 * 24 * time.Hour / time.Microsecond)
)

// adminService implements the Admin service.
type adminService struct {
	parakvv1.UnimplementedAdminServer
	server *Server
}

func (s *adminService) Initialize(ctx context.Context, request *parakvv1.InitializeRequest) (*parakvv1.InitializeResponse, error) {
	member, err := s.server.waitForMember(ctx)
	if err != nil {
		return nil, err
	}
	return member.Initialize(ctx, request)
}

func (s *adminService) GetNodeStatus(ctx context.Context, _ *parakvv1.GetNodeStatusRequest) (*parakvv1.GetNodeStatusResponse, error) {
	return s.server.collectNodeStatus(ctx)
}

func (s *Server) collectNodeStatus(ctx context.Context) (*parakvv1.GetNodeStatusResponse, error) {
	response := &parakvv1.GetNodeStatusResponse{}
	if d := s.driver.Load(); d != nil {
		var err error
		if response, err = frontend.WaitForCallback(ctx, d.backend, d.node.CollectStatus); err != nil {
			return nil, err
		}
	} else if member := s.member.Load(); member != nil {
		response.ClusterId = member.GetClusterID()
	}
	response.Address, response.Zone = s.address, s.config.Zone
	addResourceUsage(response)
	return response, nil
}

func (s *adminService) LocateKeys(_ context.Context, request *parakvv1.LocateKeysRequest) (*parakvv1.LocateKeysResponse, error) {
	d, err := s.server.getDriver()
	if err != nil {
		return nil, err
	}
	layout := d.node.GetDirectory()
	response := &parakvv1.LocateKeysResponse{SystemGroupNodeIds: listReplicaNodes(layout.Groups[kv.SystemGroupID])}
	for _, key := range request.Keys {
		keyRange := layout.Ranges[layout.FindRangeIndex(key)]
		response.Locations = append(response.Locations, &parakvv1.KeyLocation{
			RangeId:        uint32(keyRange.ID),
			GroupId:        uint32(keyRange.Group),
			ReplicaNodeIds: listReplicaNodes(layout.Groups[keyRange.Group]),
		})
	}
	return response, nil
}

func listReplicaNodes(group directory.Group) []uint32 {
	nodeIDs := make([]uint32, len(group.Replicas))
	for index, replica := range group.Replicas {
		nodeIDs[index] = uint32(replica.Node())
	}
	return nodeIDs
}

func (s *adminService) MeasureConsensus(ctx context.Context, request *parakvv1.MeasureConsensusRequest) (*parakvv1.MeasureConsensusResponse, error) {
	d, err := s.server.getDriver()
	if err != nil {
		return nil, err
	}
	if request.SampleCount < 1 || request.SampleCount > maxSampleCount {
		return nil, status.Errorf(codes.InvalidArgument, "sample_count=%d must be between 1 and %d", request.SampleCount, maxSampleCount)
	}
	samples, err := frontend.WaitForCallback(ctx, d.backend, func(done func([]time.Duration)) { d.node.MeasureConsensus(int(request.SampleCount), done) })
	response := &parakvv1.MeasureConsensusResponse{}
	for _, sample := range samples {
		response.SampleNanoseconds = append(response.SampleNanoseconds, uint64(sample))
	}
	return response, err
}

func (s *adminService) TransferLease(ctx context.Context, request *parakvv1.TransferLeaseRequest) (*parakvv1.TransferLeaseResponse, error) {
	d, err := s.server.getDriver()
	if err != nil {
		return nil, err
	}
	rejection, err := frontend.WaitForCallback(ctx, d.backend, func(done func(error)) {
		d.node.TransferLease(kv.GroupID(request.GroupId), kv.NodeID(request.TargetNodeId), done)
	})
	if rejection != nil {
		return nil, status.Error(codes.FailedPrecondition, rejection.Error())
	}
	return &parakvv1.TransferLeaseResponse{}, err
}

func (s *adminService) AbandonNode(ctx context.Context, request *parakvv1.AbandonNodeRequest) (*parakvv1.AbandonNodeResponse, error) {
	d, err := s.server.getDriver()
	if err != nil {
		return nil, err
	}
	if err := checkAbandonmentRequest(request, d.node.GetDirectory().ActiveVersion); err != nil {
		return nil, err
	}
	// The second call prepares again, because it may arrive after the preparation has expired and the node has returned.
	id := kv.NodeID(request.NodeId)
	rejection, err := frontend.WaitForCallback(ctx, d.backend, func(done func(error)) { d.node.PrepareAbandonment(id, done) })
	if !request.Prepare && rejection == nil && err == nil {
		rejection, err = frontend.WaitForCallback(ctx, d.backend, func(done func(error)) { d.node.AbandonNode(id, done) })
	}
	if rejection != nil {
		return nil, status.Error(codes.FailedPrecondition, rejection.Error())
	}
	if err != nil || request.Prepare {
		return &parakvv1.AbandonNodeResponse{}, err
	}
	if !waitForAbandonmentRecord(ctx, d.node, id) {
		return &parakvv1.AbandonNodeResponse{IsRecordPending: true}, nil
	}
	_, err = frontend.WaitForCallback(ctx, d.backend, d.node.PersistAbandonmentTime)
	return &parakvv1.AbandonNodeResponse{}, err
}

// waitForAbandonmentRecord reports whether the directory has the abandonment of id. Earlier releases change their node ID offset only then.
func waitForAbandonmentRecord(ctx context.Context, n *node.Node, id kv.NodeID) bool {
	const recordTimeout, pollInterval = 10 * time.Second, 10 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, recordTimeout)
	defer cancel()
	for {
		if n.GetDirectory().HasAbandonedNode(id) {
			return true
		}
		if timers.SleepFor(ctx, pollInterval) != nil {
			return false
		}
	}
}

// checkAbandonmentRequest refuses the command of an earlier release, which abandons a node also beside one of v0.1.1.
func checkAbandonmentRequest(request *parakvv1.AbandonNodeRequest, activeVersion clusterversion.Version) error {
	if request.ReleasesChecked || activeVersion.HasGate(clusterversion.HistoryTimes) {
		return nil
	}
	return status.Error(codes.FailedPrecondition, "releases_checked is not set, although a node of v0.1.1 would continue feeds and snapshots across the abandonment; "+
		"use the command of release "+buildinfo.Release)
}

func (s *adminService) SetFaults(_ context.Context, request *parakvv1.SetFaultsRequest) (*parakvv1.SetFaultsResponse, error) {
	if !s.server.config.EnableFaultInjection {
		return nil, status.Error(codes.PermissionDenied, "the node was started without --enable-fault-injection")
	}
	d, err := s.server.getDriver()
	if err != nil {
		return nil, err
	}
	if max(request.SendDelayMicroseconds, request.SyncDelayMicroseconds) > maxDelayMicroseconds {
		return nil, status.Errorf(codes.InvalidArgument, "send_delay_microseconds=%d and sync_delay_microseconds=%d must not exceed %d",
			request.SendDelayMicroseconds, request.SyncDelayMicroseconds, maxDelayMicroseconds)
	}
	if offset := request.ClockOffsetMicroseconds; offset > maxClockOffsetMicroseconds || offset < -maxClockOffsetMicroseconds {
		return nil, status.Errorf(codes.InvalidArgument, "the magnitude of clock_offset_microseconds=%d exceeds %d", offset, maxClockOffsetMicroseconds)
	}
	if fraction := request.LostWriteFraction; !(fraction >= 0 && fraction <= 1) {
		return nil, status.Errorf(codes.InvalidArgument, "lost_write_fraction=%v must be between 0 and 1", fraction)
	}
	d.node.SetSendFilter(newSendFilter(d.node.GetID(), request))
	blocked := make([]kv.NodeID, len(request.BlockedNodeIds))
	for index, id := range request.BlockedNodeIds {
		blocked[index] = kv.NodeID(id)
	}
	d.transport.Load().SetFaults(blocked, time.Duration(request.SendDelayMicroseconds)*time.Microsecond)
	d.clockOffset.Store(request.ClockOffsetMicroseconds * int64(time.Microsecond))
	d.logSyncer.injectedDelay.Store(int64(request.SyncDelayMicroseconds) * int64(time.Microsecond))
	s.server.config.Logger.Warn("injected faults", "faults", request)
	return &parakvv1.SetFaultsResponse{}, nil
}
