package wire

import (
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

// The decoder reuses its Progress, and a message of version 1 may follow one of version 2.
func TestWaiverFlagsArriveOnlyWithTheirGate(t *testing.T) {
	var decoder Decoder
	for _, version := range []clusterversion.Version{clusterversion.Version(clusterversion.StampWaivers), clusterversion.Initial} {
		transmit := func(message Message) Message {
			var encoder codec.Codec
			encoder.SetClusterVersion(version)
			message.Code(&encoder)
			decoded, err := decoder.DecodeBody(message.GetKind(), version, encoder.Buffer())
			testcheck.RequireNoError(t, err)
			return decoded
		}
		blocksAdds, hasWaivedStamps := transmit(&Push{BlocksAdds: true}).(*Push).BlocksAdds, transmit(&Progress{HasWaivedStamps: true}).(*Progress).HasWaivedStamps
		if expected := version.HasGate(clusterversion.StampWaivers); blocksAdds != expected || hasWaivedStamps != expected {
			t.Errorf("version=%d: blocks_adds=%t has_waived_stamps=%t, expected %t", version, blocksAdds, hasWaivedStamps, expected)
		}
	}
}
