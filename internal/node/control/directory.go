package control

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
	"github.com/lemonfield-pay/parakv/internal/storage/raftlog"
	"github.com/lemonfield-pay/parakv/internal/transaction/router"
)

const (
	// directoryPrefix precedes the index of each change in the node's ChangeLog.
	directoryPrefix = "node/directory/"
	// A request for directory changes is repeated after directoryRequestInterval,
	// or after routeRequestInterval if calls wait for it.
	directoryRequestInterval = 200 * time.Millisecond
	routeRequestInterval     = 10 * time.Millisecond
	directoryUpdateTimeout   = 3 * time.Second
	// transferTimePerByte extends that timeout, because each replica copies a change several
	// times. A full change of 72 MB takes about 3 s (journal/placement/large-directory-changes.md).
	transferTimePerByte = 50 * time.Nanosecond
	// finishIntervalPerRange spaces the changes that end handovers. A change costs
	// each node about 45 ns per range, so these take at most 2% of a core.
	finishIntervalPerRange = 2500 * time.Nanosecond
)

// DirectoryConfig connects a DirectoryCache to its node.
type DirectoryConfig struct {
	Router *router.Router
	// AppendLog copies a record to the shared log.
	AppendLog func(record []byte) raftlog.Position
	// OnPublish passes each new Loop.Directory to the other loops.
	OnPublish func(next *directory.Directory)
	// OnAdopt follows OnPublish if next has new committed changes.
	OnAdopt func(previous, next *directory.Directory)
}

// DirectoryCache stores the directory, spreads it between nodes and proposes its changes.
type DirectoryCache struct {
	loop   *Loop
	config DirectoryConfig
	StoredDirectory
	holdPriority
	requestedAt time.Duration
	// isFlushing is set while the publication of committed waits for a flush.
	isFlushing bool
	// unloggedVersion is the latest version whose changes were too large for the log.
	unloggedVersion uint64
	// replayedChanges wait for the first run of the loop.
	replayedChanges [][]byte
	// publicationWaiters are in order of version.
	publicationWaiters []publicationWaiter
	// reports are the ended handovers that wait for a directory update.
	reports             []*wire.HandoverReport
	isFinishingHandover bool
	nextFinishAt        time.Duration
}

type publicationWaiter struct {
	version uint64
	run     func()
}

// StoredDirectory is the directory in a node's store.
type StoredDirectory struct {
	// committed is the published directory without AmendRoutes, and changes lead to it.
	committed *directory.Directory
	changes   directory.ChangeLog
}

// GetCommitted returns the directory without amended routes.
func (s *StoredDirectory) GetCommitted() *directory.Directory { return s.committed }

// GetInitialClusterVersion returns the version at which the cluster was created. It returns clusterversion.Initial
// unless the changes still start with the cluster's first directory.
func (s *StoredDirectory) GetInitialClusterVersion() clusterversion.Version {
	first, err := new(directory.Directory).ApplyChanges(s.changes.ListChangesSince(0)[:1])
	if err != nil || first.Version != 1 {
		return clusterversion.Initial
	}
	return first.ActiveVersion
}

// NewDirectoryCache continues from the result of ReadDirectory.
func NewDirectoryCache(loop *Loop, stored StoredDirectory, config DirectoryConfig) *DirectoryCache {
	return &DirectoryCache{loop: loop, config: config, StoredDirectory: stored}
}

// WriteInitialDirectory adds the first directory of a node to the session's batch.
func WriteInitialDirectory(session *mvcc.Session, d *directory.Directory) {
	session.PutMetadata(makeDirectoryKey(0), d.EncodeFullChange())
}

func makeDirectoryKey(index int) []byte {
	return binary.BigEndian.AppendUint32([]byte(directoryPrefix), uint32(index))
}

// ReadDirectory ignores the changes that a later full one has left behind.
func ReadDirectory(store *mvcc.Store) (stored StoredDirectory, err error) {
	err = store.ScanMetadata([]byte(directoryPrefix), func(_, change []byte) error {
		stored.changes.AppendChange(change)
		return nil
	})
	if err != nil {
		return stored, err
	}
	if stored.committed, err = new(directory.Directory).ApplyChanges(stored.changes.ListChangesSince(0)); err == nil && stored.committed.Version == 0 {
		err = errors.New("the store has no directory: it is not bootstrapped")
	}
	return stored, err
}

// ObserveVersion asks a peer that has a later version for its changes.
func (c *DirectoryCache) ObserveVersion(from kv.NodeID, version uint64) {
	if version > c.committed.Version {
		c.requestDirectory(from, directoryRequestInterval)
	}
}

func (c *DirectoryCache) requestDirectory(from kv.NodeID, interval time.Duration) {
	if c.requestedAt == 0 || c.loop.Now >= c.requestedAt+interval {
		c.requestedAt = c.loop.Now
		c.loop.Send(from, wire.Envelope{Body: &wire.DirectoryRequest{Version: c.committed.Version}})
	}
}

// HandleRequest offers the changes that the peer lacks.
func (c *DirectoryCache) HandleRequest(from kv.NodeID, request *wire.DirectoryRequest) {
	if changes := c.ListChanges(request.Version); len(changes) > 0 {
		c.loop.Send(from, wire.Envelope{Body: &wire.DirectoryOffer{Changes: changes}})
	}
}

// ListChanges returns as many of the changes after version as one message carries.
func (c *DirectoryCache) ListChanges(version uint64) [][]byte {
	return directory.LimitChanges(c.changes.ListChangesSince(version))
}

// AdoptChanges caches the system group's changes that follow the cached directory.
func (c *DirectoryCache) AdoptChanges(changes [][]byte) { c.AdoptOffer(c.loop.NodeID, changes) }

// AdoptOffer is AdoptChanges for the cached changes of a peer. from is zero if its ID is unknown.
func (c *DirectoryCache) AdoptOffer(from kv.NodeID, changes [][]byte) {
	if stored := c.storeChanges(changes, c.committed.FindNode(from) == nil); len(stored) > 0 {
		c.logChanges(stored)
		c.publishCommitted()
	}
}

// storeChanges returns those of changes that it has applied to committed. They are written
// before any shard sees them, so the store never holds a shard's later changes without them.
func (c *DirectoryCache) storeChanges(changes [][]byte, isFromUnlistedNode bool) (stored [][]byte) {
	changes = slices.Clone(changes)
	for index := range changes {
		changes[index] = bytes.Clone(changes[index]) // The directory would keep a whole frame in memory.
	}
	next, err := c.committed.ApplyChanges(changes)
	switch {
	case err != nil:
		c.loop.Logger.Error("directory refused", "error", err)
		return nil
	case next == c.committed || next.ClusterID != c.committed.ClusterID:
		return nil
	case next.ActiveVersion > c.committed.ActiveVersion && !c.loop.Marker.AdmitVersion(next.ActiveVersion):
		return nil // The next heartbeat makes the node ask again.
	case isFromUnlistedNode && len(c.loop.listUnrecordedAbandonments(next)) > 0:
		return nil // The system group does not wait for that node's version.
	}
	for _, change := range changes {
		if index, isAppended := c.changes.AppendChange(change); isAppended {
			c.loop.Session.PutMetadata(makeDirectoryKey(index), change)
			stored = append(stored, change)
		}
	}
	c.loop.Session.Commit()
	c.committed, c.requestedAt = next, 0
	return stored
}

// needsFlush reports whether next must be durable before it takes effect, because a restart may have
// no peer that remembers it. Only groups, ranges and handovers may be outdated: each group's
// own log is the authority on them.
func needsFlush(previous, next *directory.Directory) bool {
	return previous.Settings != next.Settings || !slices.Equal(previous.Nodes, next.Nodes) || !previous.Maintenance.IsEqual(&next.Maintenance) ||
		previous.IsRestoreProvisional() != next.IsRestoreProvisional() || !slices.Equal(previous.ExpiryRules, next.ExpiryRules)
}

// publishCommitted runs one flush at a time, which covers all changes before its start.
func (c *DirectoryCache) publishCommitted() {
	switch next := c.committed; {
	case c.isFlushing:
	case needsFlush(c.loop.Directory, next) || c.loop.Directory.Version < c.unloggedVersion:
		c.isFlushing = true
		c.loop.RunDiskTask(c.loop.Store.Flush, func() {
			c.publishAdopted(next)
			if c.isFlushing = false; c.committed != next {
				c.publishCommitted()
			}
		})
	default:
		c.publishAdopted(next)
	}
}

func (c *DirectoryCache) publishAdopted(next *directory.Directory) {
	published := c.loop.Directory
	for _, h := range published.Handovers {
		next = next.AmendRoutes(h.Source, published.Groups[h.Source].Generation)
	}
	c.publishDirectory(next)
	c.config.OnAdopt(published, next)
	for len(c.publicationWaiters) > 0 && c.publicationWaiters[0].version <= next.Version {
		waiter := c.publicationWaiters[0]
		c.publicationWaiters = c.publicationWaiters[1:]
		waiter.run()
	}
}

// runAfterPublication calls task once the published directory has all changes that are adopted now.
func (c *DirectoryCache) runAfterPublication(task func()) {
	if c.loop.Directory.Version == c.committed.Version {
		task()
	} else {
		c.publicationWaiters = append(c.publicationWaiters, publicationWaiter{c.committed.Version, task})
	}
}

func (c *DirectoryCache) publishDirectory(next *directory.Directory) {
	c.loop.Directory = next
	c.config.OnPublish(next)
}

// RequestRoutes makes the directory reach the generation that from has reported for group.
// Any goroutine may call it.
func (c *DirectoryCache) RequestRoutes(from kv.NodeID, group kv.GroupID, generation kv.HandoverID) {
	c.loop.Post(func() {
		if amended := c.loop.Directory.AmendRoutes(group, generation); amended != c.loop.Directory {
			c.publishDirectory(amended)
		} else if amended.Groups[group].Generation < generation && from != c.loop.NodeID {
			c.requestDirectory(from, routeRequestInterval)
		}
	})
}
