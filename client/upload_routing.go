package client

import "slices"

// findActiveUpload returns uploadConnection while that is responsive and has a large request, and otherwise nil.
func (n *node) findActiveUpload() *connection {
	c := n.uploadConnection.Load()
	if c == nil || c.ctx.Err() != nil || !c.isResponsive() {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.largeSentBytes == 0 {
		return nil
	}
	return c
}

// redirectUpload returns picked, unless that was opened for the small calls beside an active upload. A large batch then goes to
// a node without one, or queues behind it. Uploads that shared the uplink on ever more connections could all miss their deadlines.
func (p *pool) redirectUpload(picked *connection, avoided *node) *connection {
	uploading := picked.node.findActiveUpload()
	if uploading == nil {
		return picked
	}
	routes := p.routes.Load()
	nodes := slices.Concat(routes.preferred, routes.preferredOthers, routes.fallback, routes.fallbackOthers)
	nodes = slices.DeleteFunc(nodes, func(n *node) bool { return n.findActiveUpload() != nil })
	if free := p.pickHealthy(nodes, avoided, false); free != nil {
		return free
	}
	return uploading
}
