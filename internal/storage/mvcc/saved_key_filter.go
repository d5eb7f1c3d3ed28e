package mvcc

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/timers"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/tablefs"
	"github.com/lemonfield-pay/parakv/internal/storage/pagecache"
)

// journal/storage/restart-of-a-large-store.md derives these values.
const (
	// The filter is saved once the key log has one new hash for each filterBytesPerUnsavedHash of the
	// filter, and for each bufferBytesPerUnsavedHash of Options.MemtableBytes. A restart adds at most those.
	filterBytesPerUnsavedHash = 16
	bufferBytesPerUnsavedHash = 2
	filterSaveBytesPerSecond  = 32 << 20
)

const (
	filterBlockBytes = 8 * wordsPerBlock
	// blocksPerFilterChunk is the unit of the digests, and so part of the format.
	blocksPerFilterChunk = (4 << 20) / filterBlockBytes
)

var savedFilterKey = rowcodec.AppendPrefix(nil, rowcodec.KeyspaceFormat, []byte("saved key filter"))

// savedFilter describes a file with the little-endian words of a key filter. It is a row of the store, because
// the file of another store or of another history would hide keys. The file is only a cache: if it is
// missing or differs from its digests, the filter is built from the whole key log.
type savedFilter struct {
	// sequence is the first row of the key log whose hashes the file may lack, or zero if there is no file.
	sequence             uint64
	blockCount, keyCount uint64
	chunkDigests         []uint64
}

// Code implements codec.Value.
func (f *savedFilter) Code(c *codec.Codec) {
	codec.Uint(c, &f.sequence)
	codec.Uint(c, &f.blockCount)
	codec.Uint(c, &f.keyCount)
	codec.UintSlice(c, &f.chunkDigests)
}

func decodeSavedFilter(encoded []byte) (saved savedFilter, err error) {
	if err := codec.Decode(encoded, &saved); err != nil {
		return savedFilter{}, fmt.Errorf("%w: the saved key filter: %w", ErrCorrupt, err)
	}
	if saved.blockCount == 0 || (saved.blockCount-1)/blocksPerFilterChunk+1 != uint64(len(saved.chunkDigests)) {
		return savedFilter{}, fmt.Errorf("%w: the saved key filter has block_count=%d and digest_count=%d", ErrCorrupt, saved.blockCount, len(saved.chunkDigests))
	}
	return saved, nil
}

func (f *savedFilter) formatFileName() string { return fmt.Sprint(tablefs.KeyFilterPrefix, f.sequence) }

func (s *Store) getSavedFilterPath(saved *savedFilter) string {
	return s.options.FS.PathJoin(s.options.Directory, saved.formatFileName())
}

// openSavedFilter follows openKeyLog.
func (s *Store) openSavedFilter() error {
	stored, found, err := s.getValue(savedFilterKey)
	if found && err == nil {
		s.filterBuilder.saved, err = decodeSavedFilter(stored)
	}
	// A crash can lose the last rows below the file's sequence. A flush that reused their numbers would never be added.
	s.keyLog.nextSequence.Store(max(s.keyLog.nextSequence.Load(), s.filterBuilder.saved.sequence))
	return err
}

// readSavedFilter returns nil if the store has no usable file.
func (s *Store) readSavedFilter() *keyFilter {
	saved := &s.filterBuilder.saved
	s.removeOtherFilterFiles()
	if saved.sequence == 0 || saved.blockCount > uint64(s.options.KeyFilterBytes/filterBlockBytes)+1 {
		return nil
	}
	filter := newKeyFilter(int(saved.blockCount) * wordsPerBlock)
	filter.keyCount.Store(int64(saved.keyCount))
	file, err := s.options.FS.Open(s.getSavedFilterPath(saved))
	if err == nil {
		// The page cache is of more use to the tables.
		err = errors.Join(s.readFilterChunks(file, saved, filter), pagecache.EvictFile(file), file.Close())
	}
	if err != nil && !errors.Is(err, errCanceled) && !errors.Is(err, os.ErrNotExist) {
		s.options.Logger.Warn("could not read the saved key filter; building it from the key log", "error", err)
	}
	if err != nil {
		return nil
	}
	return filter
}

func (s *Store) readFilterChunks(file vfs.File, saved *savedFilter, filter *keyFilter) error {
	var readers errgroup.Group
	chunks, threadCount := slices.Collect(slices.Chunk(filter.blocks, blocksPerFilterChunk)), getRestartThreadCount()
	for firstIndex := range min(threadCount, len(chunks)) {
		readers.Go(func() error {
			buffer := make([]byte, len(chunks[firstIndex])*filterBlockBytes)
			for index := firstIndex; index < len(chunks); index += threadCount {
				if s.latch.GetContext().Err() != nil {
					return errCanceled
				}
				encoded := buffer[:len(chunks[index])*filterBlockBytes]
				if err := tablefs.ReadFullAt(file, encoded, int64(index)*blocksPerFilterChunk*filterBlockBytes); err != nil {
					return err
				}
				if xxhash.Sum64(encoded) != saved.chunkDigests[index] {
					return fmt.Errorf("chunk_index=%d of file=%s does not have digest=%x", index, saved.formatFileName(), saved.chunkDigests[index])
				}
				decodeFilterBlocks(chunks[index], encoded)
			}
			return nil
		})
	}
	return readers.Wait()
}

func decodeFilterBlocks(blocks []filterBlock, encoded []byte) {
	for index := range blocks {
		for wordIndex := range wordsPerBlock {
			blocks[index][wordIndex] = binary.LittleEndian.Uint64(encoded[index*filterBlockBytes+8*wordIndex:])
		}
	}
}

// appendFilterBlocks may run during a flush, which only sets more bits.
func appendFilterBlocks(buffer []byte, blocks []filterBlock) []byte {
	for index := range blocks {
		for wordIndex := range wordsPerBlock {
			buffer = binary.LittleEndian.AppendUint64(buffer, atomic.LoadUint64(&blocks[index][wordIndex]))
		}
	}
	return buffer
}

// saveKeyFilterIfDue returns only errors of the tables. A nearly full disk keeps no file.
func (s *Store) saveKeyFilterIfDue() error {
	builder, filter := &s.filterBuilder, s.keyFilter.Load()
	if s.isSpaceUrgent.Load() {
		if builder.saved.sequence != 0 {
			builder.saved, builder.attemptedSequence = savedFilter{}, 0
			s.removeOtherFilterFiles()
		}
		return nil
	}
	logBytes, err := s.estimateTierBytes(lowerTier, makeKeyLogBounds(max(builder.logStart, builder.attemptedSequence)))
	filterBytes := filter.getAllocatedBytes()
	isDue := logBytes/filterHashBytes >= max(filterBytes/filterBytesPerUnsavedHash, s.options.MemtableBytes/bufferBytesPerUnsavedHash)
	if err != nil || !isDue || filter == nil || s.readFreeBytes()/2 < filterBytes+s.GetWorkingSpaceBytes() {
		return err
	}
	return s.saveKeyFilter(filter)
}

// saveKeyFilter writes the file, then its row, and then removes the previous file. A crash keeps one of them valid.
func (s *Store) saveKeyFilter(filter *keyFilter) error {
	defer s.removeOtherFilterFiles()
	resume := s.pauseKeyLog()
	// The file takes a number for itself, so that it never has the name of the previous one.
	saved := savedFilter{sequence: s.keyLog.nextSequence.Add(1), blockCount: uint64(len(filter.blocks)), keyCount: uint64(filter.keyCount.Load())}
	resume()
	s.filterBuilder.attemptedSequence = saved.sequence
	if err := s.writeFilterFile(&saved, filter); err != nil {
		if !errors.Is(err, errCanceled) {
			s.options.Logger.Warn("could not save the key filter", "error", err)
		}
		return nil
	}
	table, err := s.writeRowTable(savedFilterKey, codec.Append(nil, &saved))
	if err != nil {
		return err
	}
	lock := s.ingestionLocks.selectLock(lowerTier, rowcodec.AllMetadata)
	lock.lock()
	defer lock.unlock()
	s.installMutex.Lock()
	defer s.installMutex.Unlock()
	err = s.ingestTables([]stagedTable{table}, rowcodec.Bounds{})
	if err == nil {
		s.filterBuilder.saved = saved
	}
	return err
}

// writeFilterFile sets the digests of saved.
func (s *Store) writeFilterFile(saved *savedFilter, filter *keyFilter) error {
	created, err := s.options.FS.Create(s.getSavedFilterPath(saved), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	var pace bytePacer
	file := tablefs.NewPacedFile(created, func(pieceBytes int) {
		if !s.options.MergesSynchronously {
			_ = timers.SleepFor(s.latch.GetContext(), pace.reserveBytes(pieceBytes, filterSaveBytesPerSecond))
		}
	})
	var encoded []byte
	for chunk := range slices.Chunk(filter.blocks, blocksPerFilterChunk) {
		if s.latch.GetContext().Err() != nil || s.isSpaceUrgent.Load() {
			return errors.Join(errCanceled, file.Close())
		}
		encoded = appendFilterBlocks(encoded[:0], chunk)
		saved.chunkDigests = append(saved.chunkDigests, xxhash.Sum64(encoded))
		if _, err := file.Write(encoded); err != nil {
			return errors.Join(err, file.Close())
		}
	}
	runtime.KeepAlive(filter.mapping)
	return cmp.Or(file.Sync(), pagecache.EvictFile(created), file.Close())
}

// removeOtherFilterFiles leaves only the file of filterBuilder.saved. A failed store changes no file.
func (s *Store) removeOtherFilterFiles() {
	names, err := s.options.FS.List(s.options.Directory)
	for _, name := range names {
		if strings.HasPrefix(name, tablefs.KeyFilterPrefix) && name != s.filterBuilder.saved.formatFileName() && s.latch.GetError() == nil {
			err = errors.Join(err, s.fs.Remove(s.options.FS.PathJoin(s.options.Directory, name)))
		}
	}
	if err != nil {
		s.options.Logger.Warn("could not remove an obsolete key filter", "error", err)
	}
}
