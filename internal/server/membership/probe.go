package membership

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/grpc"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/limits"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/network/certs"
)

const probeTimeout = 2 * time.Second

// Probe implements the Membership service.
func (m *Member) Probe(ctx context.Context, request *parakvv1.ProbeRequest) (*parakvv1.ProbeResponse, error) {
	response := &parakvv1.ProbeResponse{}
	if node := m.getNode(); node != nil {
		if caller := findStore(node.GetDirectory(), request.Caller.GetStoreId()); caller != nil {
			response.CallerStoreAddresses = m.listStoreAddresses(caller)
		}
		response.DirectoryChanges = listDirectoryChanges(ctx, node, request)
		response.IsCallerNodeIdReissued = isNodeIDReissued(node.GetDirectory(), request)
	}
	m.observeMember(request.Caller)
	if request.ProbeCaller {
		response.MemberAtCallerAddress = m.identifyProcess(ctx, request.Caller.GetAddress())
	}
	if request.ListAddresses {
		response.JoinAddresses = m.config.JoinAddresses
		response.SeenAddresses = m.probedAddresses.listAddresses()
	}
	// One critical section reads both IDs, so an attempt that commits is never
	// reported as neither pending nor committed.
	m.mutex.Lock()
	defer m.mutex.Unlock()
	response.Member = m.describeRecord(m.record)
	response.PendingClusterId = m.pendingClusterID
	response.Initialized = m.node != nil
	response.Precedence = m.getPrecedence(m.node)
	return response, convertFailure(m.failure)
}

// isNodeIDReissued is true only if d has all abandonments of the caller and a later one.
// Otherwise d itself may be the directory that was lost.
func isNodeIDReissued(d *directory.Directory, request *parakvv1.ProbeRequest) bool {
	holder := d.FindNode(kv.NodeID(request.CallerNodeId))
	return holder != nil && request.Caller.GetClusterId() == d.ClusterID && holder.StoreID != request.Caller.GetStoreId() &&
		d.HasHistoryID(request.CallerHistoryId) && request.CallerHistoryId != d.GetHistoryID(d.Version)
}

// observeMember takes in the state that another store reported in a probe.
func (m *Member) observeMember(other *parakvv1.Member) {
	if other == nil {
		return
	}
	m.probedAddresses.addAddress(other.StoreId, other.Address)
	// WaitForAdmission reports a failed save.
	_ = m.commitReservation(other.ClusterId)
}

// probeAll returns the response of each address, or nil where there was none.
func (m *Member) probeAll(ctx context.Context, pool *adminclient.Pool, addresses []string, listAddresses bool) []*parakvv1.ProbeResponse {
	responses, _ := m.sendProbes(ctx, pool, addresses, &parakvv1.ProbeRequest{Caller: m.describeSelf(), ListAddresses: listAddresses})
	return responses
}

// sendProbes returns a response or an error for each address.
func (m *Member) sendProbes(ctx context.Context, pool *adminclient.Pool, addresses []string, request *parakvv1.ProbeRequest) ([]*parakvv1.ProbeResponse, []error) {
	ctx, cancel := pool.StartTimeout(ctx, probeTimeout, addresses...)
	defer cancel()
	responses := make([]*parakvv1.ProbeResponse, len(addresses))
	failures := pool.CallEach(addresses, func(index int, connection *grpc.ClientConn) (err error) {
		responses[index], err = parakvv1.NewMembershipClient(connection).Probe(ctx, request, grpc.MaxCallRecvMsgSize(limits.MaxFrameBytes))
		m.observeMember(responses[index].GetMember())
		m.logRejection(addresses[index], err)
		return err
	})
	return responses, failures
}

// logRejection logs a TLS failure once, because the node would otherwise wait in silence.
func (m *Member) logRejection(address string, err error) {
	if rejection, isRejection := errors.AsType[*certs.RejectionError](err); isRejection {
		if _, isLogged := m.rejectedAddresses.LoadOrStore(address, true); !isLogged {
			m.config.Logger.Warn("no TLS connection to another node", "address", address, "error", rejection)
		}
	}
}

// discoverNodes probes addresses and every address that a response lists. The
// result has a nil response for an address that did not respond.
func (m *Member) discoverNodes(ctx context.Context, pool *adminclient.Pool, addresses []string) map[string]*parakvv1.ProbeResponse {
	responses := map[string]*parakvv1.ProbeResponse{}
	for {
		addresses = slices.DeleteFunc(listDistinct(addresses), func(address string) bool {
			_, probed := responses[address]
			return probed
		})
		if len(addresses) == 0 {
			return responses
		}
		var listed []string
		for index, response := range m.probeAll(ctx, pool, addresses, true) {
			responses[addresses[index]] = response
			listed = append(append(listed, response.GetJoinAddresses()...), response.GetSeenAddresses()...)
		}
		addresses = listed
	}
}
