package groupstate

import (
	"math"

	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
)

// versionTag starts an encoded State above clusterversion.Initial. Any other starts with its threshold, which is lower.
const versionTag hlc.Timestamp = math.MaxUint64

// GetVersion returns the highest cluster version of the applied entries. It depends only on
// the log, so all replicas agree on it at each index, whatever their cached directories say.
func (s *State) GetVersion() clusterversion.Version { return max(s.version, clusterversion.Initial) }

// codeHeader codes the first fields of a checkpoint, a snapshot or a handover state, and selects the format of the others.
func codeHeader(c *codec.Codec, version *clusterversion.Version, threshold *hlc.Timestamp) {
	first := *threshold
	if *version > clusterversion.Initial {
		first = versionTag
	}
	codec.Fixed(c, &first)
	if first == versionTag {
		codec.Uint(c, version)
		codec.Fixed(c, threshold)
	} else if c.IsDecoding() {
		*threshold = first
	}
	c.SelectClusterVersion(*version)
}
