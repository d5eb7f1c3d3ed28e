package server

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/node/verification"
	"github.com/lemonfield-pay/parakv/internal/server/frontend"
)

const verificationProgressInterval = time.Second

var keepChoices = map[parakvv1.KeepChoice]verification.Choice{
	parakvv1.KeepChoice_KEEP_CHOICE_UNSPECIFIED: verification.KeepNeither,
	parakvv1.KeepChoice_KEEP_CHOICE_ROWS:        verification.KeepRows,
	parakvv1.KeepChoice_KEEP_CHOICE_DELETIONS:   verification.KeepDeletions,
}

// verificationService implements the Verification service.
type verificationService struct {
	parakvv1.UnimplementedVerificationServer
	server *Server
}

func (s *verificationService) Verify(request *parakvv1.VerifyRequest, stream grpc.ServerStreamingServer[parakvv1.VerificationReport]) error {
	choice, isKnown := keepChoices[request.Keep]
	if !isKnown {
		return status.Errorf(codes.InvalidArgument, "keep=%d is unknown", request.Keep)
	}
	spans, err := selectVerifiedSpans(request)
	if err != nil {
		return err
	}
	d, err := s.server.getDriver()
	if err != nil {
		return err
	}
	finished := make(chan verification.Report, 1)
	run := d.node.StartVerification(kv.MakeSpanSet(spans), choice, func(report verification.Report) { finished <- report })
	defer run.Cancel()
	for ticks := time.Tick(verificationProgressInterval); err == nil; {
		select {
		case report := <-finished:
			return stream.Send(convertFinalReport(&report))
		case <-ticks:
			err = sendVerificationProgress(stream.Context(), d, run, stream.Send)
		}
	}
	return err
}

// sendVerificationProgress fails once the call has ended or the node has stopped.
func sendVerificationProgress(ctx context.Context, d *driver, run *verification.Run, send func(*parakvv1.VerificationReport) error) error {
	progress, err := frontend.WaitForCallback(ctx, d.backend, run.GetProgress)
	if err != nil {
		return err
	}
	return send(convertReportCounts(&progress))
}

func selectVerifiedSpans(request *parakvv1.VerifyRequest) (spans []kv.Span, err error) {
	for _, key := range request.Keys {
		if failure := parakvv1.ValidateKey(key); failure != nil {
			return nil, status.Error(codes.InvalidArgument, failure.Message)
		}
		spans = append(spans, kv.MakePointSpan(key))
	}
	for _, prefix := range request.Prefixes {
		spans = append(spans, kv.MakePrefixSpan(prefix))
	}
	switch {
	case len(spans) > 0:
		return kv.CloneSpans(spans), nil // The run may outlive the request's buffer.
	case request.Keep != parakvv1.KeepChoice_KEEP_CHOICE_UNSPECIFIED:
		return nil, status.Error(codes.InvalidArgument, "keep needs at least one key or prefix to which it applies")
	default:
		return []kv.Span{{}}, nil
	}
}

func convertReportCounts(report *verification.Report) *parakvv1.VerificationReport {
	return &parakvv1.VerificationReport{
		GroupCount: uint32(report.GroupCount), VerifiedGroupCount: uint32(report.VerifiedGroupCount), RowCount: report.RowCount, ByteCount: report.ByteCount,
		RepairedRowCount: report.RepairedRowCount, UnresolvedRowCount: report.UnresolvedRowCount,
	}
}

func convertFinalReport(report *verification.Report) *parakvv1.VerificationReport {
	converted := convertReportCounts(report)
	converted.IsFinished, converted.Obstacles = true, report.Obstacles
	converted.HasDivergentDirectories, converted.HasUnresolvedRoutes = report.Routes.HasDivergentCopies, report.Routes.IsUnresolved
	for _, group := range report.Routes.MisroutedGroups {
		converted.MisroutedGroupIds = append(converted.MisroutedGroupIds, uint32(group))
	}
	for _, difference := range report.Differences {
		row := &parakvv1.RowDifference{
			GroupId: uint32(difference.Group), Key: difference.Key, Timestamp: uint64(difference.Timestamp), HasConflictingValues: difference.HasConflictingValues,
		}
		for _, node := range difference.Nodes {
			row.NodeIds = append(row.NodeIds, uint32(node))
		}
		converted.Differences = append(converted.Differences, row)
	}
	return converted
}
