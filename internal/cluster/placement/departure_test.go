package placement

import (
	"errors"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
)

func TestSuccessorOfAQuarantinedStoreInheritsOnlyAnOperatorsRemoval(t *testing.T) {
	for previous, expected := range map[directory.Node]error{
		{State: directory.NodeDraining}:                      nil,
		{State: directory.NodeDisplaced, Retired: true}:      nil,
		{State: directory.NodeDecommissioning}:               ErrNodeDecommissioning,
		{State: directory.NodeDecommissioned, Retired: true}: ErrNodeDecommissioned,
	} {
		previous.ID, previous.StoreID = 1, 10
		d := &directory.Directory{Nodes: []directory.Node{previous, {ID: 2, StoreID: 20}}}
		if err := CheckDeparture(d, 30, 10); !errors.Is(err, expected) {
			t.Errorf("state=%v: error=%v, expected %v", previous.State, err, expected)
		}
		if err := errors.Join(CheckDeparture(d, 20, 10), CheckDeparture(d, 30, 0)); err != nil {
			t.Errorf("state=%v: an admitted store or an empty data directory has error=%v", previous.State, err)
		}
	}
}
