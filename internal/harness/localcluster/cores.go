package localcluster

import (
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/lemonfield-pay/parakv/internal/base/affinity"
	"github.com/lemonfield-pay/parakv/internal/server/runtimeconfig"
)

const (
	// maxDedicatedPercent leaves cores for flushes, garbage collection and clients.
	maxDedicatedPercent = 60
)

// The cores are read before any restriction of this process.
var (
	listUsableCores = sync.OnceValues(affinity.ListQuietCores)
	usableCoreCount = runtimeconfig.GetUsableCoreCount()
)

// corePlan divides the machine among the nodes. It is empty if the machine is too small.
type corePlan struct {
	shardCount             int
	loopCores, sharedCores []int
}

// countNodeProcessors returns each node's share of the cores, plus one for uneven load.
func countNodeProcessors(coreCount, nodeCount int) int { return (coreCount+nodeCount-1)/nodeCount + 1 }

func (o Options) planCores() corePlan {
	cores, _ := listUsableCores()
	return o.divideCores(cores, usableCoreCount)
}

// divideCores ignores added nodes, because the running nodes keep the cores of the first plan.
func (o Options) divideCores(cores []int, usableCoreCount int) corePlan {
	shardCount := runtimeconfig.GetDefaultShardCount(countNodeProcessors(usableCoreCount, o.countInitialMembers()))
	loopCount := o.countInitialMembers() * shardCount
	if o.ShareCores || 100*loopCount > maxDedicatedPercent*min(len(cores), usableCoreCount) ||
		slices.ContainsFunc(o.NodeFlags, func(flag string) bool { return strings.HasPrefix(flag, "--shards") }) {
		return corePlan{}
	}
	return corePlan{shardCount: shardCount, loopCores: cores[:loopCount], sharedCores: cores[loopCount:]}
}

// hasDedicatedCores is false for a node that joined later.
func (p corePlan) hasDedicatedCores(node Node) bool {
	return (node.Number-1)*p.shardCount < len(p.loopCores)
}

// listArguments returns the `node start` flags of a node.
func (p corePlan) listArguments(node Node) (arguments []string) {
	if !p.hasDedicatedCores(node) {
		return nil
	}
	index := node.Number - 1
	for _, core := range p.loopCores[index*p.shardCount:][:p.shardCount] {
		arguments = append(arguments, "--loop-cores="+strconv.Itoa(core))
	}
	return arguments
}

// startProcess keeps the process that start launches off the dedicated cores, unless it has none
// itself. The shared cores alone could not run the loops that take over half of a growing
// cluster's load. The other nodes release their cores once those are contended.
func (p corePlan) startProcess(node Node, start func() error) error {
	if !p.hasDedicatedCores(node) {
		return start()
	}
	return affinity.RunOnCores(p.sharedCores, start)
}

// LeaveDedicatedCores keeps the calling process off the cores of the nodes' event loops.
func (o Options) LeaveDedicatedCores() {
	if cores := o.planCores().sharedCores; len(cores) > 0 {
		affinity.RestrictProcess(cores)
	}
}
