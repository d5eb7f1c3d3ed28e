package upgrade

import (
	"errors"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/buildinfo"
	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/cluster/placement"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

func TestFinalizationThatEndsPositionsIsRefusedBesideV020(t *testing.T) {
	intact := &directory.Directory{
		Version: 1, ActiveVersion: clusterversion.Initial,
		Nodes: []directory.Node{{ID: 1, Address: "127.0.0.1:1"}, {ID: 2, Address: "127.0.0.1:2"}},
	}
	ofEarlierRelease, ofThisRelease := intact.RecordAbandonment(nil, 2), intact.RecordAbandonment(nil, 2)
	ofThisRelease.EndEarlierTimestamps()
	finalized := ofEarlierRelease.MakeSuccessor()
	finalized.ActiveVersion = clusterversion.Latest
	for name, test := range map[string]struct {
		directory   *directory.Directory
		peerVersion string
		expected    error
	}{
		"v0.2.0":                         {ofEarlierRelease, "v0.2.0", ErrMixedReleases},
		"v0.2.0 with a commit":           {ofEarlierRelease, "v0.2.0+1a2b3c4", ErrMixedReleases},
		"v0.2.1":                         {ofEarlierRelease, "v0.2.1", nil},
		"no abandonment":                 {intact, "v0.2.0", nil},
		"an abandonment of this release": {ofThisRelease, "v0.2.0", nil},
		"a repeated finalization":        {finalized, "v0.2.0", nil},
	} {
		supported := clusterversion.Range{Min: clusterversion.Earliest, Max: clusterversion.Latest}
		_, err := FindTarget(placement.NewLoadReport(test.directory, map[kv.NodeID]*wire.NodeReport{
			1: {Versions: wire.VersionReport{Release: buildinfo.GetVersion(), Supported: supported}},
			2: {Versions: wire.VersionReport{Release: test.peerVersion, Supported: supported}},
		}))
		if !errors.Is(err, test.expected) {
			t.Errorf("%s: error=%v, expected %v", name, err, test.expected)
		}
	}
}
