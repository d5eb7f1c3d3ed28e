package inprocess

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/lemonfield-pay/parakv/internal/server"
	"github.com/lemonfield-pay/parakv/internal/storage/raftlog"
)

const (
	developmentChangeRetention = 24 * time.Hour
	// developmentRangeCount is small for a quick start. Ranges split as they grow.
	developmentRangeCount = 4
	// developmentMemoryBytes is the memory from which each node sizes its caches.
	developmentMemoryBytes = 1 << 30
)

// MakeDevelopmentOptions returns the options of a small cluster with the change feed, which
// leaves no file outside its directory. configure runs last for each node.
func MakeDevelopmentOptions(splitKeys [][]byte, configure func(index int, config *server.Config)) Options {
	options := Options{SplitKeys: splitKeys, ChangeRetention: developmentChangeRetention}
	if len(splitKeys) == 0 {
		options.RangeCount = developmentRangeCount
	}
	memory := &processMemory{}
	options.Configure = func(index int, config *server.Config) {
		config.ShardCount, config.MemoryBytes = 1, developmentMemoryBytes
		config.SharedMemory, config.HostStorage = memory, memory
		configure(index, config)
	}
	return options
}

// processMemory implements raftlog.SharedMemory and raftlog.HostStorage for nodes that end with their process.
// They then restart together, so none needs to prove its continuity without the others.
type processMemory struct {
	wordsByLogID, recordsByLogID sync.Map
}

func (m *processMemory) ReadWord(logID uint64) (value uint64, found bool) {
	word, found := m.wordsByLogID.Load(logID)
	if !found {
		return 0, false
	}
	return word.(*atomic.Uint64).Load(), true
}

func (m *processMemory) CreateWord(logID, value uint64) (word *atomic.Uint64, release func() error, err error) {
	word = new(atomic.Uint64)
	word.Store(value)
	m.wordsByLogID.Store(logID, word)
	return word, func() error { return nil }, nil
}

func (m *processMemory) ReadRecord(logID uint64) (record raftlog.RunRecord, found bool) {
	stored, found := m.recordsByLogID.Load(logID)
	if !found {
		return raftlog.RunRecord{}, false
	}
	run := stored.(*processRunRecord)
	return raftlog.RunRecord{RunIDs: run.runIDs, End: raftlog.Position(run.end.Load()), IsFromThisBoot: true}, true
}

func (m *processMemory) CreateRecord(logID uint64, runIDs [2]uint64, end raftlog.Position) (raftlog.RunRecordWriter, error) {
	run := &processRunRecord{runIDs: runIDs}
	run.SetEnd(end)
	m.recordsByLogID.Store(logID, run)
	return run, nil
}

// processRunRecord implements raftlog.RunRecordWriter.
type processRunRecord struct {
	runIDs [2]uint64
	end    atomic.Uint64
}

func (r *processRunRecord) SetEnd(end raftlog.Position) { r.end.Store(uint64(end)) }

func (r *processRunRecord) Close() error { return nil }
