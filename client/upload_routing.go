package client

import "slices"

// findActiveUpload returns uploadConnection while that is responsive and has a large request, and otherwise nil.
func (n *node) findActiveUpload() *connection {
	c := n.uploadConnection.Load()
	if c == nil || c.ctx.Err() != nil || !c.isResponsive() || !c.hasLargeRequest() {
		return nil
	}
	return c
}

func (c *connection) hasLargeRequest() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.largeSentBytes > 0
}

// countOutstandingBytes returns the size of the queued and sent requests. It requires mutex.
func (c *connection) countOutstandingBytes() (byteCount int) {
	for _, call := range c.queue {
		byteCount += call.requestBytes
	}
	for _, call := range c.sent {
		byteCount += call.requestBytes
	}
	return byteCount
}

// updateUploadOverlap is for the current connection of a node, which gets the large steps of the transactions that began on it.
func (c *connection) updateUploadOverlap() {
	c.hasOverlappingUpload.Store((c.hasOverlappingUpload.Load() || c.node.findActiveUpload() != nil) && c.hasLargeRequest())
}

// needsSecondConnection is false after an overlap, because the next connection would get uploads too.
func (c *connection) needsSecondConnection() bool {
	return c.isBlockedByUpload.Load() && !c.hasOverlappingUpload.Load()
}

// redirectUpload returns picked, unless that was opened for the small calls beside an active upload. A large request then goes to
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
