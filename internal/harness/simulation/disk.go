package simulation

import (
	"errors"
	"math/rand/v2"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

const (
	storeDirectory = "store"
	logDirectory   = "log"
	sectorBytes    = 512
)

var errInjected = errors.New("injected disk error")

// CrashMode selects which unsynced writes to the log survive a crash. The store
// always keeps exactly what was flushed.
type CrashMode string

// The crash modes.
const (
	// CrashPowerLoss loses every unsynced write, and peers notice only the silence.
	CrashPowerLoss CrashMode = "power_loss"
	// CrashTornWrite is a power loss that keeps random sectors of the sync in progress.
	CrashTornWrite CrashMode = "torn_write"
	// CrashProcess keeps every write and the shared memory, and resets the connections, as SIGKILL does.
	CrashProcess CrashMode = "process"
)

// Disk is the files of one host. The log has its own file system, because only
// its unsynced state is deterministic: Pebble compacts on its own goroutines.
type Disk struct {
	// nodeID is zero while the disk is empty.
	nodeID     kv.NodeID
	store, log *vfs.MemFS
	// fileID stands for the inode numbers of the files. changeTime stands for their change
	// times, but only a change from outside the node alters it. The log takes zero for unknown.
	fileID     uint64
	changeTime int64
	// runRecord is the host's second disk, in a result of CopyDisk.
	runRecord runRecord
}

func newDisk() Disk {
	return Disk{store: vfs.NewCrashableMem(), log: vfs.NewCrashableMem(), fileID: 1, changeTime: 1}
}

func (d Disk) cloneSynced() Disk {
	d.store, d.log = d.store.CrashClone(vfs.CrashCloneCfg{}), d.log.CrashClone(vfs.CrashCloneCfg{})
	return d
}

// WithStoreOf returns a disk with the log of d and the store of other.
func (d Disk) WithStoreOf(other Disk) Disk {
	d.store = other.store
	return d
}

// captureDisk returns the disk as a crash leaves it. CrashClone samples in map
// order, so it is used only to keep all or none of the unsynced writes.
func (p *process) captureDisk(mode CrashMode) Disk {
	captured := p.disk.cloneSynced()
	switch {
	case mode == CrashProcess:
		captured.log = p.disk.log.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
	case mode == CrashTornWrite && p.syncingPath != "":
		if err := copyRandomSectors(p.cluster.random, p.disk.log, captured.log, p.syncingPath); err != nil {
			p.cluster.recordFailure("tear path=%s of %v: %w", p.syncingPath, p.host, err)
		}
	}
	return captured
}

func copyRandomSectors(r random, source, target vfs.FS, path string) error {
	if _, err := target.Stat(path); errors.Is(err, os.ErrNotExist) {
		// The file's directory entry was not durable.
		return nil
	}
	written, err := readFile(source, path)
	if err != nil {
		return err
	}
	return updateFile(target, path, func(file vfs.File) error {
		for offset := 0; offset < len(written); offset += sectorBytes {
			if !r.sampleChance(0.5) {
				continue
			}
			if _, err := file.WriteAt(written[offset:min(offset+sectorBytes, len(written))], int64(offset)); err != nil {
				return err
			}
		}
		return nil
	})
}

func (d Disk) corruptLog() error {
	names, err := d.log.List(logDirectory)
	for _, name := range names {
		err = errors.Join(err, updateFile(d.log, d.log.PathJoin(logDirectory, name), func(file vfs.File) error {
			_, err := file.WriteAt([]byte("corrupt sector"), 0)
			return err
		}))
	}
	return err
}

func updateFile(fs vfs.FS, path string, update func(vfs.File) error) error {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(update(file), file.Sync(), file.Close())
}

// CountTableBytes returns the size of the tables of a running host.
func (h *Host) CountTableBytes() uint64 { return h.process.store.CountTableBytes() }

// FlushStore makes the store durable, as a full memtable would at any time.
func (h *Host) FlushStore() {
	if p := h.process; p != nil && p.store != nil {
		if err := p.store.Flush(); err != nil && !p.storeFailed.Load() {
			h.cluster.recordFailure("flush the store of %v: %w", h, err)
		}
	}
}

// FailLog makes every sync of the log fail until the node has stopped.
func (h *Host) FailLog() {
	if h.process != nil {
		h.cluster.tracer.writeLine("%v fail log", h)
		h.process.logFailed = true
	}
}

// FailStore makes every write of the store fail until the node has stopped. It
// forces a flush, so that the failure does not depend on when Pebble next writes.
func (h *Host) FailStore() {
	p := h.process
	if p == nil || p.storeFailed.Load() {
		return
	}
	h.cluster.tracer.writeLine("%v fail store", h)
	session := p.store.NewSession()
	session.PutMetadata([]byte("server/simulation"), nil)
	session.Commit()
	session.Close()
	p.storeFailed.Store(true)
	if p.store.Flush() == nil {
		h.cluster.recordFailure("%v flushed its store although every write fails", h)
	}
}

func (p *process) wrapStoreFS() vfs.FS {
	return errorfs.Wrap(p.disk.store, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if p.storeFailed.Load() && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			return errInjected
		}
		return nil
	}))
}

// logFS makes each sync of the log take time, and a point at which to fail or crash.
type logFS struct {
	vfs.FS
	process *process
}

func (fs logFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	return logFile{file, fs.process, name}, err
}

func (fs logFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(name, category, options...)
	return logFile{file, fs.process, name}, err
}

func (fs logFS) OpenDir(name string) (vfs.File, error) {
	file, err := fs.FS.OpenDir(name)
	return logFile{file, fs.process, name}, err
}

type logFile struct {
	vfs.File
	process *process
	path    string
}

func (f logFile) SyncData() error { return f.Sync() }

func (f logFile) Sync() error {
	p := f.process
	if p.syncTask.running {
		p.syncingPath = f.path
		p.scheduleAfterDisk(p.host.FixedSyncDelay+p.cluster.random.sampleDuration(p.host.SyncDelay/3, 2*p.host.SyncDelay), p.syncTask.resume)
		p.syncTask.suspend()
	}
	if p.logFailed {
		return errInjected
	}
	// A stopped process still syncs, but to files that the host no longer uses.
	p.allowOutput()
	if p.syncTask.running {
		p.syncingPath = ""
	}
	return f.File.Sync()
}
