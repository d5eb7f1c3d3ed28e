package simulation

import "sync/atomic"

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

// hostStorage implements raftlog.HostStorage.
type hostStorage struct{ *process }

func (s hostStorage) ReadWord(logID uint64) (value uint64, found bool) {
	value, found = s.host.storedWords[logID]
	return value, found
}

func (s hostStorage) WriteWord(logID, value uint64) error {
	if !s.stopped {
		s.host.storedWords = map[uint64]uint64{logID: value}
	}
	return nil
}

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
	h.memory = nil
}
