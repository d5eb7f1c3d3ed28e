package server

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/server/access"
	"github.com/lemonfield-pay/parakv/internal/server/frontend"
)

const (
	// rangePageBytes keeps a page of ranges below gRPC's default 4 MiB.
	rangePageBytes     = 2 << 20
	rangeOverheadBytes = 16
)

// bulkService implements the Bulk service.
type bulkService struct {
	parakvv1.UnimplementedBulkServer
	server *Server
}

func (s *bulkService) ListRanges(ctx context.Context, request *parakvv1.ListRangesRequest) (*parakvv1.ListRangesResponse, error) {
	d, err := s.server.getDriver()
	if err != nil {
		return nil, err
	}
	layout := d.node.GetDirectory()
	return buildRangePage(layout.Ranges, layout.FindRangeIndex(request.Start), access.GetCaller(ctx).MayRead, rangePageBytes), nil
}

// buildRangePage lets no boundary that the caller may not read affect the start or the end of the page.
func buildRangePage(ranges []directory.Range, firstIndex int, mayRead func(key []byte) bool, pageBytes int) *parakvv1.ListRangesResponse {
	for firstIndex > 0 && !mayRead(ranges[firstIndex].Start) {
		firstIndex--
	}
	response, byteCount := &parakvv1.ListRangesResponse{}, 0
	for _, keyRange := range ranges[firstIndex:] {
		if len(keyRange.Start) > 0 && !mayRead(keyRange.Start) {
			continue
		}
		if byteCount += len(keyRange.Start) + rangeOverheadBytes; byteCount > pageBytes {
			response.NextStart = keyRange.Start
			break
		}
		response.Ranges = append(response.Ranges, &parakvv1.RangeStart{Start: keyRange.Start, GroupId: uint32(keyRange.Group)})
	}
	return response
}

func (s *bulkService) HoldHistory(ctx context.Context, request *parakvv1.HoldHistoryRequest) (*parakvv1.HoldHistoryResponse, error) {
	if maximum := uint64(parakvv1.MaxHistoryHold.Microseconds()); request.DurationMicroseconds > maximum {
		return nil, frontend.ConvertError(parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT,
			"duration_microseconds=%d exceeds %d", request.DurationMicroseconds, maximum))
	}
	return &parakvv1.HoldHistoryResponse{}, s.runChange(ctx, func(d *driver, done func(*parakvv1.Error)) {
		d.node.HoldHistoryAfter(request.ObservedDirectoryVersion, request.HoldId, hlc.Timestamp(request.ReadTimestamp),
			time.Duration(request.DurationMicroseconds)*time.Microsecond, done)
	})
}

func (s *bulkService) GetRestore(ctx context.Context, request *parakvv1.GetRestoreRequest) (*parakvv1.GetRestoreResponse, error) {
	d, err := s.server.getDriver()
	if err != nil {
		return nil, err
	}
	current := d.node.GetDirectory()
	// Only v0.1.1 ignores an abandonment, and a directory whose version excludes that release has all that precede the finalization.
	isCacheSufficient := current.ActiveVersion.HasGate(clusterversion.HistoryTimes) && !current.HasUndatedAbandonment()
	if !request.GetAllowsCachedDirectory() || !isCacheSufficient {
		if failure, err := frontend.WaitForCallback(ctx, d.backend, d.node.RefreshDirectory); err != nil {
			return nil, err
		} else if failure != nil {
			return nil, frontend.ConvertError(parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "%v", failure))
		}
		current = d.node.GetDirectory()
	}
	// The step is complete only through an earlier reading of the clock.
	clusterTime := d.node.ReadClusterTime()
	lastRuleChange, previousRuleChange := current.GetRuleChangeTimes()
	response := &parakvv1.GetRestoreResponse{
		EndedRestoreId: current.Maintenance.EndedRestoreID, DirectoryVersion: current.Version,
		ClusterTime: uint64(clusterTime), ClockStep: describeStep(d.node.GetClockStep()), RestoreStep: describeStep(current.GetRestoreStep()),
		LastRuleChangeTimestamp: uint64(lastRuleChange), PreviousRuleChangeTimestamp: uint64(previousRuleChange),
		ActiveClusterVersion: uint32(current.ActiveVersion),
	}
	for _, step := range d.node.GetStepHistory() {
		response.StepHistory = append(response.StepHistory, describeStep(step))
	}
	addAbandonmentTimes(response, current, d.node.GetAbandonmentHorizon(), d.node.HasUnrecordedAbandonment(current))
	if current.Maintenance.HistoryStart.Microseconds() != 0 {
		response.HistoryStart = uint64(current.Maintenance.HistoryStart)
	}
	if !current.IsRestoreProvisional() {
		response.RestoreId, response.RestoredThrough = current.Maintenance.RestoreID, uint64(current.Maintenance.RestoredThrough)
	}
	return response, nil
}

// addAbandonmentTimes takes the node's GetAbandonmentHorizon and HasUnrecordedAbandonment.
func addAbandonmentTimes(response *parakvv1.GetRestoreResponse, d *directory.Directory, horizon hlc.Timestamp, hasUnrecordedAbandonment bool) {
	latest := uint64(max(d.GetAbandonmentTime(), horizon))
	late := uint64(d.GetLateAbandonmentTime())
	if !d.HasLateAbandonmentTime() {
		late = latest
	}
	var original []uint64
	for _, abandonment := range d.Abandonments {
		original = append(original, cmp.Or(uint64(abandonment.GetRecordedTime()), late))
	}
	if hasUnrecordedAbandonment {
		original = append(original, latest)
	}
	response.AbandonmentTimestamp, response.LateAbandonmentTimestamp, response.OriginalAbandonmentTimestamps = latest, late, original
}

func describeStep(step hlc.Step) *parakvv1.ClockStep {
	return &parakvv1.ClockStep{EndTimestamp: uint64(step.End), DurationMicroseconds: uint64(max(step.Duration, 0).Microseconds())}
}

func (s *bulkService) SetRestore(ctx context.Context, request *parakvv1.SetRestoreRequest) (*parakvv1.SetRestoreResponse, error) {
	if request.RestoreId == 0 {
		return nil, frontend.ConvertError(parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT, "restore_id is 0"))
	}
	d, err := s.server.getDriver()
	if err != nil {
		return nil, err
	}
	if clusterID := d.node.GetDirectory().ClusterID; clusterID != request.ClusterId {
		return nil, frontend.ConvertError(parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT, "cluster_id=%016x, but this is cluster %016x", request.ClusterId, clusterID))
	}
	if request.Closed {
		if err := s.requireClosedOrEmpty(ctx, d); err != nil {
			return nil, err
		}
	}
	return &parakvv1.SetRestoreResponse{}, s.runChange(ctx, func(d *driver, done func(*parakvv1.Error)) {
		d.node.SetRestoreAfter(request, func() bool { return ctx.Err() != nil }, done)
	})
}

func (s *bulkService) RecordRestoreParts(ctx context.Context, request *parakvv1.RecordRestorePartsRequest) (*parakvv1.RecordRestorePartsResponse, error) {
	response := &parakvv1.RecordRestorePartsResponse{}
	err := s.runChange(ctx, func(d *driver, done func(*parakvv1.Error)) {
		parts := directory.RestoreParts{Count: request.PartCount, FinishedMask: request.FinishedPartMask, Until: request.UntilTimestamp}
		d.node.RecordRestoreParts(request.RestoreId, parts, func(recorded directory.RestoreParts, failure *parakvv1.Error) {
			response.FinishedPartMask = recorded.FinishedMask
			done(failure)
		})
	})
	if err != nil {
		return nil, err
	}
	return response, nil
}

func (s *bulkService) AdvanceRestore(ctx context.Context, request *parakvv1.AdvanceRestoreRequest) (*parakvv1.AdvanceRestoreResponse, error) {
	return &parakvv1.AdvanceRestoreResponse{}, s.runChange(ctx, func(d *driver, done func(*parakvv1.Error)) { d.node.AdvanceRestore(request, done) })
}

// requireClosedOrEmpty repeats the check of `parakv restore`, because clients may have begun to use
// the cluster while its request was in transit.
func (s *bulkService) requireClosedOrEmpty(ctx context.Context, d *driver) error {
	if state, err := s.GetRestore(ctx, nil); err != nil || state.RestoreId != 0 {
		return err
	}
	for pageToken := []byte(nil); ; {
		request := &parakvv1.Request{
			TimeoutMicroseconds: frontend.GetTimeoutMicroseconds(ctx), Body: &parakvv1.Request_Scan{Scan: &parakvv1.ScanRequest{Limit: 1, PageToken: pageToken}},
			RestoreId: d.node.GetDirectory().Maintenance.RestoreID, // A closing may be provisional.
		}
		response, err := frontend.WaitForCallback(ctx, d.backend, func(respond func(*parakvv1.Response)) {
			d.node.Submit(request, func(response *parakvv1.Response) { respond(proto.CloneOf(response)) })
		})
		switch pageToken = response.GetScan().GetNextPageToken(); {
		case err != nil:
			return err
		case response.GetError() != nil:
			return frontend.ConvertError(parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "the scan for rows failed: %s", response.GetError().Message))
		case len(response.GetScan().GetRows()) > 0:
			return frontend.ConvertError(parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_CONDITION_FAILED,
				"a restore needs an empty cluster, but this one has key=%.80q", response.GetScan().Rows[0].Key))
		case len(pageToken) == 0:
			return nil
		}
	}
}

func (s *bulkService) runChange(ctx context.Context, start func(*driver, func(*parakvv1.Error))) error {
	d, err := s.server.getDriver()
	if err != nil {
		return err
	}
	failure, err := frontend.WaitForCallback(ctx, d.backend, func(done func(*parakvv1.Error)) { start(d, done) })
	if failure != nil {
		return frontend.ConvertError(failure)
	}
	return err
}
