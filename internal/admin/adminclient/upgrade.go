package adminclient

import (
	"context"
	"fmt"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/timers"
)

// voterCount is the number of a group's voters, each of which is in another zone.
const voterCount = 3

// GetUpgradeStatus returns the versions of the cluster and of each node.
func (p *Placement) GetUpgradeStatus(ctx context.Context) (status *parakvv1.UpgradeStatus, err error) {
	err = p.call(ctx, func(ctx context.Context, service directoryServices) (err error) {
		status, err = service.GetUpgradeStatus(ctx, &parakvv1.GetUpgradeStatusRequest{})
		return err
	})
	return status, err
}

// FinalizeUpgrade activates the version of the nodes' binaries, and waits until every reachable replica writes it,
// and one of each group is reachable.
func (p *Placement) FinalizeUpgrade(ctx context.Context) (status *parakvv1.UpgradeStatus, err error) {
	err = p.call(ctx, func(ctx context.Context, service directoryServices) (err error) {
		status, err = service.FinalizeUpgrade(ctx, &parakvv1.FinalizeUpgradeRequest{})
		return err
	})
	if err != nil {
		return nil, err
	}
	activeVersion := status.ActiveVersion
	for status.State == parakvv1.UpgradeState_UPGRADE_STATE_FINALIZING || mayOmitGroup(status) {
		err = timers.SleepFor(ctx, layoutPollInterval)
		if err == nil {
			status, err = p.GetUpgradeStatus(ctx)
		}
		if err != nil {
			return nil, fmt.Errorf("cluster_version=%d is active, but not every replica is known to write it; see 'parakv upgrade status': %w", activeVersion, err)
		}
	}
	return status, nil
}

// mayOmitGroup reports whether all voters of a group may be unreachable. The state then omits that group's pending comparison.
func mayOmitGroup(status *parakvv1.UpgradeStatus) bool {
	zones := map[string]bool{}
	for _, node := range status.Nodes {
		if !node.Reachable {
			zones[node.Zone] = true
		}
	}
	return len(zones) >= voterCount
}
