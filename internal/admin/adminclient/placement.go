package adminclient

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/timers"
)

const (
	// placementCallTimeout covers a rejection's retries and a directory update.
	placementCallTimeout = 10 * time.Second
	// contactTimeout is how long calls go round the nodes while none can respond.
	contactTimeout     = 15 * time.Second
	layoutPollInterval = 200 * time.Millisecond
)

// directoryServices are the services of one node that read and change the directory.
type directoryServices struct {
	parakvv1.PlacementClient
	parakvv1.ClusterClient
	connection *grpc.ClientConn
}

// Placement calls the Placement and Cluster services on any node that responds. It learns the
// cluster's other nodes, so it outlives those that it started with. It belongs to
// one goroutine.
type Placement struct {
	pool *Pool
	// endpoints are the initial addresses, which may be load balancers.
	endpoints, addresses []string
}

// NewPlacement returns a client that starts with the nodes at addresses.
func (p *Pool) NewPlacement(addresses []string) *Placement {
	return &Placement{pool: p, endpoints: slices.Clone(addresses), addresses: slices.Clone(addresses)}
}

// call runs send on one node after another, until one gives a definite response.
func (p *Placement) call(ctx context.Context, send func(context.Context, directoryServices) error) error {
	if len(p.addresses) == 0 {
		return errors.New("endpoints is empty, expected HOST:PORT addresses")
	}
	rejections := TLSRejections{}
	for deadline, attemptCount := time.Now().Add(contactTimeout), 1; ; attemptCount++ {
		connection, err := p.pool.GetConnection(p.addresses[0])
		if err != nil {
			return err
		}
		callCtx, cancel := context.WithTimeout(ctx, placementCallTimeout)
		if p.pool.clusterID.Load() == 0 {
			_, err = p.pool.fetchCluster(callCtx, connection)
		}
		if err == nil {
			err = send(callCtx, directoryServices{parakvv1.NewPlacementClient(connection), parakvv1.NewClusterClient(connection), connection})
		}
		cancel()
		switch failure := status.Convert(err); {
		case err == nil:
			return nil
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case !slices.Contains([]codes.Code{codes.Unavailable, codes.DeadlineExceeded, codes.Canceled}, failure.Code()) &&
			!rejections.RecordIfMinority(p.addresses[0], err, len(p.addresses)):
			return errors.New(failure.Message())
		case time.Now().After(deadline):
			return fmt.Errorf("no response within timeout=%v; the node at %s reports: %s", contactTimeout, p.addresses[0], failure.Message())
		case p.pool.ReplaceFailedBackend(ctx, p.addresses[0], p.endpoints):
			continue
		}
		if p.addresses = append(p.addresses[1:], p.addresses[0]); attemptCount%len(p.addresses) == 0 {
			time.Sleep(layoutPollInterval)
		}
	}
}

// GetLayout load reports the cluster.
func (p *Placement) GetLayout(ctx context.Context) (layout *parakvv1.Layout, err error) {
	err = p.call(ctx, func(ctx context.Context, service directoryServices) (err error) {
		layout, err = service.GetLayout(ctx, &parakvv1.GetLayoutRequest{})
		return err
	})
	for _, node := range layout.GetNodes() {
		if node.Reachable && !slices.Contains(p.addresses, node.Address) {
			p.addresses = append(p.addresses, node.Address)
		}
	}
	return layout, err
}

// WaitForLayout polls until check returns true or an error.
func (p *Placement) WaitForLayout(ctx context.Context, check func(*parakvv1.Layout) (bool, error)) error {
	for {
		layout, err := p.GetLayout(ctx)
		if err != nil {
			return err
		}
		if isDone, err := check(layout); isDone || err != nil {
			return err
		}
		if err := timers.SleepFor(ctx, layoutPollInterval); err != nil {
			return err
		}
	}
}

// callWithVersion is call for a change, and passes send the current directory version. An attempt
// that timed out may still arrive, and that version keeps it from undoing a later command.
func (p *Placement) callWithVersion(ctx context.Context, send func(ctx context.Context, service directoryServices, version uint64) error) error {
	return p.call(ctx, func(ctx context.Context, service directoryServices) error {
		layout, err := service.GetLayout(ctx, &parakvv1.GetLayoutRequest{})
		if err != nil {
			return err
		}
		if err = send(ctx, service, layout.DirectoryVersion); status.Code(err) == codes.Aborted {
			return status.Error(codes.Unavailable, status.Convert(err).Message())
		}
		return err
	})
}

// SetNodeState returns once the directory has the state.
func (p *Placement) SetNodeState(ctx context.Context, nodeID uint32, state parakvv1.NodeState) error {
	return p.callWithVersion(ctx, func(ctx context.Context, service directoryServices, version uint64) error {
		_, err := service.SetNodeState(ctx, &parakvv1.SetNodeStateRequest{NodeId: nodeID, State: state, ObservedDirectoryVersion: version})
		return err
	})
}

// SplitRanges returns the cluster's new range count.
func (p *Placement) SplitRanges(ctx context.Context, keys [][]byte) (rangeCount uint32, err error) {
	err = p.call(ctx, func(ctx context.Context, service directoryServices) error {
		response, err := service.SplitRanges(ctx, &parakvv1.SplitRangesRequest{Keys: keys})
		rangeCount = response.GetRangeCount()
		return err
	})
	return rangeCount, err
}

// UpdateSettings returns all settings after the changes.
func (p *Placement) UpdateSettings(ctx context.Context, changes *parakvv1.PlacementSettings) (settings *parakvv1.PlacementSettings, err error) {
	err = p.callWithVersion(ctx, func(ctx context.Context, service directoryServices, version uint64) (err error) {
		request := proto.CloneOf(changes)
		request.ObservedDirectoryVersion = version
		settings, err = service.UpdateSettings(ctx, request)
		return err
	})
	return settings, err
}

// WaitUntilStable returns the layout once it has had its desired groups, none of
// them changing, for stablePeriod.
func (p *Placement) WaitUntilStable(ctx context.Context, stablePeriod time.Duration) (latest *parakvv1.Layout, err error) {
	var stableSince time.Time
	err = p.WaitForLayout(ctx, func(layout *parakvv1.Layout) (bool, error) {
		if layout.DirectoryVersion != latest.GetDirectoryVersion() || layout.ChangingGroupCount > 0 || layout.GroupCount != layout.DesiredGroupCount {
			stableSince = time.Now()
		}
		latest = layout
		return time.Since(stableSince) > stablePeriod, nil
	})
	return latest, err
}

// DrainNode returns once the node can be stopped. report receives its progress.
func (p *Placement) DrainNode(ctx context.Context, nodeID uint32, report func(*parakvv1.NodeLayout)) error {
	const draining = parakvv1.NodeState_NODE_STATE_DRAINING
	if err := p.changeNode(ctx, nodeID, draining, report, (*parakvv1.NodeLayout).GetDrained); err != nil {
		return err
	}
	// Another node may have failed meanwhile.
	return p.SetNodeState(ctx, nodeID, draining)
}

// DecommissionNode returns once the node has left. report receives its progress.
func (p *Placement) DecommissionNode(ctx context.Context, nodeID uint32, report func(*parakvv1.NodeLayout)) error {
	return p.changeNode(ctx, nodeID, parakvv1.NodeState_NODE_STATE_DECOMMISSIONING, report, func(node *parakvv1.NodeLayout) bool {
		return node.State == parakvv1.NodeState_NODE_STATE_DECOMMISSIONED
	})
}

func (p *Placement) changeNode(ctx context.Context, nodeID uint32, state parakvv1.NodeState, report func(*parakvv1.NodeLayout), isDone func(*parakvv1.NodeLayout) bool) error {
	if err := p.SetNodeState(ctx, nodeID, state); err != nil {
		return err
	}
	// A layout from another node may be older than the change, or than an earlier layout.
	var confirmedVersion uint64
	return p.WaitForLayout(ctx, func(layout *parakvv1.Layout) (bool, error) {
		index := slices.IndexFunc(layout.Nodes, func(node *parakvv1.NodeLayout) bool { return node.NodeId == nodeID })
		if index < 0 {
			return false, fmt.Errorf("node %d was replaced by a new node at its address", nodeID)
		}
		node := layout.Nodes[index]
		switch report(node); {
		case isDone(node):
			return true, nil
		case node.State == state:
			confirmedVersion = max(confirmedVersion, layout.DirectoryVersion)
		case confirmedVersion != 0 && layout.DirectoryVersion > confirmedVersion:
			return false, fmt.Errorf("node %d has state=%v, because it was restarted or changed by another command", nodeID, node.State)
		}
		return false, nil
	})
}
