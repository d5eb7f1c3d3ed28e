package command

import (
	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/base/codec"
)

// A group keeps locks as encoded commands, which outlive their entry and pass to other groups. So each
// command above clusterversion.Initial starts with its own version plus versionFlag, which no Kind has.
const versionFlag = 0x80

// initialEntryFormat is the format version of the entries of clusterversion.Initial. Each later cluster version has the next one.
const initialEntryFormat = 4

func encodeVersion(c *codec.Codec) {
	if version := c.GetClusterVersion(); version > clusterversion.Initial {
		prefix := versionFlag | uint8(version)
		c.Byte(&prefix)
	}
}

// SplitVersion returns the cluster version of an encoded command, and the bytes from its Kind on.
func SplitVersion(encoded []byte) (version clusterversion.Version, remainder []byte) {
	if len(encoded) == 0 || encoded[0]&versionFlag == 0 {
		return clusterversion.Initial, encoded
	}
	return clusterversion.Version(encoded[0] &^ versionFlag), encoded[1:]
}

// GetEntryVersion returns the cluster version of a valid entry, which is at or above those of its commands.
func GetEntryVersion(entry []byte) clusterversion.Version {
	format := max(entry[0]&^entryFlags, initialEntryFormat)
	return clusterversion.Initial + clusterversion.Version(format-initialEntryFormat)
}
