package server_test

import (
	"encoding/binary"
	"slices"
	"testing"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

func TestNodeJoinsWithADirectoryAboveTheMessageLimit(t *testing.T) {
	cluster := startClusterWithData(t, servertest.Options{})
	var pool adminclient.Pool
	defer pool.Close()
	connection, err := pool.GetConnection(cluster.Endpoints[0])
	requireNoError(t, err)
	placement := parakvv1.NewPlacementClient(connection)
	keys := make([][]byte, parakvv1.MaxMessageBytes/parakvv1.MaxKeyBytes+1)
	for index := range keys {
		keys[index] = make([]byte, parakvv1.MaxKeyBytes)
		binary.BigEndian.PutUint32(keys[index], uint32(index))
	}
	for chunk := range slices.Chunk(keys, 512) {
		_, err := placement.SplitRanges(t.Context(), &parakvv1.SplitRangesRequest{Keys: chunk})
		requireNoError(t, err)
	}
	index, err := cluster.AddNode()
	requireNoError(t, err)
	connectNode(t, cluster.Endpoints[index]).requireValue(durableKey, "v")
}
