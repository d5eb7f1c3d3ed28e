package node

import (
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

func (n *Node) isFiltered(to kv.NodeID, message wire.Message) bool {
	filter := n.sendFilter.Load()
	return filter != nil && (*filter)(to, message)
}
