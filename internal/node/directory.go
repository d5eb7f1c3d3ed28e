package node

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/limits"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
)

const (
	// directoryPrefix precedes the index of each change in the node's ChangeLog.
	directoryPrefix = "node/directory/"
	// A request for directory changes is repeated after directoryRequestInterval,
	// or after routeRequestInterval if calls wait for it.
	directoryRequestInterval = 200 * time.Millisecond
	routeRequestInterval     = 10 * time.Millisecond
	directoryUpdateTimeout   = 3 * time.Second
	// maxDirectoryFlushDelay is how long a busy node may wait for its next checkpoint to make
	// a change of the system group's replicas durable.
	maxDirectoryFlushDelay = 10 * time.Second
	// finishIntervalPerRange spaces the changes that end handovers. A change costs
	// each node about 45 ns per range, so these take at most 2% of a core.
	finishIntervalPerRange = 2500 * time.Nanosecond
)

// directoryCache is the control loop's state for spreading and changing the directory.
type directoryCache struct {
	// committed is the published directory without AmendRoutes, and changes lead to it.
	committed   *directory.Directory
	changes     directory.ChangeLog
	requestedAt time.Duration
	// reports are the ended handovers that wait for a directory update.
	reports             []*wire.HandoverReport
	isFinishingHandover bool
	nextFinishAt        time.Duration
}

func makeDirectoryKey(index int) []byte {
	return binary.BigEndian.AppendUint32([]byte(directoryPrefix), uint32(index))
}

// readDirectory ignores the changes that a later full one has left behind.
func readDirectory(store *mvcc.Store) (cache directoryCache, err error) {
	err = store.ScanMetadata([]byte(directoryPrefix), func(_, change []byte) error {
		cache.changes.AppendChange(change)
		return nil
	})
	if err != nil {
		return cache, err
	}
	if cache.committed, err = new(directory.Directory).ApplyChanges(cache.changes.ListChangesSince(0)); err == nil && cache.committed.Version == 0 {
		err = errors.New("the store has no directory: it is not bootstrapped")
	}
	return cache, err
}

func (c *control) observeDirectoryVersion(from kv.NodeID, version uint64) {
	if version > c.context.Directory.Version {
		c.requestDirectory(from, directoryRequestInterval)
	}
}

func (c *control) requestDirectory(from kv.NodeID, interval time.Duration) {
	cache := &c.directoryCache
	if (cache.requestedAt == 0 || c.context.Now >= cache.requestedAt+interval) && c.context.Directory.FindNode(from) != nil {
		cache.requestedAt = c.context.Now
		c.send(from, wire.Envelope{Body: &wire.DirectoryRequest{Version: cache.committed.Version}})
	}
}

func (c *control) handleDirectoryRequest(from kv.NodeID, request *wire.DirectoryRequest) {
	if changes := c.directoryCache.changes.ListChangesSince(request.Version); len(changes) > 0 {
		c.send(from, wire.Envelope{Body: &wire.DirectoryOffer{Changes: directory.LimitChanges(changes)}})
	}
}

// adoptDirectory caches the committed changes that follow the cached directory.
// They are written before any shard sees them, so the store never holds a
// shard's later changes without them.
func (c *control) adoptDirectory(changes [][]byte) {
	cache, published := &c.directoryCache, c.context.Directory
	changes = slices.Clone(changes)
	for index := range changes {
		changes[index] = bytes.Clone(changes[index]) // The directory would keep a whole frame in memory.
	}
	next, err := cache.committed.ApplyChanges(changes)
	if err != nil {
		c.context.Logger.Error("directory refused", "error", err)
		return
	}
	if next == cache.committed || next.ClusterID != published.ClusterID || len(next.Nodes) < len(published.Nodes) || len(next.Groups) < len(published.Groups) {
		return
	}
	for _, change := range changes {
		if index, isAppended := cache.changes.AppendChange(change); isAppended {
			c.session.PutMetadata(makeDirectoryKey(index), change)
		}
	}
	c.session.Commit()
	cache.committed, cache.requestedAt = next, 0
	for _, h := range published.Handovers {
		next = next.AmendRoutes(h.Source, published.Groups[h.Source].Generation)
	}
	c.publishDirectory(next)
	if next.FindNode(c.node.id).Retired {
		c.node.reportDataLoss(newRetiredError(next.FindNode(c.node.id), c.node.registry.HasReplicas()))
	} else if !haveSameSystemReplicas(published, next) && !c.node.config.Store.HasLostRows() {
		// A restart needs these to reach the cluster, and the log of a node without replicas
		// grows too slowly to cause a checkpoint. A log-only node keeps its log, which may be
		// the only copy of its latest rows.
		c.requestCheckpoint(maxDirectoryFlushDelay, func() {})
	}
}

// haveSameSystemReplicas ignores their order, which is only the preference for the lease.
func haveSameSystemReplicas(previous, next *directory.Directory) bool {
	return !slices.ContainsFunc(next.Groups[kv.SystemGroupID].Replicas, func(id kv.ReplicaID) bool {
		return !slices.Contains(previous.Groups[kv.SystemGroupID].Replicas, id)
	})
}

func (c *control) publishDirectory(next *directory.Directory) {
	c.context.Directory = next
	c.node.directory.Store(next)
	c.node.liveness.SetDirectory(next)
	for _, l := range c.node.loops[:len(c.node.shards)] {
		l.post()
	}
}

// requestRoutes makes the directory reach the generation that from has reported for group.
func (n *Node) requestRoutes(from kv.NodeID, group kv.GroupID, generation kv.HandoverID) {
	c := n.control
	c.post(func() {
		if amended := c.context.Directory.AmendRoutes(group, generation); amended != c.context.Directory {
			c.publishDirectory(amended)
		} else if amended.Groups[group].Generation < generation && from != n.id {
			c.requestDirectory(from, routeRequestInterval)
		}
	})
}

// updateDirectory proposes a successor of the cached directory. Once done is
// called with true, the cache has that or a competing version.
func (c *control) updateDirectory(next *directory.Directory, deadline time.Duration, done func(hasResponse bool)) {
	committed := c.directoryCache.committed
	if next.Version != committed.Version+1 {
		c.post(func() { done(true) })
		return
	}
	request := &wire.UpdateDirectory{UpdateDirectory: command.UpdateDirectory{Version: next.Version, Change: next.EncodeChange(committed)}}
	if c.directoryCache.changes.CountBytes()+len(request.Change) > limits.MaxDirectoryBytes {
		// A full change replaces the earlier ones, which are in the system group's checkpoint.
		request.Change = next.EncodeFullChange()
	}
	if err := validateDirectoryChange(committed, request.Change); err != nil {
		c.context.Logger.Error("directory change refused", "error", err)
		c.post(func() { done(false) })
		return
	}
	c.router.Call(kv.SystemGroupID, request, deadline, func(response wire.Message) {
		result, hasResponse := response.(*wire.DirectoryResult)
		if hasResponse {
			c.adoptDirectory(result.Changes)
		}
		done(hasResponse)
	})
}

// validateDirectoryChange rejects an oversized or inconsistent change, after which
// no node could apply a later one.
func validateDirectoryChange(committed *directory.Directory, change []byte) error {
	if len(change) > limits.MaxDirectoryBytes {
		return fmt.Errorf("change_bytes=%d exceeds max_directory_bytes=%d", len(change), limits.MaxDirectoryBytes)
	}
	_, err := committed.ApplyChanges([][]byte{change})
	return err
}

// finishHandovers removes the reported handovers from the directory, in one
// change. A source repeats its report until that has succeeded.
func (c *control) finishHandovers() {
	cache := &c.directoryCache
	if cache.isFinishingHandover || len(cache.reports) == 0 || c.context.Now < cache.nextFinishAt {
		return
	}
	next := c.context.Directory.MakeSuccessor()
	for _, report := range cache.reports {
		next.FinishHandover(report.Source, report.ID, report.IsAccepted)
	}
	if cache.reports = nil; len(next.Handovers) < len(c.context.Directory.Handovers) {
		cache.isFinishingHandover, cache.nextFinishAt = true, c.context.Now+time.Duration(len(next.Ranges))*finishIntervalPerRange
		c.updateDirectory(next, c.context.Now+directoryUpdateTimeout, func(bool) { cache.isFinishingHandover = false })
	}
}

// EditDirectory proposes the successor that edit returns until hasEffect holds for
// the system group's directory. It proposes even if the cached directory has the
// effect, since that may be stale. It calls the functions on a loop.
func (n *Node) EditDirectory(edit func(*directory.Directory) (*directory.Directory, error), hasEffect func(current, next *directory.Directory) bool, done func(error)) {
	c := n.control
	deadline := n.environment.ReadMonotonic() + directoryUpdateTimeout
	var attempt func()
	attempt = func() {
		next, err := edit(c.context.Directory)
		if err != nil {
			done(err)
			return
		}
		c.updateDirectory(next, deadline, func(hasResponse bool) {
			switch {
			case !hasResponse:
				done(ErrSystemGroupUnavailable)
			case hasEffect(c.context.Directory, next):
				done(nil)
			default:
				attempt()
			}
		})
	}
	c.post(attempt)
}

// ErrSystemGroupUnavailable reports that a directory change got no response. The
// caller may repeat it.
var ErrSystemGroupUnavailable = errors.New("the system group did not respond")
