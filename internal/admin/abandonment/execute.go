package abandonment

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
	"github.com/lemonfield-pay/parakv/internal/admin/clusterstatus"
	"github.com/lemonfield-pay/parakv/internal/base/limits"
)

const (
	// prepareTimeout leaves time for the second call to arrive before the preparation expires.
	prepareTimeout = limits.AbandonmentPreparationDuration / 2
	// abandonTimeout includes a flush of each node's store.
	abandonTimeout = time.Minute
)

// CheckReleases fails while the plan has OutdatedNodeIDs.
func (p *Plan) CheckReleases() error {
	if len(p.OutdatedNodeIDs) == 0 {
		return nil
	}
	return fmt.Errorf("node %s runs v0.1.1 or earlier, or v0.1.2 or v0.2.1 at cluster version 1, so a reader could combine lost commits with later ones, "+
		"at once or after a rollback; first restart it with this release", clusterstatus.FormatNodeIDs(p.OutdatedNodeIDs))
}

// Execute calls every node that is up, in two phases. A node that returned in between could
// otherwise make one survivor quarantine its store while the other rejects that node.
func (p *Plan) Execute(ctx context.Context, pool *adminclient.Pool) error {
	if err := p.CheckReleases(); err != nil {
		return fmt.Errorf("no node was abandoned: %w", err)
	}
	if err := p.callNodes(ctx, pool, true, prepareTimeout); err != nil {
		return fmt.Errorf("no node was abandoned: %w", err)
	}
	if err := p.callNodes(ctx, pool, false, abandonTimeout); err != nil {
		return fmt.Errorf("not every node has confirmed the abandonment, which spreads from any that has; see 'parakv status': %w", err)
	}
	return nil
}

func (p *Plan) callNodes(ctx context.Context, pool *adminclient.Pool, isPreparation bool, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	// All calls are concurrent, because a sequence of flushes could outlast the preparations.
	var addresses []string
	for range p.NodeIDs {
		addresses = append(addresses, p.upAddresses...)
	}
	responses := make([]*parakvv1.AbandonNodeResponse, len(addresses))
	err := errors.Join(pool.CallEach(addresses, func(index int, connection *grpc.ClientConn) (err error) {
		request := &parakvv1.AbandonNodeRequest{NodeId: p.NodeIDs[index/len(p.upAddresses)], Prepare: isPreparation, ReleasesChecked: true}
		responses[index], err = parakvv1.NewAdminClient(connection).AbandonNode(ctx, request)
		return err
	})...)
	p.IsRecordPending = slices.ContainsFunc(responses, (*parakvv1.AbandonNodeResponse).GetIsRecordPending)
	return err
}
