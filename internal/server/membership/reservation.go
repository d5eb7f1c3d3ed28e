package membership

import (
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
)

// Reserve implements the Membership service.
func (m *Member) Reserve(ctx context.Context, request *parakvv1.ReserveRequest) (*parakvv1.ReserveResponse, error) {
	requested := &reservation{initiatorStoreID: request.Initiator.GetStoreId(), initiatorAddress: request.Initiator.GetAddress()}
	if err := codec.Decode(request.Directory, &requested.directory); err != nil {
		return nil, status.Errorf(codes.InvalidArgument, "directory: %v", err)
	}
	if findStore(&requested.directory, m.storeID) == nil {
		return nil, status.Errorf(codes.Aborted, "store_id=%016x at address=%s is not a founder; the node was replaced during init", m.storeID, m.config.Address)
	}
	if current, _ := m.getRecord(); current.clusterID == 0 && current.reservation != nil {
		pool := adminclient.Pool{Credentials: m.config.Credentials}
		defer pool.Close()
		if moved := findStore(&requested.directory, current.reservation.initiatorStoreID); moved != nil {
			m.probedAddresses.addAddress(moved.StoreID, moved.Address)
		}
		m.resolveReservation(ctx, &pool, current.reservation)
	}

	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.record.clusterID != 0 {
		return nil, newInitializedError(m.describeRecord(m.record))
	}
	if held := m.record.reservation; held != nil && !held.isSupersededBy(&requested.directory) {
		return nil, status.Errorf(codes.Aborted, "the node at address=%s is reserved by another init, which the node at address=%s has not finished",
			m.config.Address, held.initiatorAddress)
	}
	if err := checkPeerProtocol(request.Initiator); err != nil {
		return nil, err
	}
	return &parakvv1.ReserveResponse{}, convertFailure(m.saveRecord(record{storeID: m.storeID, reservation: requested}))
}

// isSupersededBy reports whether next has a new store at the initiator's address, and all other initial
// members. Its attempt succeeds only if none of those has committed, so the lost initiator never gets a majority.
func (r *reservation) isSupersededBy(next *directory.Directory) bool {
	isOmitted := func(node directory.Node) bool {
		return node.StoreID != r.initiatorStoreID && findStore(next, node.StoreID) == nil
	}
	return findStore(next, r.initiatorStoreID) == nil && slices.Contains(DescribeCluster(next).Addresses, r.initiatorAddress) &&
		!slices.ContainsFunc(r.directory.Nodes, isOmitted)
}

// commitReservation adopts the existing cluster clusterID if the store is
// reserved for it.
func (m *Member) commitReservation(clusterID uint64) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	held := m.record.reservation
	if m.record.clusterID != 0 || held == nil || held.directory.ClusterID != clusterID {
		return nil
	}
	return m.saveRecord(record{storeID: m.storeID, clusterID: clusterID, reservation: held})
}

// resolveReservation commits or releases held if the outcome of its attempt can
// be learned. The caller read held before the probe starts, so the response cannot
// date from before the attempt.
func (m *Member) resolveReservation(ctx context.Context, pool *adminclient.Pool, held *reservation) {
	responses := m.probeAll(ctx, pool, listDistinct(m.listStoreAddresses(&directory.Node{StoreID: held.initiatorStoreID, Address: held.initiatorAddress})), false)
	index := slices.IndexFunc(responses, func(response *parakvv1.ProbeResponse) bool {
		return response.GetMember().GetStoreId() == held.initiatorStoreID
	})
	if index < 0 {
		// Any initial member that has learned of a commit reports the cluster's ID.
		m.probeAll(ctx, pool, DescribeCluster(&held.directory).Addresses, false)
		return
	}
	if initiator, clusterID := responses[index], held.directory.ClusterID; initiator.PendingClusterId == clusterID || initiator.Member.ClusterId == clusterID {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.record.reservation == held {
		// WaitForAdmission reports a failed save.
		_ = m.saveRecord(record{storeID: m.storeID})
	}
}

func newInitializedError(member *parakvv1.Member) error {
	return status.Errorf(codes.AlreadyExists, "the node at address=%s already belongs to cluster_id=%016x", member.Address, member.ClusterId)
}
