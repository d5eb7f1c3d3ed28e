package raftlog

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc64"
	"os"
	"path/filepath"
	"syscall"

	"github.com/lemonfield-pay/parakv/internal/base/filesync"
)

// RunRecord describes the latest run of a log on this host.
type RunRecord struct {
	// RunIDs differ only during Log.RecordRun.
	RunIDs [2]uint64
	// End was durable in the log. It covers every finished sync if IsFromThisBoot is set.
	End            Position
	IsFromThisBoot bool
	// MayBeCopy is set if the record's file ID is unknown. Such a record can disprove continuity, but not prove it.
	MayBeCopy bool
}

// HostStorage holds one RunRecord per log ID outside the log's volume. A record outlives a reboot.
type HostStorage interface {
	ReadRecord(logID uint64) (record RunRecord, found bool)
	// CreateRecord replaces the record of logID atomically and durably. The writer of
	// the previous record can no longer change the new one.
	CreateRecord(logID uint64, runIDs [2]uint64, end Position) (RunRecordWriter, error)
}

// RunRecordWriter updates a RunRecord.
type RunRecordWriter interface {
	// SetEnd does not wait for the disk. If it fails, it removes the record.
	SetEnd(end Position)
	// Close makes the last SetEnd durable.
	Close() error
}

// runRecordBytes is the size of a record's file, which has little-endian integers:
//
//	file ID of the record (8) | boot ID (8) | run IDs (16) | position (8) | address hash (8) | CRC32C (4)
const runRecordBytes = 52

// hostDirectory is a HostStorage with one file per record.
type hostDirectory struct {
	path, logPath string
	// systemPath is on the volume with the operating system's own state.
	systemPath string
	// bootID is zero if the kernel has none.
	bootID, addressHash uint64
	readFileID          func(path string) uint64
}

// getSystemHostStorage prefers the CacheDirectory of a systemd service, whose /var/tmp may be private.
func getSystemHostStorage(logPath, address string) hostDirectory {
	table := crc64.MakeTable(crc64.ECMA)
	bootID, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // The checksum of no bytes is zero.
	return hostDirectory{
		path: cmp.Or(os.Getenv("CACHE_DIRECTORY"), "/var/tmp"), logPath: logPath, systemPath: "/var", readFileID: ReadFileID,
		bootID: crc64.Checksum(bootID, table), addressHash: crc64.Checksum([]byte(address), table),
	}
}

func (d hostDirectory) getPath(logID uint64) string {
	return filepath.Join(d.path, fmt.Sprintf("parakv-run-%016x", logID))
}

// ReadRecord ignores a copy of a record, which may be as old as the log beside it. Another
// boot at another address may be that of a clone of the whole machine.
func (d hostDirectory) ReadRecord(logID uint64) (record RunRecord, found bool) {
	content := make([]byte, runRecordBytes)
	getField := func(index int) uint64 { return binary.LittleEndian.Uint64(content[8*index:]) }
	path := d.getPath(logID)
	if !readOwnedFile(path, content) || !hasValidChecksum(content) {
		return RunRecord{}, false
	}
	recordedID, currentID := getField(0), d.readFileID(path)
	mayBeCopy := recordedID == UnknownFileID || currentID == UnknownFileID
	if !mayBeCopy && recordedID != currentID {
		return RunRecord{}, false
	}
	isFromThisBoot := d.bootID != 0 && getField(1) == d.bootID
	if !isFromThisBoot && getField(5) != d.addressHash {
		return RunRecord{}, false
	}
	return RunRecord{RunIDs: [2]uint64{getField(2), getField(3)}, End: Position(getField(4)), IsFromThisBoot: isFromThisBoot, MayBeCopy: mayBeCopy}, true
}

func (d hostDirectory) CreateRecord(logID uint64, runIDs [2]uint64, end Position) (RunRecordWriter, error) {
	record := &runRecordFile{path: d.getPath(logID), bootID: d.bootID, addressHash: d.addressHash, runIDs: runIDs}
	err := d.checkVolume()
	if err != nil {
		return nil, removeOwnedFile(record.path, err)
	}
	record.file, err = replaceOwnedFile(record.path, func(file *os.File) []byte {
		record.fileID = d.readFileID(file.Name())
		return record.encode(end)
	})
	if err != nil {
		return nil, err
	}
	if err := filesync.SyncDirectory(d.path); err != nil {
		return nil, errors.Join(err, record.file.Close())
	}
	return record, nil
}

// checkVolume rejects a directory that a snapshot of the data volume may include. If that volume
// is also the system's, the host has no better directory, and the snapshot is one of the machine.
func (d hostDirectory) checkVolume() error {
	var logStatus, recordStatus, systemStatus syscall.Stat_t
	err := errors.Join(syscall.Stat(d.logPath, &logStatus), syscall.Stat(d.path, &recordStatus))
	if err != nil {
		return fmt.Errorf("compare the volumes of directory=%q and the data directory: %w", d.path, err)
	}
	isOnSystemVolume := syscall.Stat(d.systemPath, &systemStatus) == nil && systemStatus.Dev == logStatus.Dev
	if recordStatus.Dev == logStatus.Dev && !isOnSystemVolume {
		return fmt.Errorf("directory=%q is on the volume of the data directory", d.path)
	}
	return nil
}

type runRecordFile struct {
	file                        *os.File
	path                        string
	fileID, bootID, addressHash uint64
	runIDs                      [2]uint64
	hasFailed                   bool
	buffer                      [runRecordBytes]byte
}

func (f *runRecordFile) encode(end Position) []byte {
	data := f.buffer[:0]
	for _, field := range [...]uint64{f.fileID, f.bootID, f.runIDs[0], f.runIDs[1], uint64(end), f.addressHash} {
		data = binary.LittleEndian.AppendUint64(data, field)
	}
	return appendChecksum(data)
}

func (f *runRecordFile) SetEnd(end Position) {
	if f.hasFailed {
		return
	}
	if _, err := f.file.WriteAt(f.encode(end), 0); err != nil {
		f.hasFailed = true
		_ = os.Remove(f.path) // If the volume is read-only, the next Log.RecordRun fails.
	}
}

func (f *runRecordFile) Close() error { return errors.Join(f.file.Sync(), f.file.Close()) }
