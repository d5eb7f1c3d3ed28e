package membership

import (
	"context"
	"net"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/adminclient"
	"github.com/lemonfield-pay/parakv/internal/codec"
	"github.com/lemonfield-pay/parakv/internal/directory"
	"github.com/lemonfield-pay/parakv/internal/kv"
)

const announcementInterval = 500 * time.Millisecond

// Join implements the Membership service. Only INVALID_ARGUMENT is permanent.
func (m *Member) Join(ctx context.Context, request *parakvv1.JoinRequest) (*parakvv1.JoinResponse, error) {
	m.mutex.Lock()
	node := m.node
	m.mutex.Unlock()
	if node == nil {
		return nil, status.Errorf(codes.Unavailable, "the node at address=%s is not initialized", m.config.Address)
	}
	admission, err := registerStore(ctx, node, request.Member)
	if err != nil {
		return nil, err
	}
	return &parakvv1.JoinResponse{NodeId: uint32(admission.NodeID), Directory: codec.Append(nil, admission.Directory)}, nil
}

// LookupAddress returns where to dial node. A recent probe takes precedence
// over the directory, because the system group cannot record a new address
// while it needs the moved node for its majority.
func (m *Member) LookupAddress(node *directory.Node) string {
	if address, found := m.probedAddresses.findAddress(node.StoreID); found {
		return address
	}
	return node.Address
}

// PublishAddress blocks until the directory has this node's address or ctx
// ends. Meanwhile it announces the address to every node that it can find.
func (m *Member) PublishAddress(ctx context.Context, node Node) {
	pool := adminclient.Pool{Credentials: m.config.Credentials}
	defer pool.Close()
	// The join addresses may belong to nodes that moved while this one was down.
	m.probeAll(ctx, &pool, m.config.JoinAddresses, false)
	for node.GetDirectory().FindNode(node.GetID()).Address != m.config.Address {
		m.discoverNodes(ctx, &pool, slices.Concat(m.config.JoinAddresses, DescribeCluster(node.GetDirectory()).Addresses))
		if _, err := registerStore(ctx, node, m.describeSelf()); err != nil && ctx.Err() == nil {
			m.config.Logger.Warn("the new address is not registered yet; retrying", "address", m.config.Address, "error", err)
		}
		if !sleep(ctx, announcementInterval, nil) {
			return
		}
	}
}

func registerStore(ctx context.Context, node Node, member *parakvv1.Member) (Admission, error) {
	if err := checkRegistration(node.GetDirectory(), member); err != nil {
		return Admission{}, err
	}
	var admission Admission
	done := make(chan error, 1)
	node.RegisterNode(member.StoreId, member.Address, member.Zone, func(id kv.NodeID, d *directory.Directory, err error) {
		admission = Admission{NodeID: id, Directory: d}
		done <- err
	})
	select {
	case err := <-done:
		return admission, convertFailure(err)
	case <-ctx.Done():
		return Admission{}, status.FromContextError(ctx.Err()).Err()
	}
}

func checkRegistration(d *directory.Directory, member *parakvv1.Member) error {
	if member.GetClusterId() != d.ClusterID {
		return status.Errorf(codes.FailedPrecondition, "cluster_id=%016x, expected %016x", member.GetClusterId(), d.ClusterID)
	}
	if _, _, err := net.SplitHostPort(member.Address); err != nil || member.StoreId == 0 {
		return status.Errorf(codes.InvalidArgument, "address=%q must be HOST:PORT and store_id=%d must not be zero", member.Address, member.StoreId)
	}
	var zones []string
	for _, node := range d.Nodes {
		zones = append(zones, node.Zone)
	}
	if !slices.Contains(zones, member.Zone) {
		slices.Sort(zones)
		return status.Errorf(codes.InvalidArgument, "zone=%q is not one of the cluster's zones %q", member.Zone, slices.Compact(zones))
	}
	return nil
}
