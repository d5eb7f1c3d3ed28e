package placement

import (
	"testing"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
)

func TestGroupCountIsBoundedByTheMembers(t *testing.T) {
	d := &directory.Directory{Nodes: make([]directory.Node, 4)}
	d.Nodes[3].Retired = true
	const maximum = 3 * directory.MaxGroupsPerNode
	testcheck.RequireNoError(t, CheckSettings(d, &parakvv1.PlacementSettings{FixedGroupCount: new(uint32(maximum))}))
	testcheck.CheckErrorText(t, CheckSettings(d, &parakvv1.PlacementSettings{FixedGroupCount: new(uint32(maximum + 1))}), "max_group_count=7500")
}
