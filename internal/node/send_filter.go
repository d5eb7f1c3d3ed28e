package node

import (
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// SendFilter reports whether to drop a message, which may be to the node itself.
// It injects faults. All loops call it concurrently.
type SendFilter func(to kv.NodeID, message wire.Message) (isDropped bool)

// SetSendFilter replaces the filter. Nil, the default, drops nothing.
func (n *Node) SetSendFilter(filter SendFilter) {
	if filter == nil {
		n.sendFilter.Store(nil)
	} else {
		n.sendFilter.Store(&filter)
	}
}

// filterMessage returns what remains of message, or nil. The filter first sees the Prepares
// of a batch one by one, and those that it drops are removed from the batch.
func (n *Node) filterMessage(to kv.NodeID, message wire.Message) wire.Message {
	filter := n.sendFilter.Load()
	if filter == nil {
		return message
	}
	if batch, isBatch := message.(*wire.PrepareBatch); isBatch {
		for index := len(batch.Items) - 1; index >= 0; index-- {
			if (*filter)(to, &batch.Items[index].Prepare) {
				batch.Items = slices.Delete(batch.Items, index, index+1)
			}
		}
	}
	if (*filter)(to, message) {
		return nil
	}
	return message
}
