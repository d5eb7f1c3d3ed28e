package membership

import (
	"context"
	"slices"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
)

const (
	// A node asks its join addresses for their directory every refreshInterval while it does
	// not serve. One without replicas cannot tell, so it asks every servingRefreshInterval.
	refreshInterval        = 3 * time.Second
	servingRefreshInterval = time.Minute
)

// RefreshDirectory runs until ctx ends. Directories spread between peers, but all
// nodes that this one knows may have left the cluster during its absence.
func (m *Member) RefreshDirectory(ctx context.Context, node Node) {
	for refreshedAt := time.Now(); sleep(ctx, refreshInterval, nil); {
		if isServing(node) && time.Since(refreshedAt) < servingRefreshInterval {
			continue
		}
		refreshedAt = time.Now()
		pool, known := adminclient.Pool{Credentials: m.config.Credentials}, node.GetDirectory()
		responses, _ := m.sendProbes(ctx, &pool, m.config.JoinAddresses, &parakvv1.ProbeRequest{Caller: m.describeSelf(), DirectoryVersion: known.Version})
		pool.Close()
		for _, response := range responses {
			if len(response.GetDirectoryChanges()) > 0 && response.Member.GetClusterId() == known.ClusterID {
				node.AdoptDirectoryChanges(response.DirectoryChanges)
			}
		}
	}
}

// listDirectoryChanges returns the changes that a caller of this cluster has asked for and lacks.
func listDirectoryChanges(ctx context.Context, node Node, request *parakvv1.ProbeRequest) [][]byte {
	if d := node.GetDirectory(); request.DirectoryVersion == 0 || request.DirectoryVersion >= d.Version || request.Caller.GetClusterId() != d.ClusterID {
		return nil
	}
	if change := encodeDecommissionNotice(node.GetDirectory(), request.Caller); change != nil {
		return [][]byte{change}
	}
	result := make(chan [][]byte, 1)
	node.ListDirectoryChanges(request.DirectoryVersion, func(changes [][]byte) { result <- changes })
	select {
	case changes := <-result:
		return changes
	case <-ctx.Done():
		return nil
	}
}

// encodeDecommissionNotice returns d in the latest cluster version of caller, if that is decommissioned and cannot decode the active
// one. No finalization waits for such a node. It exits when it adopts the result, so it never runs at that version.
func encodeDecommissionNotice(d *directory.Directory, caller *parakvv1.Member) []byte {
	isDecommissioned := slices.ContainsFunc(d.Nodes, func(node directory.Node) bool {
		return node.StoreID == caller.GetStoreId() && node.Retired && node.State == directory.NodeDecommissioned
	})
	version := caller.GetMaxClusterVersion()
	if !isDecommissioned || version < uint32(clusterversion.Earliest) || version >= uint32(d.ActiveVersion) {
		return nil
	}
	notice := *d
	notice.ActiveVersion = clusterversion.Version(version)
	return notice.EncodeFullChange()
}
