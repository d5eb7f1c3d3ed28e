package node

import (
	"fmt"

	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
)

// FinalizeUpgrade is control.Placer.FinalizeUpgrade.
func (n *Node) FinalizeUpgrade(done func(error)) { n.control.placer.FinalizeUpgrade(done) }

// GetPeerVersions returns the versions from the active one to the binary's highest. Two nodes can
// read each other's messages if their results overlap. Any goroutine may call it.
func (n *Node) GetPeerVersions() clusterversion.Range {
	return clusterversion.Range{Min: n.GetDirectory().ActiveVersion, Max: n.config.SupportedVersions.Max}
}

// checkMessageVersion returns an error, which closes the connection, if the binary lacks version. That
// happens only if the node has missed a finalization, and the next handshake then names the cause.
func (n *Node) checkMessageVersion(version clusterversion.Version) error {
	if err := n.config.SupportedVersions.CheckActive(version); err != nil {
		return fmt.Errorf("message of a peer: %w", err)
	}
	return nil
}
