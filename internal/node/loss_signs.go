package node

import (
	"slices"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// lossSignsKey holds one byte for each sign that a start has found in the log since all replicas
// were last confirmed, because the start replaces that evidence. The signs only inform an operator.
const lossSignsKey = "node/loss-signs"

// recordLossSigns sets c.lossSigns to those in isFound, and to the stored ones
// if hasUnconfirmedReplicas. The caller flushes the store.
func (c *controlLoop) recordLossSigns(isFound map[parakvv1.LossSign]bool, hasUnconfirmedReplicas bool) error {
	stored, _, err := c.node.config.Store.GetMetadata([]byte(lossSignsKey))
	if err != nil {
		return err
	}
	var encoded []byte
	for sign := range parakvv1.LossSign(len(parakvv1.LossSign_name)) {
		if isFound[sign] || (hasUnconfirmedReplicas && slices.Contains(stored, byte(sign))) {
			c.lossSigns, encoded = append(c.lossSigns, sign), append(encoded, byte(sign))
		}
	}
	if !slices.Equal(encoded, stored) {
		c.session.PutMetadata([]byte(lossSignsKey), encoded)
		c.session.Commit()
	}
	return nil
}
