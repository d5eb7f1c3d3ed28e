package chaos

import (
	"context"
	"encoding/binary"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"slices"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/harness/localcluster"
)

const (
	prefixBytes = 4
	// maxPartitionCount bounds the size of the LocateKeys request.
	maxPartitionCount = 1 << 16
)

// partition is the keys with one 4-byte prefix, which lie in one range.
type partition struct {
	prefix  string
	groupID uint32
	// replicas starts with the preferred leaseholder.
	replicas []member
}

// member is a node of the local cluster with its current node ID.
type member struct {
	localcluster.Node
	id uint32
}

func (p partition) getLeaseholder() localcluster.Node { return p.replicas[0].Node }

func (p partition) countReplicasOn(nodes ...localcluster.Node) (count int) {
	for _, replica := range p.replicas {
		if slices.Contains(nodes, replica.Node) {
			count++
		}
	}
	return count
}

// listPartitionPrefixes returns one prefix in each range of a cluster whose ranges divide the keys evenly.
func listPartitionPrefixes(rangeCount int) [][]byte {
	prefixes := make([][]byte, min(rangeCount, maxPartitionCount))
	for index := range prefixes {
		prefixes[index] = binary.BigEndian.AppendUint32(nil, uint32(uint64(index)<<32/uint64(len(prefixes))))
	}
	return prefixes
}

// locatePartitions makes one partition per range. It must run again after a
// node has lost its data, because that moves replicas.
func (r *run) locatePartitions(ctx context.Context) error {
	prefixes := listPartitionPrefixes(r.report.RangeCount)
	connection, err := r.cluster.GetConnection(r.nodes[0])
	if err != nil {
		return err
	}
	response, err := parakvv1.NewAdminClient(connection).LocateKeys(ctx, &parakvv1.LocateKeysRequest{Keys: prefixes})
	if err != nil {
		return fmt.Errorf("locate keys: %w", err)
	}
	totals, err := r.sampleNodes(ctx)
	if err != nil {
		return err
	}
	r.systemGroup = partition{replicas: totals.findMembers(response.SystemGroupNodeIds)}
	r.partitions = make([]partition, len(prefixes))
	for index, location := range response.Locations {
		r.partitions[index] = partition{prefix: string(prefixes[index]), groupID: location.GroupId, replicas: totals.findMembers(location.ReplicaNodeIds)}
	}
	return nil
}

// keySpace spreads names over some partitions. Key spaces with different
// namespaces share no key.
type keySpace struct {
	namespace  string
	partitions []partition
}

// makeKeySpace uses the partitions that isIncluded accepts.
func (r *run) makeKeySpace(namespace string, isIncluded func(partition) bool) (keySpace, error) {
	partitions := slices.DeleteFunc(slices.Clone(r.partitions), func(p partition) bool { return !isIncluded(p) })
	if len(partitions) == 0 {
		return keySpace{}, fmt.Errorf("no range suits the %s keys with nodes=%d and groups=%d: use more of both", namespace, len(r.nodes), r.report.GroupCount)
	}
	return keySpace{namespace: namespace, partitions: partitions}, nil
}

// selectPartition takes a key without its prefix.
func (s keySpace) selectPartition(name string) partition {
	hash := fnv.New64a()
	hash.Write([]byte(name))
	// The generator spreads the hashes of names that differ only in their last byte.
	return sampleElement(rand.New(rand.NewPCG(hash.Sum64(), hash.Sum64())), s.partitions)
}

func (s keySpace) formatKey(format string, arguments ...any) string {
	name := s.namespace + "/" + fmt.Sprintf(format, arguments...)
	return s.selectPartition(name).prefix + name
}

// findPartition takes a result of formatKey.
func (s keySpace) findPartition(key string) partition { return s.selectPartition(key[prefixBytes:]) }
