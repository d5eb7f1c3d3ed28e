package client

import (
	"slices"
	"sync/atomic"
	"time"
)

// minFailedTickCount is the silence after which a connection ends if another node lists its node as failed.
// A node that has stopped failing, or that only the client reaches, keeps a connection on which it responds.
const minFailedTickCount = 2

// failedNodeList is the latest ResponseFrame.failed_node_ids of any connection that was not empty.
type failedNodeList struct {
	latest atomic.Pointer[failureNotice]
}

type failureNotice struct {
	nodeIDs    []uint32
	receivedAt time.Time
}

func (l *failedNodeList) observeFrame(nodeIDs []uint32) {
	if len(nodeIDs) > 0 {
		l.latest.Store(&failureNotice{nodeIDs: nodeIDs, receivedAt: time.Now()})
	}
}

// containsNode reports whether a frame has listed nodeID within maxAge.
func (l *failedNodeList) containsNode(nodeID uint32, maxAge time.Duration) bool {
	notice := l.latest.Load()
	return notice != nil && time.Since(notice.receivedAt) < maxAge && slices.Contains(notice.nodeIDs, nodeID)
}
