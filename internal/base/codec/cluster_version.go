package codec

import "github.com/lemonfield-pay/parakv/internal/base/clusterversion"

// SetClusterVersion selects the format of the fields that follow. The outermost value of an encoding calls it:
// an envelope, a command, a group's state or a directory. Each of them also records the version.
func (c *Codec) SetClusterVersion(version clusterversion.Version) { c.clusterVersion = version }

// GetClusterVersion returns clusterversion.Initial until SetClusterVersion is called.
func (c *Codec) GetClusterVersion() clusterversion.Version {
	return max(c.clusterVersion, clusterversion.Initial)
}

// HasGate reports whether the encoding has the change that gate names.
func (c *Codec) HasGate(gate clusterversion.Gate) bool { return c.GetClusterVersion().HasGate(gate) }

// SelectClusterVersion is SetClusterVersion for a version that may come from the input. It fails for an unknown one.
func (c *Codec) SelectClusterVersion(version clusterversion.Version) {
	c.SetClusterVersion(version)
	if c.decoding && version > clusterversion.Version(clusterversion.Rehearsal) {
		c.Fail("cluster_version=%d is above latest_version=%d", version, clusterversion.Latest)
	}
}

// CodeRehearsalField codes the field that clusterversion.Rehearsal adds to a format. It is a constant,
// so a reader that assumes another version than the writer fails.
func (c *Codec) CodeRehearsalField() {
	const expected = 0x7e
	if c.HasGate(clusterversion.Rehearsal) {
		c.Version("rehearsal field", expected)
	}
}
