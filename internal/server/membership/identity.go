package membership

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/tcpdial"
)

// restartProbeTimeout limits how long an unreachable node delays a restart at the registered address.
const restartProbeTimeout = 250 * time.Millisecond

// errIdentityConflict stops a process and leaves its data untouched. The other
// failures of an identity check are retried.
var errIdentityConflict = errors.New("identity conflict")

// The values of ProbeResponse.precedence. A running process ranks above a starting
// one, because peers may have recorded its run. The process ID breaks a tie.
const (
	precedenceStarting uint32 = iota
	precedenceStartingAtRegisteredAddress
	precedenceRunning
	precedenceRunningAtRegisteredAddress
	precedenceServing
)

// getPrecedence takes a nil node for a process that is starting.
func (m *Member) getPrecedence(node Node) uint32 {
	switch {
	case node == nil && m.startsAtRegisteredAddress.Load():
		return precedenceStartingAtRegisteredAddress
	case node == nil:
		return precedenceStarting
	case isServing(node):
		return precedenceServing
	case getRegisteredAddress(node) == m.config.Address:
		return precedenceRunningAtRegisteredAddress
	default:
		return precedenceRunning
	}
}

// isServing implies that peers accept this process and reach it at its address.
func isServing(node Node) bool { return node.IsReady() && !node.IsIsolated() }

func getRegisteredAddress(node Registration) string {
	return node.GetDirectory().FindNode(node.GetID()).Address
}

// VerifyIdentity blocks until node may be opened. It rejects a node that was registered in another zone,
// or whose address or store belongs to another process. A start makes any other copy of the store a
// rolled-back one: the host records the new run, and peers take its first heartbeat as a restart.
func (m *Member) VerifyIdentity(ctx context.Context, node Registration) error {
	if registered := node.GetDirectory().FindNode(node.GetID()); registered.Zone != m.config.Zone {
		return fmt.Errorf("zone=%q differs from zone=%q, in which node_id=%d joined the cluster", m.config.Zone, registered.Zone, registered.ID)
	}
	m.startsAtRegisteredAddress.Store(getRegisteredAddress(node) == m.config.Address)
	var loggedFailure string
	for {
		// A gRPC connection that has once timed out fails later calls at once, as if
		// a paused process had exited, so each attempt needs new connections.
		pool := adminclient.Pool{Credentials: m.config.Credentials}
		err := m.checkOwnAddress(ctx, &pool, node)
		if err == nil {
			err = m.checkDuplicates(ctx, &pool, node)
		}
		pool.Close()
		if err == nil || errors.Is(err, errIdentityConflict) {
			return cmp.Or(context.Cause(ctx), err)
		}
		if ctx.Err() == nil && err.Error() != loggedFailure {
			loggedFailure = err.Error()
			m.config.Logger.Warn("this node's identity is not verified yet; retrying", "error", err)
		}
		if !sleep(ctx, announcementInterval, nil) {
			return context.Cause(ctx)
		}
	}
}

// checkOwnAddress requires that the advertised address reaches this process. It
// falls back on other nodes, because a NAT may not route a host to itself.
func (m *Member) checkOwnAddress(ctx context.Context, pool *adminclient.Pool, node Registration) error {
	self := m.describeSelf()
	reached := m.probeAll(ctx, pool, []string{self.Address}, false)[0].GetMember()
	if reached == nil {
		responses, _ := m.sendProbes(ctx, pool, m.listContactAddresses(node), &parakvv1.ProbeRequest{Caller: self, ProbeCaller: true})
		for _, response := range responses {
			reached = cmp.Or(reached, response.GetMemberAtCallerAddress())
		}
	}
	return checkReachedMember(self, reached)
}

// identifyProcess returns the member that responds at address, or nil. It
// returns in time for the response to a probe.
func (m *Member) identifyProcess(ctx context.Context, address string) *parakvv1.Member {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout*3/4)
	defer cancel()
	pool := adminclient.Pool{Credentials: m.config.Credentials}
	defer pool.Close()
	return m.probeAll(ctx, &pool, []string{address}, false)[0].GetMember()
}

// checkReachedMember compares expected with the member at its address, which may be nil.
func checkReachedMember(expected, reached *parakvv1.Member) error {
	switch {
	case reached == nil:
		return fmt.Errorf("no node responds at the advertised address=%s", expected.Address)
	case reached.ProcessId != expected.ProcessId:
		return fmt.Errorf("%w: the advertised address=%s reaches another process, with store_id=%016x in zone=%q of cluster_id=%016x; give each node its own --advertise",
			errIdentityConflict, expected.Address, reached.StoreId, reached.Zone, reached.ClusterId)
	}
	return nil
}

// checkDuplicates requires that no other process runs this store at any address
// that this node or its contacts have for it, and that no other store has its node ID.
func (m *Member) checkDuplicates(ctx context.Context, pool *adminclient.Pool, node Registration) (err error) {
	addresses := []string{getRegisteredAddress(node), m.config.Address}
	timeout := probeTimeout
	if getRegisteredAddress(node) == m.config.Address {
		timeout = restartProbeTimeout
	}
	contactCtx, cancel := pool.StartTimeout(ctx, timeout, append(m.listContactAddresses(node), addresses...)...)
	defer cancel()
	d := node.GetDirectory()
	contacts, _ := m.sendProbes(contactCtx, pool, m.listContactAddresses(node),
		&parakvv1.ProbeRequest{Caller: m.describeSelf(), CallerNodeId: uint32(node.GetID()), CallerHistoryId: d.GetHistoryID(d.Version)})
	for _, response := range contacts {
		if response.GetIsCallerNodeIdReissued() {
			return fmt.Errorf("%w: an abandonment lost this node's join, and another store now has node_id=%d; "+
				"save the data directory, and start with an empty one to join as a new node", errIdentityConflict, node.GetID())
		}
		addresses = append(addresses, response.GetCallerStoreAddresses()...)
	}
	addresses = listDistinct(addresses)
	responses, failures := m.sendProbes(ctx, pool, addresses, &parakvv1.ProbeRequest{Caller: m.describeSelf()})
	for index, address := range addresses {
		other := responses[index].GetMember()
		switch isDuplicate := other.GetStoreId() == m.storeID && other.ProcessId != m.processID; {
		case isDuplicate && cmp.Or(cmp.Compare(responses[index].Precedence, m.getPrecedence(m.getNode())), cmp.Compare(other.ProcessId, m.processID)) > 0:
			return fmt.Errorf("%w: node_id=%d already runs at address=%s on a copy of this data directory; to add a node, start it with an empty data directory",
				errIdentityConflict, node.GetID(), address)
		case isDuplicate:
			err = fmt.Errorf("the process at address=%s has a copy of this data directory and has not exited yet", address)
		case status.Code(failures[index]) == codes.DeadlineExceeded && acceptsConnections(ctx, address):
			err = fmt.Errorf("the process at address=%s accepts connections but does not respond; it may be a paused node_id=%d, so resume or stop it", address, node.GetID())
		}
	}
	return err
}

// acceptsConnections distinguishes a paused process from an unreachable host.
func acceptsConnections(ctx context.Context, address string) bool {
	connection, err := tcpdial.DialAnyAddress(ctx, &net.Dialer{Timeout: probeTimeout / 4}, address)
	if err == nil {
		connection.Close()
	}
	return err == nil
}

// listContactAddresses returns the join addresses and those of the system
// group's nodes, without the addresses of node itself.
func (m *Member) listContactAddresses(node Registration) []string {
	d, addresses := node.GetDirectory(), slices.Clone(m.config.JoinAddresses)
	for _, id := range d.Groups[kv.SystemGroupID].Replicas {
		addresses = append(addresses, m.listStoreAddresses(d.FindNode(id.Node()))...)
	}
	return slices.DeleteFunc(listDistinct(addresses), func(address string) bool {
		return address == m.config.Address || address == getRegisteredAddress(node)
	})
}

func listDistinct(addresses []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(addresses)))
}
