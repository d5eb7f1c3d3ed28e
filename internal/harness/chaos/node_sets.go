package chaos

import (
	"slices"

	"github.com/lemonfield-pay/parakv/internal/harness/localcluster"
)

func listZones(nodes []localcluster.Node) []string {
	var zones []string
	for _, node := range nodes {
		if !slices.Contains(zones, node.Zone) {
			zones = append(zones, node.Zone)
		}
	}
	return zones
}

func (r *run) listZoneNodes(zone string) []localcluster.Node {
	return slices.DeleteFunc(slices.Clone(r.nodes), func(node localcluster.Node) bool { return node.Zone != zone })
}

func (r *run) listOtherNodes(excluded ...localcluster.Node) []localcluster.Node {
	return excludeNodes(r.nodes, excluded)
}

func excludeNodes(nodes, excluded []localcluster.Node) []localcluster.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(node localcluster.Node) bool { return slices.Contains(excluded, node) })
}

func listNumbers(nodes []localcluster.Node) []int {
	numbers := make([]int, len(nodes))
	for index, node := range nodes {
		numbers[index] = node.Number
	}
	return numbers
}
