package mvcc

import (
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// newTables is the tables that Pebble has added and that no read has opened.
type newTables struct {
	mutex sync.Mutex
	// keys has one key of each table.
	keys [][]byte
}

func (n *newTables) addTable(table pebble.TableInfo) {
	if key := table.Largest.UserKey; keyspace(key[0]).hasPointReads() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		n.keys = append(n.keys, copyBytes(key))
	}
}

func (n *newTables) takeKeys() (keys [][]byte) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	keys, n.keys = n.keys, nil
	return keys
}

func (s *Store) handleIngestion(info pebble.TableIngestInfo) {
	for _, table := range info.Tables {
		s.newTables.addTable(table.TableInfo)
	}
}

func (s *Store) handleCompaction(info pebble.CompactionInfo) {
	for _, table := range info.Output.Tables {
		s.newTables.addTable(table)
	}
	s.publishTask.requestRun()
}

// publishTables moves the sessions to Pebble's present tables. It first loads the
// filters and indexes of the new ones, which take up to a millisecond each.
func (s *Store) publishTables() {
	keys := s.newTables.takeKeys()
	if s.hasLostRows {
		return
	}
	if s.isScrubbing.Load() {
		s.parityTask.requestRun()
	}
	// Metrics waits for Pebble's mutex, so the compactions of keys are installed.
	s.observeTables()
	iterator, err := s.newPointIterator()
	if err == nil {
		for index := 0; index < len(keys) && iterator.Error() == nil; index++ {
			iterator.SeekPrefixGE(keys[index])
		}
		err = iterator.Close()
	}
	_ = s.latch.recordError(err)
	s.tableGeneration.Add(1)
	if s.sublevelCount.Load() > levelZeroDepth {
		s.chainTask.requestRun()
	}
}

func (s *Store) observeTables() {
	metrics := s.db.Metrics()
	s.sublevelCount.Store(metrics.Levels[0].Sublevels)
	s.isCompacting.Store(metrics.Compact.NumInProgress > 0)
	s.tableBytes.Store(metrics.Total().TablesSize)
}
