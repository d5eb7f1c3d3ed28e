package server

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	healthv1 "google.golang.org/grpc/health/grpc_health_v1"

	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/cluster/placement"
	"github.com/lemonfield-pay/parakv/internal/node"
	"github.com/lemonfield-pay/parakv/internal/server/frontend"
	"github.com/lemonfield-pay/parakv/internal/server/membership"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
	"github.com/lemonfield-pay/parakv/internal/storage/raftlog"
)

const (
	memberRecordKey = "server/member"
	// maxReplacementCount stops a process whose disk keeps failing, because each
	// replacement uses up a node ID.
	maxReplacementCount   = 3
	readinessPollInterval = 5 * time.Millisecond
	peerCacheInterval     = 5 * time.Second
	// lastCopyCheckTimeout keeps a stalled event loop from delaying the peer cache.
	lastCopyCheckTimeout = time.Second
)

// runStores runs the store in the data directory, and a new one each time that
// the store's data is lost. It returns nil once ctx has ended.
func (s *Server) runStores(ctx context.Context) error {
	// The list of files must go before any of them changes.
	if err := s.writeInventory(nil); err != nil {
		return err
	}
	for replacementCount := 0; ; replacementCount++ {
		err := s.runStoreWithRepairs(ctx)
		if errors.Is(err, context.Canceled) {
			if err := s.recordDataFiles(); err != nil {
				s.config.Logger.Warn("could not write the inventory, which detects an incomplete copy of the data directory", "error", err)
			}
			return nil
		}
		isDataLost := errors.Is(err, node.ErrDataLoss) || errors.Is(err, mvcc.ErrCorrupt)
		if errors.Is(err, raftlog.ErrIncompleteCopy) || isDataLost && s.isUnverifiedCopy {
			return s.dataDirectory.newIncompleteCopyError(err)
		}
		if errors.Is(err, node.ErrDecommissioned) {
			return s.finishDecommission(err)
		}
		if errors.Is(err, node.ErrAbandoned) {
			return s.dataDirectory.markAbandoned(err)
		}
		if !isDataLost {
			return err
		}
		if replacementCount == maxReplacementCount {
			return fmt.Errorf("the store was already replaced %d times: %w", replacementCount, err)
		}
		if err := s.quarantineData(err); err != nil {
			return err
		}
	}
}

func (s *Server) quarantineData(cause error) error {
	destination, err := s.dataDirectory.moveToQuarantine()
	if err != nil {
		return fmt.Errorf("quarantine the data after %q: %w", cause.Error(), err)
	}
	s.metrics.Count(metrics.DataQuarantined)
	s.config.Logger.Error("this node's data is unusable; moved it aside, and joining as a new node", "cause", cause, "directory", destination)
	if approval, isApproved := errors.AsType[*node.ReplacementError](cause); isApproved && !approval.MayHaveLastCopy {
		if err := writeReplacementRecord(destination, approval.Directory, approval.NodeID); err != nil {
			s.config.Logger.Warn("could not record the approval of the replacement", "directory", destination, "error", err)
		}
	}
	return nil
}

func (s *Server) getStoreOptions() mvcc.Options {
	memory := s.config.planMemory()
	return mvcc.Options{
		Directory:           s.dataDirectory.getStorePath(),
		FS:                  s.config.FS,
		CacheBytes:          memory.cacheBytes,
		TableFilterBytes:    memory.tableFilterBytes,
		VersionCacheBytes:   memory.versionCacheBytes,
		KeyFilterBytes:      memory.keyFilterBytes,
		PageCacheBytes:      s.config.MemoryBytes / 2,
		MemtableBytes:       memory.memtableBytes,
		DisablesCompression: s.config.DisablesCompression,
		Logger:              s.config.Logger,
		KeepsObsoleteTables: true,
		OnTableRepaired:     func() { s.metrics.Count(metrics.TableRepaired) },
	}
}

// runStore returns why the store stopped, which is context.Canceled after a
// clean shutdown.
func (s *Server) runStore(ctx context.Context) (err error) {
	if s.dataDirectory.hasLogWithoutStore() {
		return fmt.Errorf("%w: the data directory has a log but no store", node.ErrDataLoss)
	}
	store, err := mvcc.Open(s.getStoreOptions())
	if err != nil {
		return err
	}
	defer func() {
		if !errors.Is(err, errStopTimeout) {
			err = mergeCloseError(err, store.Close())
		}
	}()
	member, err := s.openMember(store)
	if err != nil {
		return err
	}
	defer member.Close()
	s.member.Store(member)
	defer s.member.Store(nil)
	if err := s.bootstrapStore(ctx, store, member); err != nil {
		return err
	}
	return s.runNode(ctx, store, member)
}

// mergeCloseError returns the cause of a stop, unless the stop was clean and
// closing failed.
func mergeCloseError(cause, closeErr error) error {
	if closeErr != nil && errors.Is(cause, context.Canceled) {
		return closeErr
	}
	return cause
}

func (s *Server) openMember(store *mvcc.Store) (*membership.Member, error) {
	record, _, err := store.GetMetadata([]byte(memberRecordKey))
	if err != nil {
		return nil, err
	}
	former, err := s.dataDirectory.readPeerCache()
	if err != nil {
		s.config.Logger.Warn("ignored the peer cache", "error", err)
	}
	return membership.Open(membership.Config{
		Address:        s.address,
		Zone:           s.config.Zone,
		JoinAddresses:  s.config.JoinAddresses,
		Credentials:    s.credentials,
		Former:         former,
		InitialVersion: s.config.InitialVersion,
		Record:         record,
		Logger:         s.config.Logger,
		SaveRecord: func(record []byte) error {
			return catchStorageError(func() error {
				session := store.NewSession()
				defer session.Close()
				session.PutMetadata([]byte(memberRecordKey), record)
				session.Commit()
				return store.Flush()
			})
		},
	})
}

func (s *Server) bootstrapStore(ctx context.Context, store *mvcc.Store, member *membership.Member) error {
	switch bootstrapped, err := node.IsBootstrapped(store); {
	case bootstrapped && s.isUnverifiedCopy && !s.dataDirectory.hasLog():
		return fmt.Errorf("%w: the data directory has a store but no log", node.ErrDataLoss)
	case bootstrapped || err != nil:
		return err
	case s.dataDirectory.hasLog():
		return fmt.Errorf("%w: the data directory has a log, but its store has no node identity", node.ErrDataLoss)
	case s.isUnverifiedCopy:
		return fmt.Errorf("%w: the data directory has no log, and its store has no node identity", node.ErrDataLoss)
	}
	s.config.Logger.Info("waiting for `parakv init`, or for an initialized node to join", "join", s.config.JoinAddresses)
	admission, err := member.WaitForAdmission(ctx)
	switch {
	case errors.Is(err, placement.ErrNodeAbandoned):
		return node.ErrAbandoned
	case errors.Is(err, placement.ErrNodeDecommissioned):
		return node.ErrDecommissioned
	case errors.Is(err, placement.ErrStoreRetired):
		return fmt.Errorf("%w: %w", node.ErrDataLoss, err)
	case err != nil:
		return err
	}
	return catchStorageError(func() error { return node.Bootstrap(store, admission.NodeID, admission.Directory) })
}

func (s *Server) runNode(ctx context.Context, store *mvcc.Store, member *membership.Member) error {
	registration, err := node.ReadRegistration(store)
	if err == nil {
		err = member.VerifyIdentity(ctx, registration)
	}
	if err != nil {
		return err
	}
	d, err := openDriver(ctx, s.config, s.address, s.pins, store, s.metrics)
	if err != nil {
		return err
	}
	if err = s.recordOpenedNode(); err == nil {
		err = member.AttachNode(d.node)
	}
	if err != nil {
		d.cancel(err)
		return d.waitUntilStopped()
	}
	d.sleep(d.node.HoldClockForRestart())
	d.startLoops(s.credentials, member.LookupAddress)
	s.driver.Store(d)
	s.config.Logger.Info("started", "cluster_id", fmt.Sprintf("%016x", d.node.GetDirectory().ClusterID), "node_id", d.node.GetID())

	if store.HasLostRows() {
		s.metrics.Count(metrics.StoreRowsLost)
		s.config.Logger.Error("the store has lost rows; this node holds no lease, and replaces itself once no group needs its vote")
	}
	store.WatchFailure(d.cancel)
	store.StartScrub()
	var tasks sync.WaitGroup
	// The log continues the store, so the manifest has lost no table that the node needs.
	tasks.Go(store.RemoveObsoleteTables)
	tasks.Go(func() { s.reportAcceptance(d) })
	tasks.Go(func() { s.reportReadiness(d) })
	tasks.Go(func() { s.maintainPeerCache(d) })
	tasks.Go(func() { s.reclaimQuarantineSpace(d) })
	tasks.Go(func() { member.RefreshDirectory(d.ctx, d.node) })
	tasks.Go(func() { d.cancel(member.MaintainIdentity(d.ctx, d.node)) })
	<-d.ctx.Done()
	s.driver.Store(nil)
	tasks.Wait()
	s.setHealth(healthv1.HealthCheckResponse_NOT_SERVING)
	return d.waitUntilStopped()
}

func (s *Server) maintainPeerCache(d *driver) {
	var cachedVersion uint64
	var isRedundant bool
	for {
		wasRedundant := isRedundant
		ctx, cancel := context.WithTimeout(d.ctx, lastCopyCheckTimeout)
		if mayHaveLastCopy, err := frontend.WaitForCallback(ctx, d.backend, d.node.CheckForLastCopies); err == nil {
			isRedundant = !mayHaveLastCopy
		}
		cancel()
		if current := d.node.GetDirectory(); current.Version != cachedVersion || isRedundant != wasRedundant {
			cachedVersion = current.Version
			cluster := membership.DescribeCluster(current)
			cluster.StoreID, cluster.IsRedundant = current.FindNode(d.node.GetID()).StoreID, isRedundant
			if err := s.dataDirectory.writePeerCache(cluster); err != nil {
				s.config.Logger.Warn("could not write the peer cache", "error", err)
			}
		}
		if !d.sleep(peerCacheInterval) {
			return
		}
	}
}

// catchStorageError returns the error of task, or the *mvcc.StorageError with
// which it panicked.
func catchStorageError(task func() error) (err error) {
	defer func() {
		switch value := recover().(type) {
		case nil:
		case *mvcc.StorageError:
			err = value
		default:
			panic(value)
		}
	}()
	return task()
}
