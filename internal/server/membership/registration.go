package membership

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/cluster/placement"
	"github.com/lemonfield-pay/parakv/internal/network/transport"
)

const announcementInterval = 500 * time.Millisecond

var joinRejectionErrors = map[parakvv1.JoinRejection]error{
	parakvv1.JoinRejection_JOIN_REJECTION_ABANDONED:      placement.ErrNodeAbandoned,
	parakvv1.JoinRejection_JOIN_REJECTION_DECOMMISSIONED: placement.ErrNodeDecommissioned,
	parakvv1.JoinRejection_JOIN_REJECTION_RETIRED:        placement.ErrStoreRetired,
}

// Join implements the Membership service. Only INVALID_ARGUMENT and a rejection are permanent.
func (m *Member) Join(ctx context.Context, request *parakvv1.JoinRequest) (*parakvv1.JoinResponse, error) {
	node := m.getNode()
	if node == nil {
		return nil, status.Errorf(codes.Unavailable, "the node at address=%s is not initialized", m.config.Address)
	}
	if err := checkRegistration(node.GetDirectory(), request.Member); err != nil {
		return nil, err
	}
	admission, err := m.registerStore(ctx, node, request)
	for rejection, cause := range joinRejectionErrors {
		if errors.Is(err, cause) {
			return &parakvv1.JoinResponse{Rejection: rejection}, nil
		}
	}
	if errors.Is(err, errIdentityConflict) || errors.Is(err, placement.ErrStoreRegistered) || errors.Is(err, clusterversion.ErrUnsupported) {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	} else if err != nil {
		return nil, convertFailure(err)
	}
	return &parakvv1.JoinResponse{NodeId: uint32(admission.NodeID), Directory: codec.Append(nil, admission.Directory)}, nil
}

// LookupAddress returns where to dial node. A recent probe counts besides the
// directory, because the system group cannot record a new address while it needs
// the moved node for its majority. The probe may have come from a copy of the
// store, so successive dials try both addresses.
func (m *Member) LookupAddress(node *directory.Node) string {
	addresses := m.listStoreAddresses(node)
	return addresses[rand.N(len(addresses))]
}

func (m *Member) listStoreAddresses(node *directory.Node) []string {
	if address, found := m.probedAddresses.findAddress(node.StoreID); found {
		return []string{node.Address, address}
	}
	return []string{node.Address}
}

// MaintainIdentity keeps this node's address in the directory, and announces it
// to every node that it can find while the directory has another. It returns why
// the node must stop: ctx has ended, or another process runs its store.
func (m *Member) MaintainIdentity(ctx context.Context, node Node) error {
	pool := adminclient.Pool{Credentials: m.config.Credentials}
	defer pool.Close()
	// The join addresses may belong to nodes that moved while this one was down.
	m.probeAll(ctx, &pool, m.config.JoinAddresses, false)
	for {
		hasMoved := getRegisteredAddress(node) != m.config.Address
		if hasMoved || !isServing(node) {
			if err := m.checkDuplicates(ctx, &pool, node); errors.Is(err, errIdentityConflict) {
				return err
			}
		} else {
			pool.Close() // It reconnects on demand.
		}
		if hasMoved {
			m.publishAddress(ctx, &pool, node)
		}
		if !sleep(ctx, announcementInterval, nil) {
			return context.Cause(ctx)
		}
	}
}

func (m *Member) publishAddress(ctx context.Context, pool *adminclient.Pool, node Node) {
	m.discoverNodes(ctx, pool, slices.Concat(m.config.JoinAddresses, DescribeCluster(node.GetDirectory()).Addresses))
	if !isServing(node) {
		return
	}
	err := waitForCallback(ctx, func(done func(error)) { node.RegisterAddress(m.config.Address, done) })
	if err != nil && ctx.Err() == nil {
		m.config.Logger.Warn("the new address is not registered yet; retrying", "address", m.config.Address, "error", err)
	}
}

// registerStore first verifies the address, because a new store displaces the node that had it.
func (m *Member) registerStore(ctx context.Context, node Node, request *parakvv1.JoinRequest) (*Admission, error) {
	member := request.Member
	if err := checkReachedMember(member, m.identifyProcess(ctx, member.Address)); err != nil {
		return nil, err
	}
	supported := clusterversion.Range{Min: clusterversion.Version(member.MinClusterVersion), Max: clusterversion.Version(member.MaxClusterVersion)}
	admission := &Admission{}
	return admission, waitForCallback(ctx, func(done func(error)) {
		node.RegisterNode(member.StoreId, request.QuarantinedStoreId, member.Address, member.Zone, supported, func(id kv.NodeID, d *directory.Directory, err error) {
			*admission = Admission{NodeID: id, Directory: d}
			done(err)
		})
	})
}

// waitForCallback returns the error that start passes to done, unless ctx ends first.
func waitForCallback(ctx context.Context, start func(done func(error))) error {
	result := make(chan error, 1)
	start(func(err error) { result <- err })
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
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
	return checkPeerProtocol(member)
}

// checkPeerProtocol rejects a store with whose node this one could exchange no frame.
func checkPeerProtocol(other *parakvv1.Member) error {
	if other.GetPeerProtocolVersion() != transport.ProtocolVersion {
		return status.Errorf(codes.InvalidArgument, "the node at address=%s reports peer_protocol_version=%d, expected %d; run the same release on all nodes",
			other.GetAddress(), other.GetPeerProtocolVersion(), transport.ProtocolVersion)
	}
	return nil
}
