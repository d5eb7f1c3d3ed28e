package raftlog

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"pgregory.net/rapid"
)

// crashModel compares a log with a list of its records. A crash begins at any
// file operation: that operation and all later ones fail until the restart.
type crashModel struct {
	fs                  *vfs.MemFS
	log                 *fixture
	remainingOperations int

	records   [][]byte
	positions []Position
	durable   Position // reported by Sync or replayed by Open
	released  Position // passed to Truncate
	// droppedCount is the number of leading records that an Open did not replay.
	droppedCount int
}

func (m *crashModel) injectCrash(errorfs.Op) error {
	if m.remainingOperations--; m.remainingOperations < 0 {
		return errorfs.ErrInjected
	}
	return nil
}

func (m *crashModel) appendRecord(t *rapid.T) {
	// Few distinct contents make a later batch likely to repeat blocks of a torn one.
	sizes := []int{0, 10, blockBytes - batchHeaderBytes - recordHeaderBytes, blockBytes, 2 * blockBytes, 2 * testSegmentBytes}
	record := bytes.Repeat([]byte{rapid.ByteRange(0, 1).Draw(t, "content")}, rapid.SampledFrom(sizes).Draw(t, "record_bytes"))
	previous, position := m.log.GetEndPosition(), m.log.Append(record)
	if position <= previous {
		t.Fatalf("position=%d is not above previous=%d", position, previous)
	}
	m.records, m.positions = append(m.records, record), append(m.positions, position)
}

func (m *crashModel) appendAndSync(t *rapid.T) {
	m.appendRecord(t)
	durable, err := m.log.Sync()
	if err != nil {
		requireError(t, err, errorfs.ErrInjected)
		m.restart(t)
		return
	}
	if m.durable = m.positions[len(m.positions)-1]; durable != m.durable {
		t.Fatalf("Sync returned position=%d, expected %d", durable, m.durable)
	}
}

func (m *crashModel) truncate(t *rapid.T) {
	before := m.log.GetEndPosition() - Position(rapid.Uint64Max(uint64(m.log.GetEndPosition())).Draw(t, "retained_bytes"))
	m.released = max(m.released, before)
	if err := m.log.Truncate(before); err != nil {
		requireError(t, err, errorfs.ErrInjected)
		m.restart(t)
	}
}

// restart follows a power loss, or a process kill that keeps unsynced data in the page cache.
func (m *crashModel) restart(t *rapid.T) {
	for attempt := 0; ; attempt++ {
		if rapid.Bool().Draw(t, "power_loss") {
			m.fs = m.fs.CrashClone(vfs.CrashCloneCfg{
				UnsyncedDataPercent: rapid.SampledFrom([]int{50, 0, 80, 100}).Draw(t, "unsynced_percent"),
				RNG:                 rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)),
			})
		}
		m.remainingOperations = math.MaxInt
		if attempt < 3 && rapid.Bool().Draw(t, "crash_during_open") {
			m.remainingOperations = rapid.IntRange(0, 60).Draw(t, "open_operations")
		}
		var err error
		if m.log, err = tryOpenFixture(t, errorfs.Wrap(m.fs, errorfs.InjectorFunc(m.injectCrash))); err == nil {
			break
		}
		requireError(t, err, errorfs.ErrInjected)
	}
	m.checkReplay(t)
	requireRecords(t, openFixture(t, m.fs.CrashClone(vfs.CrashCloneCfg{})).replayed, m.log.replayed)
	m.remainingOperations = rapid.IntRange(0, 150).Draw(t, "operations")
}

func (m *crashModel) checkReplay(t *rapid.T) {
	end := m.log.GetEndPosition()
	keptCount := slices.Index(m.positions, end) + 1
	if end < m.durable || (keptCount == 0 && end != 0) {
		t.Fatalf("end_position=%d, expected one of %v from durable=%d", end, m.positions, m.durable)
	}
	droppedCount := keptCount - len(m.log.replayed)
	if droppedCount < m.droppedCount || (droppedCount > m.droppedCount && m.positions[droppedCount-1] > m.released) {
		t.Fatalf("dropped_count=%d after previous=%d with released=%d positions=%v", droppedCount, m.droppedCount, m.released, m.positions)
	}
	requireRecords(t, m.log.replayed, m.records[droppedCount:keptCount])
	m.records, m.positions = m.records[:keptCount], m.positions[:keptCount]
	m.durable, m.released, m.droppedCount = end, min(m.released, end), droppedCount
}

func TestRepeatedCrashesKeepEverySyncedRecord(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &crashModel{fs: vfs.NewCrashableMem()}
		m.restart(t)
		t.Repeat(map[string]func(*rapid.T){
			"append":          m.appendRecord,
			"append and sync": m.appendAndSync,
			"fill segments": func(t *rapid.T) {
				for range 5 {
					m.log.runTasks()
					m.appendAndSync(t)
				}
			},
			"crash soon": func(t *rapid.T) {
				m.remainingOperations = min(m.remainingOperations, rapid.IntRange(0, 3).Draw(t, "operations"))
			},
			"truncate": m.truncate,
			"restart":  m.restart,
		})
		m.restart(t)
	})
}
