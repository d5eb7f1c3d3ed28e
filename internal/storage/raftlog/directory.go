package raftlog

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/storage/pagecache"
)

const (
	manifestName    = "MANIFEST"
	temporarySuffix = ".tmp"
	segmentSuffix   = ".segment"
)

// segmentNumber names a segment file. Recycling keeps the name, so numbers say
// nothing about the order of segments.
type segmentNumber uint64

func (n segmentNumber) formatName() string { return fmt.Sprintf("%06d%s", n, segmentSuffix) }

// directory performs the file operations of one log.
type directory struct {
	fs   vfs.FS
	path string
	// readFileID and readChangeTime are those of Options.
	readFileID     func(path string) uint64
	readChangeTime func(path string) int64
	// isDirect is set if writes of segments bypass the page cache.
	isDirect bool
}

func (d directory) getPath(name string) string { return d.fs.PathJoin(d.path, name) }

// create makes the directory and its missing ancestors durably.
func (d directory) create() error {
	if err := d.fs.MkdirAll(d.path, 0o750); err != nil {
		return err
	}
	for ancestor := d; ; ancestor.path = d.fs.PathDir(ancestor.path) {
		if err := ancestor.sync(); err != nil && (ancestor.path == d.path || !isSyncUnavailable(err)) {
			return err
		}
		if d.fs.PathDir(ancestor.path) == ancestor.path {
			return nil
		}
	}
}

// isSyncUnavailable reports that a directory is unreadable, or on a file system that
// is read-only or cannot sync directories. The log did not create such an ancestor.
func isSyncUnavailable(err error) bool {
	return errors.Is(err, os.ErrPermission) || errors.Is(err, errors.ErrUnsupported) || errors.Is(err, syscall.EINVAL) || errors.Is(err, syscall.EROFS)
}

func (d directory) sync() error {
	file, err := d.fs.OpenDir(d.path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func (d directory) listSegments() ([]segmentNumber, error) {
	names, err := d.fs.List(d.path)
	if err != nil {
		return nil, err
	}
	var numbers []segmentNumber
	for _, name := range names {
		number, err := strconv.ParseUint(strings.TrimSuffix(name, segmentSuffix), 10, 64)
		if err == nil && segmentNumber(number).formatName() == name {
			numbers = append(numbers, segmentNumber(number))
		}
	}
	slices.Sort(numbers)
	return numbers, nil
}

func (d directory) openSegment(number segmentNumber) (vfs.File, error) {
	file, err := d.fs.OpenReadWrite(d.getPath(number.formatName()), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	if err := d.configureSegment(file); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (d directory) configureSegment(file vfs.File) error {
	if !d.isDirect {
		return nil
	}
	return enableDirectIO(file)
}

func (d directory) removeSegment(number segmentNumber) error {
	return d.fs.Remove(d.getPath(number.formatName()))
}

// createFile creates or replaces a file and makes what write stores in it durable.
// The directory entry is not yet durable.
func (d directory) createFile(name string, write func(vfs.File) error) error {
	file, err := d.fs.Create(d.getPath(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err = write(file); err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

// readDurably syncs a file, which a killed process may have left in the page
// cache only, and returns its size and at most maxBytes of its contents.
func (d directory) readDurably(name string, maxBytes int64) (data []byte, sizeBytes int64, err error) {
	return d.readIntoBuffer(name, maxBytes, nil)
}

// readIntoBuffer is readDurably. The data of an earlier call may be passed as buffer,
// and is reused if it is large enough. With isDirect, it bypasses the page cache.
func (d directory) readIntoBuffer(name string, maxBytes int64, buffer []byte) (data []byte, sizeBytes int64, err error) {
	file, err := d.fs.Open(d.getPath(name))
	if err != nil {
		return nil, 0, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	if err := file.SyncData(); err != nil {
		return nil, 0, err
	}
	// After a failed fdatasync Linux keeps pages that never reached the disk and marks them clean.
	if err := pagecache.EvictFile(file); err != nil {
		return nil, 0, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, 0, err
	}
	if err := d.configureSegment(file); err != nil {
		return nil, 0, err
	}
	byteCount := int(min(info.Size(), maxBytes))
	if cap(buffer) < roundUpToBlock(byteCount) {
		buffer = allocateBlocks(roundUpToBlock(byteCount))
	}
	_, err = io.ReadAtLeast(file, buffer[:roundUpToBlock(byteCount)], byteCount)
	return buffer[:byteCount], info.Size(), err
}

func (d directory) removeIfPresent(name string) error {
	if err := d.fs.Remove(d.getPath(name)); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

func (d directory) writeManifest(m manifest) error { return d.replaceFile(manifestName, m.encode()) }

// replaceFile is atomic and durable.
func (d directory) replaceFile(name string, content []byte) error {
	err := d.createFile(name+temporarySuffix, func(file vfs.File) error {
		_, err := file.Write(content)
		return err
	})
	if err != nil {
		return err
	}
	if err := d.fs.Rename(d.getPath(name+temporarySuffix), d.getPath(name)); err != nil {
		return err
	}
	return d.sync()
}

// writeDurably overwrites part of file with one write and one fdatasync.
func writeDurably(file vfs.File, data []byte, offset int64) error {
	if _, err := file.WriteAt(data, offset); err != nil {
		return err
	}
	return file.SyncData()
}
