package workload

import (
	"context"
	"errors"
	"fmt"
	"slices"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
)

// requestsPerZone is several times what a cluster at its peak has in progress, so that overload
// reaches its admission control.
const requestsPerZone = 16_384

// clientSet holds one client per zone of the cluster.
type clientSet struct {
	clients []*client.DB
	// loadZoneCount is the number of leading clients that carry the load. The
	// others send only duplicates.
	loadZoneCount int
	// maxRequestCount bounds the requests in progress, apart from those of a closed loop.
	maxRequestCount int
	// unary is set for APIGRPC, and then carries the load.
	unary *unaryClient
}

func connectClients(ctx context.Context, config *Config, nodes []*parakvv1.NodeAddress) (*clientSet, error) {
	var zones []string
	for _, node := range nodes {
		zones = append(zones, node.Zone)
	}
	slices.Sort(zones)
	zones = slices.Compact(zones)
	set := &clientSet{loadZoneCount: len(zones)}
	if config.Zone != "" {
		if err := CheckChoice("zone", config.Zone, zones...); err != nil {
			return nil, err
		}
		index := slices.Index(zones, config.Zone)
		zones, set.loadZoneCount = slices.Concat(zones[index:], zones[:index]), 1
	}
	set.maxRequestCount = requestsPerZone * set.loadZoneCount
	protocol := client.CommitProtocolParallel
	if config.CommitProtocol == CommitProtocolTwoRound {
		protocol = client.CommitProtocolTwoRound
	}
	// The load zones, and the next zone for their duplicates.
	for index, zone := range zones[:min(len(zones), set.loadZoneCount+1)] {
		db, err := client.Connect(ctx, client.Config{
			Endpoints:        config.Endpoints,
			TLSDirectory:     config.TLSDirectory,
			Zone:             zone,
			DisableDiscovery: !config.Discovery && index < set.loadZoneCount,
			CommitProtocol:   protocol,
			// The limit of the workers applies first.
			MaxConcurrentCalls: 2*set.maxRequestCount + config.ClientCount,
		})
		if err != nil {
			set.closeClients()
			return nil, fmt.Errorf("connect the client of zone=%q: %w", zone, err)
		}
		set.clients = append(set.clients, db)
	}
	return set, nil
}

// getClient spreads consecutive sequence numbers evenly over the load zones.
func (s *clientSet) getClient(sequence uint64) *client.DB {
	return s.clients[sequence%uint64(s.loadZoneCount)]
}

// getDuplicateClient returns a client in another zone than getClient's, and
// therefore with another coordinator.
func (s *clientSet) getDuplicateClient(sequence uint64) *client.DB {
	return s.clients[(sequence%uint64(s.loadZoneCount)+1)%uint64(len(s.clients))]
}

func (s *clientSet) getRow(ctx context.Context, sequence uint64, key []byte) (client.Row, error) {
	if s.unary != nil {
		return s.unary.getRow(ctx, key)
	}
	return s.getClient(sequence).Get(ctx, key)
}

func (s *clientSet) closeClients() {
	for _, db := range s.clients {
		db.Close()
	}
}

// IsTransient reports whether err is a definite failure that faults or load explain.
func IsTransient(err error) bool {
	return errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrOverloaded) ||
		errors.Is(err, client.ErrConflict) || errors.Is(err, context.DeadlineExceeded)
}
