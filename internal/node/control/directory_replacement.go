package control

import (
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// ReplaceDirectory proposes next, a successor of GetCommitted, as a full change. Unlike a
// difference, that makes the copies of all nodes equal, whatever they contained before.
func (c *DirectoryCache) ReplaceDirectory(next *directory.Directory, done func(isAccepted bool)) {
	if next.Version != c.committed.Version+1 {
		done(false)
		return
	}
	request := makeUpdateRequest(next.Version, next, next.EncodeFullChange())
	if err := validateDirectoryChange(c.committed, request.Change); err != nil {
		c.loop.Logger.Error("directory replacement refused", "error", err)
		done(false)
		return
	}
	c.callSystemGroup(request, c.loop.Now+directoryUpdateTimeout, func(result *wire.DirectoryResult) { done(result != nil && result.IsAccepted) })
}

// IsLeading reports whether this node runs placement, as the leaseholder of the system group.
func (p *Placer) IsLeading() bool { return p.planner != nil }
