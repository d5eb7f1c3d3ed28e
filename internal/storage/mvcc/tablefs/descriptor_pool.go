package tablefs

import (
	"container/list"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// reservedDescriptorCount covers the tables that are being written, the parity files, the
// manifest, the lock and the directories.
const reservedDescriptorCount = 16

// getMaxTableDescriptors keeps the store within half of the process's file descriptors.
func getMaxTableDescriptors() int {
	limit := syscall.Rlimit{Cur: 1024}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)
	return max(int(min(limit.Cur/2, MaxOpenTables))-reservedDescriptorCount, 1)
}

// descriptorPoolFS bounds the descriptors of the tables that Pebble reads. Pebble's own
// limit omits the tables of open iterators, and a second descriptor for each sequential read.
type descriptorPoolFS struct {
	vfs.FS
	maxCount int

	// mutex guards the fields below, and those of each pooledFile.
	mutex sync.Mutex
	// hasChanged is signaled when a descriptor becomes idle or is closed.
	hasChanged sync.Cond
	openCount  int
	// idleFiles have a descriptor and no user. The least recently used is first.
	idleFiles list.List
}

func newDescriptorPoolFS(fs vfs.FS, maxCount int) *descriptorPoolFS {
	pool := &descriptorPoolFS{FS: fs, maxCount: maxCount}
	pool.hasChanged.L = &pool.mutex
	return pool
}

// pooledFile is a table that is opened again after the pool has taken its descriptor. It
// supports only the methods below, which are those with which Pebble reads a table.
type pooledFile struct {
	vfs.File
	pool    *descriptorPoolFS
	path    string
	options []vfs.OpenOption

	// openMutex serializes the opening of the file, which does not hold the pool's mutex.
	openMutex sync.Mutex
	// descriptor is nil while the file is not open.
	descriptor  vfs.File
	userCount   int
	idleElement *list.Element
}

// Open implements vfs.FS.
func (p *descriptorPoolFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	// Pebble copies a staged table with Read if it cannot link it.
	if !IsTableName(path) || IsStagedName(p.PathBase(path)) {
		return p.FS.Open(path, options...)
	}
	file := &pooledFile{pool: p, path: path, options: options}
	if err := file.useDescriptor(func(vfs.File) error { return nil }); err != nil {
		return nil, err
	}
	return file, nil
}

// reserveDescriptor waits only if all descriptors are within a system call.
func (p *descriptorPoolFS) reserveDescriptor() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for p.openCount >= p.maxCount {
		if p.idleFiles.Len() == 0 {
			p.hasChanged.Wait()
		} else if err := p.idleFiles.Front().Value.(*pooledFile).closeDescriptor(); err != nil {
			return err
		}
	}
	p.openCount++
	return nil
}

func (f *pooledFile) useDescriptor(use func(vfs.File) error) error {
	descriptor, err := f.acquireDescriptor()
	if err != nil {
		return err
	}
	defer f.releaseDescriptor()
	return use(descriptor)
}

func (f *pooledFile) acquireDescriptor() (vfs.File, error) {
	f.openMutex.Lock()
	defer f.openMutex.Unlock()
	pool := f.pool
	pool.mutex.Lock()
	descriptor := f.descriptor
	if descriptor != nil {
		f.userCount++
		f.leaveIdleList()
	}
	pool.mutex.Unlock()
	if descriptor != nil {
		return descriptor, nil
	}
	if err := pool.reserveDescriptor(); err != nil {
		return nil, err
	}
	descriptor, err := pool.FS.Open(f.path, f.options...)
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if err != nil {
		pool.openCount--
		pool.hasChanged.Broadcast()
		return nil, err
	}
	f.descriptor, f.userCount = descriptor, 1
	return descriptor, nil
}

func (f *pooledFile) releaseDescriptor() {
	f.pool.mutex.Lock()
	defer f.pool.mutex.Unlock()
	if f.userCount--; f.userCount == 0 {
		f.idleElement = f.pool.idleFiles.PushBack(f)
		f.pool.hasChanged.Broadcast()
	}
}

// leaveIdleList requires the pool's mutex, as does closeDescriptor.
func (f *pooledFile) leaveIdleList() {
	if f.idleElement != nil {
		f.pool.idleFiles.Remove(f.idleElement)
		f.idleElement = nil
	}
}

func (f *pooledFile) closeDescriptor() error {
	descriptor := f.descriptor
	if descriptor == nil {
		return nil
	}
	f.leaveIdleList()
	f.descriptor = nil
	f.pool.openCount--
	f.pool.hasChanged.Broadcast()
	return descriptor.Close()
}

func (f *pooledFile) ReadAt(buffer []byte, offset int64) (byteCount int, err error) {
	err = f.useDescriptor(func(descriptor vfs.File) error {
		byteCount, err = descriptor.ReadAt(buffer, offset)
		return err
	})
	return byteCount, err
}

func (f *pooledFile) Stat() (vfs.FileInfo, error) { return f.pool.Stat(f.path) }

func (f *pooledFile) Prefetch(offset, length int64) error {
	return f.useDescriptor(func(descriptor vfs.File) error { return descriptor.Prefetch(offset, length) })
}

func (f *pooledFile) Close() error {
	f.pool.mutex.Lock()
	defer f.pool.mutex.Unlock()
	return f.closeDescriptor()
}
