package chaos

import (
	"context"
	"fmt"
	"time"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/harness/localcluster"
)

// clientSet holds one client per zone.
type clientSet []*client.DB

// getClient spreads consecutive sequence numbers evenly over the zones.
func (s clientSet) getClient(sequence int) *client.DB { return s[sequence%len(s)] }

// connectClients returns clients that use only the given nodes. If those are all nodes, the
// clients discover the cluster as by default, and so follow its ranks of coordinators.
func (r *run) connectClients(ctx context.Context, nodes []localcluster.Node) (clientSet, error) {
	var set clientSet
	for _, zone := range listZones(nodes) {
		db, err := r.connectClient(ctx, client.Config{Endpoints: localcluster.ListAddresses(nodes), Zone: zone, DisableDiscovery: len(nodes) < len(r.nodes)})
		if err != nil {
			return nil, err
		}
		set = append(set, db)
	}
	return set, nil
}

// connectToCoordinator returns a client that waits for the responses of one node,
// however long that is silent.
func (r *run) connectToCoordinator(ctx context.Context, node localcluster.Node) (*client.DB, error) {
	return r.connectClient(ctx, makeCoordinatorConfig(node.Address))
}

func makeCoordinatorConfig(address string) client.Config {
	return client.Config{Endpoints: []string{address}, SilenceTimeout: time.Minute, DisableDiscovery: true}
}

func (r *run) connectClient(ctx context.Context, config client.Config) (*client.DB, error) {
	config.TLSDirectory = r.cluster.GetTLSDirectory()
	db, err := client.Connect(ctx, config)
	if err != nil {
		return nil, fmt.Errorf("connect to endpoints=%q: %w", config.Endpoints, err)
	}
	r.openedClients = append(r.openedClients, db)
	return db, nil
}

func (r *run) closeClients() {
	for _, db := range r.openedClients {
		db.Close()
	}
}
