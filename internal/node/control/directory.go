package control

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
	// times. A full change of 72 MB takes about 3 s (journal/large-directory-changes.md).
	transferTimePerByte = 50 * time.Nanosecond
	// finishIntervalPerRange spaces the changes that end handovers. A change costs
	// each node about 45 ns per range, so these take at most 2% of a core.
	finishIntervalPerRange = 2500 * time.Nanosecond
)

// DirectoryConfig connects a DirectoryCache to its node.
type DirectoryConfig struct {
	Router *router.Router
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
	requestedAt time.Duration
	// reports are the ended handovers that wait for a directory update.
	reports             []*wire.HandoverReport
	isFinishingHandover bool
	nextFinishAt        time.Duration
}

// StoredDirectory is the directory in a node's store.
type StoredDirectory struct {
	// committed is the published directory without AmendRoutes, and changes lead to it.
	committed *directory.Directory
	changes   directory.ChangeLog
}

// GetCommitted returns the directory without amended routes.
func (s *StoredDirectory) GetCommitted() *directory.Directory { return s.committed }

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
	if version > c.loop.Directory.Version {
		c.requestDirectory(from, directoryRequestInterval)
	}
}

func (c *DirectoryCache) requestDirectory(from kv.NodeID, interval time.Duration) {
	if (c.requestedAt == 0 || c.loop.Now >= c.requestedAt+interval) && c.loop.Directory.FindNode(from) != nil {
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

// AdoptChanges caches the committed changes that follow the cached directory.
// They are written before any shard sees them, so the store never holds a
// shard's later changes without them.
func (c *DirectoryCache) AdoptChanges(changes [][]byte) {
	published := c.loop.Directory
	changes = slices.Clone(changes)
	for index := range changes {
		changes[index] = bytes.Clone(changes[index]) // The directory would keep a whole frame in memory.
	}
	next, err := c.committed.ApplyChanges(changes)
	if err != nil {
		c.loop.Logger.Error("directory refused", "error", err)
		return
	}
	if next == c.committed || next.ClusterID != published.ClusterID || len(next.Nodes) < len(published.Nodes) || len(next.Groups) < len(published.Groups) {
		return
	}
	for _, change := range changes {
		if index, isAppended := c.changes.AppendChange(change); isAppended {
			c.loop.Session.PutMetadata(makeDirectoryKey(index), change)
		}
	}
	c.loop.Session.Commit()
	c.committed, c.requestedAt = next, 0
	for _, h := range published.Handovers {
		next = next.AmendRoutes(h.Source, published.Groups[h.Source].Generation)
	}
	c.publishDirectory(next)
	c.config.OnAdopt(published, next)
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

// updateDirectory proposes a successor of the cached directory. Once done is
// called with true, the cache has that or a competing version.
func (c *DirectoryCache) updateDirectory(next *directory.Directory, deadline time.Duration, done func(hasResponse bool)) {
	committed := c.committed
	if next.Version != committed.Version+1 {
		c.loop.Post(func() { done(true) })
		return
	}
	request := &wire.UpdateDirectory{UpdateDirectory: command.UpdateDirectory{Version: next.Version, Change: next.EncodeChange(committed)}}
	if c.changes.CountBytes()+len(request.Change) > limits.MaxDirectoryBytes {
		// A full change replaces the earlier ones, which are in the system group's checkpoint.
		request.Change = next.EncodeFullChange()
	}
	if err := validateDirectoryChange(committed, request.Change); err != nil {
		c.loop.Logger.Error("directory change refused", "error", err)
		c.loop.Post(func() { done(false) })
		return
	}
	transferTime := time.Duration(len(request.Change)) * transferTimePerByte
	c.config.Router.Start(&router.Call{
		Group: kv.SystemGroupID, Request: request, Deadline: deadline + transferTime, TransferTime: transferTime,
		Handle: func(response wire.Message) {
			result, hasResponse := response.(*wire.DirectoryResult)
			if hasResponse && result.IsAccepted {
				c.AdoptChanges(append([][]byte{request.Change}, result.Changes...))
			} else if hasResponse {
				c.AdoptChanges(result.Changes)
			}
			done(hasResponse)
		},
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

// AddHandoverReport queues an ended handover for FinishHandovers.
func (c *DirectoryCache) AddHandoverReport(report *wire.HandoverReport) {
	c.reports = append(c.reports, report)
}

// FinishHandovers removes the reported handovers from the directory, in one
// change. A source repeats its report until that has succeeded.
func (c *DirectoryCache) FinishHandovers() {
	if c.isFinishingHandover || len(c.reports) == 0 || c.loop.Now < c.nextFinishAt {
		return
	}
	next := c.loop.Directory.MakeSuccessor()
	for _, report := range c.reports {
		next.FinishHandover(report.Source, report.ID, report.IsAccepted)
	}
	if c.reports = nil; len(next.Handovers) < len(c.loop.Directory.Handovers) {
		c.isFinishingHandover, c.nextFinishAt = true, c.loop.Now+time.Duration(len(next.Ranges))*finishIntervalPerRange
		c.updateDirectory(next, c.loop.Now+directoryUpdateTimeout, func(bool) { c.isFinishingHandover = false })
	}
}

// EditDirectory proposes the successor that edit returns until hasEffect holds for
// the system group's directory. It proposes even if the cached directory has the
// effect, since that may be stale. Any goroutine may call it, and it calls the functions on the loop.
func (c *DirectoryCache) EditDirectory(edit func(*directory.Directory) (*directory.Directory, error), hasEffect func(current, next *directory.Directory) bool, done func(error)) {
	deadline := c.loop.ReadMonotonic() + directoryUpdateTimeout
	var attempt func()
	attempt = func() {
		next, err := edit(c.loop.Directory)
		if err != nil {
			done(err)
			return
		}
		c.updateDirectory(next, deadline, func(hasResponse bool) {
			switch {
			case !hasResponse:
				done(ErrSystemGroupUnavailable)
			case hasEffect(c.loop.Directory, next):
				done(nil)
			default:
				attempt()
			}
		})
	}
	c.loop.Post(attempt)
}

// ErrSystemGroupUnavailable reports that a directory change got no response. The
// caller may repeat it.
var ErrSystemGroupUnavailable = errors.New("the system group did not respond")
