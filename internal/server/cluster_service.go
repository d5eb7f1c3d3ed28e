package server

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/cluster/settings"
	"github.com/lemonfield-pay/parakv/internal/cluster/upgrade"
	"github.com/lemonfield-pay/parakv/internal/node"
)

// clusterService implements the Cluster service.
type clusterService struct {
	parakvv1.UnimplementedClusterServer
	placement placementService
}

func (s *clusterService) GetSettings(ctx context.Context, _ *parakvv1.GetSettingsRequest) (*parakvv1.ClusterSettings, error) {
	return s.readSettingsAfter(ctx, (*node.Node).RefreshDirectory)
}

func (s *clusterService) SetSettings(ctx context.Context, request *parakvv1.SetSettingsRequest) (*parakvv1.ClusterSettings, error) {
	if err := settings.CheckChanges(request.Settings); err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	applyChanges := func(stored *directory.Settings) { settings.ApplyChanges(request.Settings, stored) }
	changed, err := s.readSettingsAfter(ctx, func(n *node.Node, done func(error)) {
		n.ChangeSettings(applyChanges, node.Precondition{ObservedVersion: request.ObservedDirectoryVersion, DeadlineMicroseconds: request.DeadlineMicroseconds}, done)
	})
	if err == nil && request.Settings.GetChangeRetentionMicroseconds() != 0 {
		err = s.waitForChangeRecording(ctx)
	}
	return changed, err
}

// waitForChangeRecording makes sure that the feed has every commit after the response.
func (s *clusterService) waitForChangeRecording(ctx context.Context) error {
	d, err := s.placement.getDriver()
	if err == nil {
		err = d.backend.WaitForChangeRecording(ctx)
	}
	if err != nil {
		return status.Errorf(codes.Unavailable, "change_retention is set, but not every group records its changes yet: %s", status.Convert(err).Message())
	}
	return nil
}

// readSettingsAfter returns the settings of the directory that update has published.
func (s *clusterService) readSettingsAfter(ctx context.Context, update func(n *node.Node, done func(error))) (*parakvv1.ClusterSettings, error) {
	var updated *node.Node
	err := s.placement.changeDirectory(ctx, func(n *node.Node, done func(error)) {
		updated = n
		update(n, done)
	})
	if err != nil {
		return nil, err
	}
	return settings.DescribeSettings(updated.GetDirectory().Settings), nil
}

func (s *clusterService) GetUpgradeStatus(ctx context.Context, _ *parakvv1.GetUpgradeStatusRequest) (*parakvv1.UpgradeStatus, error) {
	return s.readUpgradeStatusAfter(ctx, (*node.Node).RefreshDirectory)
}

func (s *clusterService) FinalizeUpgrade(ctx context.Context, _ *parakvv1.FinalizeUpgradeRequest) (*parakvv1.UpgradeStatus, error) {
	return s.readUpgradeStatusAfter(ctx, (*node.Node).FinalizeUpgrade)
}

func (s *clusterService) readUpgradeStatusAfter(ctx context.Context, update func(n *node.Node, done func(error))) (*parakvv1.UpgradeStatus, error) {
	reports, err := s.placement.collectLoadReportAfter(ctx, update)
	if err != nil {
		return nil, err
	}
	return upgrade.DescribeStatus(reports), nil
}
