package adminclient

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc/status"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// Verify runs a verification on any node that responds, and passes each report before the final one to
// showProgress. It fails if that node stops or is silent for contactTimeout, and may then be repeated.
func (p *Placement) Verify(ctx context.Context, request *parakvv1.VerifyRequest, showProgress func(*parakvv1.VerificationReport)) (*parakvv1.VerificationReport, error) {
	// The call leaves a node that reaches the system group first in the addresses.
	if _, err := p.GetLayout(ctx); err != nil {
		return nil, err
	}
	address := p.addresses[0]
	connection, err := p.pool.GetConnection(address)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silenceTimer := time.AfterFunc(contactTimeout, func() {
		cancel(fmt.Errorf("the node at %s sent no progress within timeout=%v", address, contactTimeout))
	})
	defer silenceTimer.Stop()
	stream, err := parakvv1.NewVerificationClient(connection).Verify(ctx, request)
	for err == nil {
		var report *parakvv1.VerificationReport
		report, err = stream.Recv()
		if report.GetIsFinished() {
			return report, nil
		}
		if err == nil {
			silenceTimer.Reset(contactTimeout)
			showProgress(report)
		}
	}
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	return nil, fmt.Errorf("verify on the node at %s: %s", address, status.Convert(err).Message())
}
