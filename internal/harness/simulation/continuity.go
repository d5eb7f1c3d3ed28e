package simulation

import (
	"sync/atomic"

	"github.com/lemonfield-pay/parakv/internal/storage/raftlog"
)

// sharedMemory implements raftlog.SharedMemory. Each process has its own copy, so a
// stopped one cannot change that of its host.
type sharedMemory map[uint64]*atomic.Uint64

func (m sharedMemory) ReadWord(logID uint64) (value uint64, found bool) {
	if word := m[logID]; word != nil {
		return word.Load(), true
	}
	return 0, false
}

func (m sharedMemory) CreateWord(logID, value uint64) (word *atomic.Uint64, release func() error, err error) {
	m[logID] = new(atomic.Uint64)
	m[logID].Store(value)
	return m[logID], func() error { return nil }, nil
}

func (m sharedMemory) clone() sharedMemory {
	cloned := sharedMemory{}
	for logID, word := range m {
		_, _, _ = cloned.CreateWord(logID, word.Load()) // It cannot fail.
	}
	return cloned
}

// runRecord is the record of the log that last ran on a host.
type runRecord struct {
	raftlog.RunRecord
	logID     uint64
	syncedEnd raftlog.Position
}

// cloneSynced returns the record as a power loss leaves it.
func (r runRecord) cloneSynced() runRecord {
	r.End, r.IsFromThisBoot = r.syncedEnd, false
	return r
}

// hostStorage implements raftlog.HostStorage and raftlog.RunRecordWriter. A stopped process changes nothing.
type hostStorage struct{ *process }

func (s hostStorage) ReadRecord(logID uint64) (record raftlog.RunRecord, found bool) {
	if s.host.runRecord.logID != logID {
		return raftlog.RunRecord{}, false
	}
	return s.host.runRecord.RunRecord, true
}

func (s hostStorage) CreateRecord(logID uint64, runIDs [2]uint64, end raftlog.Position) (raftlog.RunRecordWriter, error) {
	if !s.stopped {
		s.host.runRecord = runRecord{raftlog.RunRecord{RunIDs: runIDs, End: end, IsFromThisBoot: true}, logID, end}
	}
	if s.host.IsNextStartKilled {
		s.host.IsNextStartKilled = false
		s.host.Crash(CrashProcess)
	}
	return s, nil
}

func (s hostStorage) SetEnd(end raftlog.Position) {
	if !s.stopped {
		s.host.runRecord.End = end
	}
}

func (s hostStorage) Close() error {
	if !s.stopped {
		s.host.runRecord.syncedEnd = s.host.runRecord.End
	}
	return nil
}

// RemoveRunRecord erases the second disk of a stopped node's host, as a move to another machine does.
func (h *Host) RemoveRunRecord() { h.runRecord = runRecord{} }

// RestoreRunRecord moves a stopped node to the machine that it had at the time of copied.
func (h *Host) RestoreRunRecord(copied Disk) { h.runRecord = copied.runRecord }

// RemoveSharedMemory erases the shared memory of a stopped node without a reboot, as a new container does.
func (h *Host) RemoveSharedMemory() { h.memory = nil }

// Stop ends the node cleanly, as SIGTERM does. It does nothing if the node is down. An
// Interceptor must not call it.
func (h *Host) Stop() {
	if p := h.process; p != nil {
		h.cluster.tracer.writeLine("%v stop", h)
		p.node.RecordCleanStop()
		h.Crash(CrashProcess)
	}
}

// Reboot erases the shared memory. It is a power loss if the node is running.
func (h *Host) Reboot() {
	h.Crash(CrashPowerLoss)
	h.cluster.tracer.writeLine("%v reboot", h)
	h.memory, h.runRecord = nil, h.runRecord.cloneSynced()
}
