package membership

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/cluster/settings"
)

// reserveTimeout ends an attempt that a paused initial member would keep pending.
const reserveTimeout = 20 * time.Second

// Initialize creates a cluster from the waiting nodes. Its errors are gRPC statuses.
func (m *Member) Initialize(ctx context.Context, request *parakvv1.InitializeRequest) (*parakvv1.InitializeResponse, error) {
	layout, err := convertLayout(request, cmp.Or(m.config.InitialVersion, clusterversion.GetSupported().Max))
	if err != nil {
		return nil, err
	}
	if layout.ClusterID, err = m.beginAttempt(); err != nil {
		return nil, err
	}
	defer m.endAttempt()
	pool := adminclient.Pool{Credentials: m.config.Credentials}
	defer pool.Close()
	if layout.Nodes, err = m.waitForInitialMembers(ctx, &pool, int(request.NodeCount)); err != nil {
		return nil, err
	}
	d, err := directory.Build(layout)
	if err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	addresses := DescribeCluster(d).Addresses
	reserveRequest := &parakvv1.ReserveRequest{Initiator: m.describeSelf(), Directory: codec.Append(nil, d)}
	if directoryBytes := reserveRequest.SizeVT(); directoryBytes > parakvv1.MaxMessageBytes {
		return nil, status.Errorf(codes.InvalidArgument, "initial_directory_bytes=%d exceeds max_message_bytes=%d; use fewer ranges or shorter split keys", directoryBytes, parakvv1.MaxMessageBytes)
	}
	// Concurrent attempts meet at the first initial member, where all but one fail
	// before they reserve anything that the remaining one needs.
	for _, batch := range [][]string{addresses[:1], addresses[1:]} {
		if err := reserveAll(ctx, &pool, batch, reserveRequest); err != nil {
			return nil, err
		}
	}
	if err := m.commitReservation(d.ClusterID); err != nil {
		return nil, convertFailure(err)
	}
	// An initial member that misses this probe learns the outcome from its own.
	m.probeAll(ctx, &pool, addresses, false)
	return &parakvv1.InitializeResponse{
		ClusterId:  d.ClusterID,
		NodeCount:  uint32(len(d.Nodes)),
		RangeCount: uint32(len(d.Ranges)),
		GroupCount: uint32(len(d.Groups) - 1),
		Addresses:  addresses,
	}, nil
}

func convertLayout(request *parakvv1.InitializeRequest, version clusterversion.Version) (directory.Layout, error) {
	var err error
	convertDuration := func(name string, microseconds uint64) time.Duration {
		if microseconds > settings.MaxMicroseconds {
			err = status.Errorf(codes.InvalidArgument, "%s=%d exceeds %d, which is 100 years", name, microseconds, settings.MaxMicroseconds)
		}
		return time.Duration(microseconds) * time.Microsecond
	}
	layout := directory.Layout{
		ActiveVersion: version,
		RangeCount:    int(request.RangeCount),
		SplitKeys:     request.SplitKeys,
		GroupCount:    int(request.GroupCount),
		Settings: directory.Settings{
			HistoryRetention: convertDuration("history_retention_microseconds", request.HistoryRetentionMicroseconds),
			OutcomeRetention: convertDuration("outcome_retention_microseconds", request.OutcomeRetentionMicroseconds),
			RepairDelay:      convertDuration("repair_delay_microseconds", request.RepairDelayMicroseconds),
		},
	}
	return layout, err
}

// beginAttempt returns the ID of the cluster to create.
func (m *Member) beginAttempt() (uint64, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.record.clusterID != 0 {
		return 0, newInitializedError(m.describeRecord(m.record))
	}
	if m.pendingClusterID != 0 {
		return 0, status.Errorf(codes.Aborted, "another init is running on the node at address=%s", m.config.Address)
	}
	m.pendingClusterID = sampleID()
	return m.pendingClusterID, nil
}

func (m *Member) endAttempt() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.pendingClusterID = 0
}

func reserveAll(ctx context.Context, pool *adminclient.Pool, addresses []string, request *parakvv1.ReserveRequest) error {
	ctx, cancel := pool.StartTimeout(ctx, reserveTimeout, addresses...)
	defer cancel()
	for _, err := range pool.CallEach(addresses, func(_ int, connection *grpc.ClientConn) error {
		_, err := parakvv1.NewMembershipClient(connection).Reserve(ctx, request)
		return err
	}) {
		if err != nil {
			return status.Convert(err).Err()
		}
	}
	return nil
}
