package wire

import (
	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/base/codec"
)

// VersionReport describes a node's part in an upgrade.
type VersionReport struct {
	// Release and Supported describe the binary.
	Release   string
	Supported clusterversion.Range
	// Marked is the version of the store's marker, and Active that of the cached directory.
	Marked, Active clusterversion.Version
	// Replicas spans the versions of the node's replicas. It is zero without any.
	Replicas clusterversion.Range
}

// AddReplica extends Replicas to version.
func (m *VersionReport) AddReplica(version clusterversion.Version) {
	if m.Replicas.Min == 0 || version < m.Replicas.Min {
		m.Replicas.Min = version
	}
	m.Replicas.Max = max(m.Replicas.Max, version)
}

// Code implements codec.Value.
func (m *VersionReport) Code(c *codec.Codec) {
	c.String(&m.Release)
	for _, field := range [...]*clusterversion.Version{&m.Supported.Min, &m.Supported.Max, &m.Marked, &m.Active, &m.Replicas.Min, &m.Replicas.Max} {
		codec.Uint(c, field)
	}
}
