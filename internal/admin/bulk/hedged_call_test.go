package bulk

import (
	"net"
	"testing"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

func TestConfigurationIsReadBesideSilentNodes(t *testing.T) {
	const silentCount = 10
	var addresses []string
	for range silentCount {
		silent, err := net.Listen("tcp", "127.0.0.1:0")
		testcheck.RequireNoError(t, err)
		defer silent.Close()
		addresses = append(addresses, silent.Addr().String())
	}
	nodes := servertest.StartCluster(t, servertest.Options{ToleratesStalls: true})
	var pool adminclient.Pool
	defer pool.Close()
	// Calling one address after another would exceed the timeout.
	config := Config{Pool: &pool, Client: client.Config{Endpoints: nodes.Endpoints, RequestTimeout: silentCount * nodeTimeout / 4}}
	cluster := &Cluster{Config: config, addresses: append(addresses, nodes.Endpoints...)}
	configuration, _, err := cluster.ReadConfiguration(t.Context(), 0)
	if err != nil || configuration.Settings.GetHistoryRetentionMicroseconds() == 0 {
		t.Fatalf("settings=%v error=%v, expected those of the cluster", configuration.Settings, err)
	}
}
