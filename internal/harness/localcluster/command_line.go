package localcluster

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/lemonfield-pay/parakv/internal/server/runtimeconfig"
)

// listSharedArguments returns the `node start` flags that all nodes have in common.
func (o Options) listSharedArguments() []string {
	// The nodes leave half of the memory to their clients and to other programs.
	memoryBytes := runtimeconfig.ReadMemoryLimit() / 2 / uint64(o.NodeCount)
	return slices.Concat([]string{
		"--zone-delay=" + o.ZoneDelay.String(),
		"--zone-jitter=" + o.ZoneJitter.String(),
		"--enable-fault-injection=" + strconv.FormatBool(o.EnableFaultInjection),
		"--memory-bytes=" + strconv.FormatUint(memoryBytes, 10),
	}, o.NodeFlags)
}

// listNodeArguments returns the command line of a node, without the executable.
func (o Options) listNodeArguments(node Node) []string {
	// One address per zone lets a wiped node rejoin while any zone is down.
	members := listMembers(o.listNodes(filepath.Dir(filepath.Dir(node.DataDirectory))))
	var joinAddresses []string
	for _, zone := range zoneNames {
		if index := slices.IndexFunc(members, func(member Node) bool { return member.Zone == zone }); index >= 0 {
			joinAddresses = append(joinAddresses, members[index].Address)
		}
	}
	return append([]string{
		"node", "start",
		"--tls-directory=" + node.tlsDirectory,
		"--data-directory=" + node.DataDirectory,
		"--listen=" + node.Address,
		"--http-listen=" + node.HTTPAddress,
		"--zone=" + node.Zone,
		"--join=" + strings.Join(joinAddresses, ","),
	}, slices.Concat(o.planCores().listArguments(node), o.listSharedArguments())...)
}

// listNodeEnvironment returns the environment of a node. Unless GOMAXPROCS is
// set, each node gets its share of the cores plus one for uneven load. With the
// Go default, every node would spin and collect garbage on all cores.
func (o Options) listNodeEnvironment() []string {
	if os.Getenv("GOMAXPROCS") != "" {
		return os.Environ()
	}
	return append(os.Environ(), "GOMAXPROCS="+strconv.Itoa(countNodeProcessors(usableCoreCount, o.NodeCount)))
}
