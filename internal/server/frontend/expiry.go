package frontend

import (
	"context"
	"time"

	"google.golang.org/grpc"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/node"
	"github.com/lemonfield-pay/parakv/internal/node/expiry"
)

const (
	spanProgressInterval = time.Second
	// maxBeforeTimestampLead allows for a timestamp from another node's clock.
	maxBeforeTimestampLead = time.Second
)

type spanProgressStream = grpc.ServerStreamingServer[parakvv1.SpanProgress]

// expiryService implements the Expiry service.
type expiryService struct {
	parakvv1.UnimplementedExpiryServer
	frontend *Frontend
}

func (s *expiryService) ListExpiryRules(ctx context.Context, _ *parakvv1.ListExpiryRulesRequest) (*parakvv1.ExpiryRules, error) {
	b, err := s.frontend.GetBackend()
	if err != nil {
		return nil, err
	}
	refreshErr, err := WaitForCallback(ctx, b, b.node.RefreshDirectory)
	if err != nil {
		return nil, err
	} else if refreshErr != nil {
		return nil, ConvertError(parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "read the expiry rules: %v", refreshErr))
	}
	return describeExpiryRules(b.node.GetDirectory()), nil
}

func (s *expiryService) SetExpiryRule(ctx context.Context, request *parakvv1.SetExpiryRuleRequest) (*parakvv1.ExpiryRules, error) {
	if failure := parakvv1.ValidateExpiryRule(request.Rule); failure != nil {
		return nil, ConvertError(failure)
	}
	rule := directory.ExpiryRule{Prefix: string(request.Rule.Prefix), Age: time.Duration(request.Rule.AgeMicroseconds) * time.Microsecond}
	return s.replaceRule(ctx, rule, node.Precondition{ObservedVersion: request.ObservedDirectoryVersion, DeadlineMicroseconds: request.DeadlineMicroseconds})
}

func (s *expiryService) RemoveExpiryRule(ctx context.Context, request *parakvv1.RemoveExpiryRuleRequest) (*parakvv1.ExpiryRules, error) {
	if failure := parakvv1.ValidateDeletionPrefix(request.Prefix); failure != nil {
		return nil, ConvertError(failure)
	}
	return s.replaceRule(ctx, directory.ExpiryRule{Prefix: string(request.Prefix)}, node.Precondition{ObservedVersion: request.ObservedDirectoryVersion})
}

func (s *expiryService) replaceRule(ctx context.Context, rule directory.ExpiryRule, precondition node.Precondition) (*parakvv1.ExpiryRules, error) {
	b, err := s.frontend.GetBackend()
	if err != nil {
		return nil, err
	}
	failure, err := WaitForCallback(ctx, b, func(done func(*parakvv1.Error)) { b.node.ReplaceExpiryRule(rule, precondition, done) })
	if err != nil {
		return nil, err
	} else if failure != nil {
		return nil, ConvertError(failure)
	}
	s.frontend.Logger.Info("changed an expiry rule", "prefix", rule.Prefix, "age", rule.Age)
	return describeExpiryRules(b.node.GetDirectory()), nil
}

func describeExpiryRules(d *directory.Directory) *parakvv1.ExpiryRules {
	rules := &parakvv1.ExpiryRules{DirectoryVersion: d.Version}
	for _, rule := range d.ExpiryRules {
		rules.Rules = append(rules.Rules, &parakvv1.ExpiryRule{Prefix: []byte(rule.Prefix), AgeMicroseconds: uint64(rule.Age.Microseconds())})
	}
	return rules
}

func (s *expiryService) CountRows(request *parakvv1.RowSelection, stream spanProgressStream) error {
	return s.runSpanDeletion(request, true, stream)
}

func (s *expiryService) DeleteSpan(request *parakvv1.RowSelection, stream spanProgressStream) error {
	// If the node chose the timestamp, a delayed call could delete rows that were written after its caller had finished.
	if request.BeforeTimestamp == 0 {
		return ConvertError(parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT, "before_timestamp is 0, expected that of a response of CountRows"))
	}
	return s.runSpanDeletion(request, false, stream)
}

func (s *expiryService) runSpanDeletion(request *parakvv1.RowSelection, isCountOnly bool, stream spanProgressStream) error {
	if failure := parakvv1.ValidateDeletionPrefix(request.Prefix); failure != nil {
		return ConvertError(failure)
	}
	b, err := s.frontend.GetBackend()
	if err != nil {
		return err
	}
	before, err := b.chooseBeforeTimestamp(stream.Context(), request)
	if err != nil {
		return err
	}
	if lead := hlc.Timestamp(request.BeforeTimestamp).Sub(before); !isCountOnly && lead > maxBeforeTimestampLead {
		return ConvertError(parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT, "before_timestamp=%d is %v in the future", request.BeforeTimestamp, lead))
	}
	sendProgress := func(progress expiry.Progress, isFinished bool) error {
		if progress.Failure != nil {
			return ConvertError(progress.Failure)
		}
		return stream.Send(&parakvv1.SpanProgress{
			BeforeTimestamp: uint64(before), RowCount: progress.RowCount, SampleKeys: progress.SampleKeys, IsFinished: isFinished, StallCause: progress.StallCause,
		})
	}
	if err := sendProgress(expiry.Progress{}, false); err != nil {
		return err
	}
	if !isCountOnly {
		s.frontend.Logger.Info("deleting a span", "prefix", string(request.Prefix), "before_timestamp", uint64(before))
	}
	finished := make(chan expiry.Progress, 1)
	selection := expiry.Selection{Prefix: request.Prefix, Before: before, IsCountOnly: isCountOnly}
	deletion := b.node.StartSpanDeletion(selection, func(progress expiry.Progress) { finished <- progress })
	defer deletion.Cancel()
	for ticks := time.Tick(spanProgressInterval); err == nil; {
		select {
		case progress := <-finished:
			return sendProgress(progress, true)
		case <-ticks:
			var progress expiry.Progress
			progress, err = WaitForCallback(stream.Context(), b, deletion.GetProgress)
			if err == nil {
				err = sendProgress(progress, false)
			}
		case <-stream.Context().Done():
			err = stream.Context().Err()
		case <-s.frontend.Draining.Done():
			err = errNodeStopped
		}
	}
	return err
}

// chooseBeforeTimestamp opens a snapshot, whose timestamp is at or above every commit in the span that was acknowledged before the call.
func (b *Backend) chooseBeforeTimestamp(ctx context.Context, request *parakvv1.RowSelection) (hlc.Timestamp, error) {
	response, err := WaitForCallback(ctx, b, func(done func(*parakvv1.Response)) { b.node.OpenDeletionSnapshot(request.Prefix, done) })
	if failure := response.GetError(); failure != nil {
		return 0, ConvertError(failure)
	}
	before := response.GetOpenSnapshot().GetReadTimestamp() + 1
	if request.BeforeTimestamp != 0 {
		before = min(before, request.BeforeTimestamp)
	}
	return hlc.Timestamp(before), err
}
