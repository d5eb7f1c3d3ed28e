package membership

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/limits"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
)

const (
	minPollInterval = 100 * time.Millisecond
	// pollIntervalPerAddress limits a waiting node to 50 probes per second.
	pollIntervalPerAddress = 20 * time.Millisecond
	joinTimeout            = 15 * time.Second
)

var errJoinRejected = errors.New("the cluster rejects the join")

// Admission is what a store needs to bootstrap its node.
type Admission struct {
	NodeID    kv.NodeID
	Directory *directory.Directory
}

// WaitForAdmission blocks until the store has founded or joined a cluster.
// After a crash it yields the same node ID again.
func (m *Member) WaitForAdmission(ctx context.Context) (Admission, error) {
	pool := adminclient.Pool{Credentials: m.config.Credentials}
	defer pool.Close()
	addresses := listDistinct(slices.Concat(m.config.JoinAddresses, m.config.Former.Addresses))
	interval := max(minPollInterval, time.Duration(len(addresses))*pollIntervalPerAddress)
	var loggedRejection string
	failureCounts := map[string]int{}
	for {
		current, err := m.getRecord()
		switch held := current.reservation; {
		case err != nil:
			return Admission{}, err
		case held != nil && current.clusterID != 0:
			return Admission{NodeID: findStore(&held.directory, m.storeID).ID, Directory: &held.directory}, nil
		case held != nil:
			m.resolveReservation(ctx, &pool, held)
		default:
			address := m.findInitializedNode(ctx, &pool, addresses, failureCounts)
			if address == "" {
				break
			}
			admission, err := m.requestAdmission(ctx, &pool, address)
			if err == nil || status.Code(err) == codes.InvalidArgument || errors.Is(err, errJoinRejected) {
				return admission, err
			}
			failureCounts[address]++
			if ctx.Err() == nil && err.Error() != loggedRejection {
				loggedRejection = err.Error()
				m.config.Logger.Warn("not admitted to the cluster yet; retrying", "error", err)
			}
		}
		if !sleep(ctx, interval, m.recordChanged) {
			return Admission{}, context.Cause(ctx)
		}
	}
}

// findInitializedNode returns the address of a node that can admit the store, or an
// empty string. It first saves that node's cluster ID, so a store that the
// cluster may have registered never founds or joins another one.
func (m *Member) findInitializedNode(ctx context.Context, pool *adminclient.Pool, addresses []string, failureCounts map[string]int) string {
	responses := m.probeAll(ctx, pool, addresses, false)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	// A node that is cut off, or whose disk stalls, answers probes but fails each join at its timeout.
	indexes := rand.Perm(len(responses))
	slices.SortStableFunc(indexes, func(left, right int) int { return failureCounts[addresses[left]] - failureCounts[addresses[right]] })
	for _, index := range indexes {
		if m.record.reservation != nil || !responses[index].GetInitialized() {
			continue
		}
		clusterID := responses[index].Member.GetClusterId()
		if m.record.clusterID == 0 && m.saveRecord(record{storeID: m.storeID, clusterID: clusterID}) != nil {
			return ""
		}
		if m.record.clusterID == clusterID {
			return addresses[index]
		}
	}
	return ""
}

func (m *Member) requestAdmission(ctx context.Context, pool *adminclient.Pool, address string) (Admission, error) {
	ctx, cancel := pool.StartTimeout(ctx, joinTimeout, address)
	defer cancel()
	connection, err := pool.GetConnection(address)
	if err != nil {
		return Admission{}, err
	}
	// A node of an earlier release would admit any peer protocol.
	responses, failures := m.sendProbes(ctx, pool, []string{address}, &parakvv1.ProbeRequest{Caller: m.describeSelf()})
	if failures[0] != nil {
		return Admission{}, fmt.Errorf("probe address=%s: %w", address, failures[0])
	} else if err := checkPeerProtocol(responses[0].Member); err != nil {
		return Admission{}, err
	}
	response, err := parakvv1.NewMembershipClient(connection).Join(ctx,
		&parakvv1.JoinRequest{Member: m.describeSelf(), QuarantinedStoreId: m.getQuarantinedStoreID()}, grpc.MaxCallRecvMsgSize(limits.MaxFrameBytes))
	if err != nil {
		return Admission{}, fmt.Errorf("join through address=%s: %w", address, err)
	}
	if cause := joinRejectionErrors[response.Rejection]; cause != nil {
		return Admission{}, fmt.Errorf("%w: %w", errJoinRejected, cause)
	}
	admission := Admission{NodeID: kv.NodeID(response.NodeId), Directory: &directory.Directory{}}
	return admission, codec.Decode(response.Directory, admission.Directory)
}

// getQuarantinedStoreID returns the store that ran in the data directory before this one, or zero.
func (m *Member) getQuarantinedStoreID() uint64 {
	if m.config.Former.StoreID == m.storeID {
		return 0
	}
	return m.config.Former.StoreID
}
