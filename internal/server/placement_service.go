package server

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/cluster/placement"
	"github.com/lemonfield-pay/parakv/internal/node"
	"github.com/lemonfield-pay/parakv/internal/node/control"
	"github.com/lemonfield-pay/parakv/internal/server/frontend"
)

const (
	// A rejection must last for rejectionTimeout, because a lease in transit or a
	// node that has just restarted causes one for a moment.
	rejectionTimeout       = 3 * time.Second
	rejectionRetryInterval = 200 * time.Millisecond
	maxSplitKeyCount       = 10_000
)

// placementService implements the Placement service.
type placementService struct {
	parakvv1.UnimplementedPlacementServer
	server *Server
}

// getDriver fails with UNAVAILABLE, so that the caller asks another node.
func (s *placementService) getDriver() (*driver, error) {
	d, err := s.server.getDriver()
	if err != nil {
		return nil, status.Error(codes.Unavailable, status.Convert(err).Message())
	}
	return d, nil
}

func (s *placementService) GetLayout(ctx context.Context, _ *parakvv1.GetLayoutRequest) (*parakvv1.Layout, error) {
	loadReport, err := s.collectLoadReportAfter(ctx, (*node.Node).RefreshDirectory)
	if err != nil {
		return nil, err
	}
	return loadReport.DescribeLayout(), nil
}

// collectLoadReportAfter asks the nodes of the directory that update has published.
func (s *placementService) collectLoadReportAfter(ctx context.Context, update func(n *node.Node, done func(error))) (*placement.LoadReport, error) {
	if err := s.changeDirectory(ctx, update); err != nil {
		return nil, err
	}
	d, err := s.getDriver()
	if err != nil {
		return nil, err
	}
	return frontend.WaitForCallback(ctx, d.backend, d.node.CollectLoadReport)
}

func (s *placementService) SetNodeState(ctx context.Context, request *parakvv1.SetNodeStateRequest) (*parakvv1.SetNodeStateResponse, error) {
	states := []directory.NodeState{directory.NodeActive, directory.NodeDraining, directory.NodeDecommissioning}
	index := slices.IndexFunc(states, func(state directory.NodeState) bool { return placement.ConvertNodeState(state) == request.State })
	if index < 0 {
		return nil, status.Errorf(codes.InvalidArgument, "state=%v must be one of %v", request.State, states)
	}
	for deadline := time.Now().Add(rejectionTimeout); ; time.Sleep(rejectionRetryInterval) {
		err := s.changeDirectory(ctx, func(n *node.Node, done func(error)) {
			n.SetNodeStateAfter(request.ObservedDirectoryVersion, kv.NodeID(request.NodeId), states[index], done)
		})
		if status.Code(err) != codes.FailedPrecondition || time.Now().After(deadline) {
			return &parakvv1.SetNodeStateResponse{}, err
		}
	}
}

func (s *placementService) SplitRanges(ctx context.Context, request *parakvv1.SplitRangesRequest) (*parakvv1.SplitRangesResponse, error) {
	if len(request.Keys) == 0 || len(request.Keys) > maxSplitKeyCount {
		return nil, status.Errorf(codes.InvalidArgument, "key_count=%d must be between 1 and %d", len(request.Keys), maxSplitKeyCount)
	}
	for index, key := range request.Keys {
		if failure := parakvv1.ValidateKey(key); failure != nil {
			return nil, status.Errorf(codes.InvalidArgument, "keys[%d]: %s", index, failure.Message)
		}
	}
	split := func(current *directory.Directory) (*directory.Directory, error) {
		next := current.MakeSuccessor()
		_, err := next.SplitRanges(request.Keys...)
		return next, err
	}
	response := &parakvv1.SplitRangesResponse{}
	err := s.changeDirectory(ctx, func(n *node.Node, done func(error)) {
		n.EditDirectory(split, func(current, _ *directory.Directory) bool {
			response.RangeCount = uint32(len(current.Ranges))
			return !slices.ContainsFunc(request.Keys, func(key []byte) bool {
				boundary := current.FindBoundary(key)
				return boundary == nil || boundary.Origin != directory.BoundaryFixed
			})
		}, done)
	})
	if err != nil {
		return nil, err
	}
	return response, nil
}

func (s *placementService) UpdateSettings(ctx context.Context, changes *parakvv1.PlacementSettings) (*parakvv1.PlacementSettings, error) {
	d, err := s.getDriver()
	if err != nil {
		return nil, err
	}
	if err := placement.CheckSettings(d.node.GetDirectory(), changes); err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	var settings directory.Settings
	err = s.changeDirectory(ctx, func(n *node.Node, done func(error)) {
		n.EditDirectory(
			func(current *directory.Directory) (*directory.Directory, error) {
				next := placement.UpdateSettings(current, changes)
				return next, next.RecordCommand(directory.SettingsSubject, changes.ObservedDirectoryVersion)
			},
			func(current, next *directory.Directory) bool {
				settings = current.Settings
				return settings == next.Settings
			}, done)
	})
	if err != nil {
		return nil, err
	}
	return placement.DescribeSettings(settings), nil
}

// changeDirectory runs change and converts its result to a status.
func (s *placementService) changeDirectory(ctx context.Context, change func(n *node.Node, done func(error))) error {
	d, err := s.getDriver()
	if err != nil {
		return err
	}
	rejection, err := frontend.WaitForCallback(ctx, d.backend, func(done func(error)) { change(d.node, done) })
	switch {
	case errors.Is(rejection, control.ErrSystemGroupUnavailable):
		return status.Error(codes.Unavailable, rejection.Error())
	case errors.Is(rejection, directory.ErrCommandSuperseded):
		return status.Error(codes.Aborted, rejection.Error())
	case rejection != nil:
		return status.Error(codes.FailedPrecondition, rejection.Error())
	}
	return err
}
