package replica

import (
	"errors"
	"slices"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/codec/codectest"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/replication/memorylog"
)

// makeLoader returns a Loader with one replica whose checkpoint is at index 10.
func makeLoader() (*Loader, *Replica) {
	r := &Replica{group: 1, id: 1, term: 3, logEpoch: 5, appliedIndex: 10, log: memorylog.Make(&memorylog.Pool{})}
	r.log.ResetTo(10, 3)
	stored := &directory.Directory{Version: 1, Groups: []directory.Group{{}, {Replicas: []kv.ReplicaID{1, 3}}}}
	return &Loader{directory: stored, replicas: []*Replica{r}, byGroup: map[kv.GroupID]*Replica{1: r}, hasGap: map[kv.GroupID]bool{}}, r
}

func replayRecords(t *testing.T, loader *Loader, records ...*logRecord) {
	t.Helper()
	for _, record := range records {
		if err := loader.Replay(codec.Append(nil, record)); err != nil {
			t.Fatal(err)
		}
	}
}

func TestReplayRebuildsTheLogAfterTheCheckpoint(t *testing.T) {
	beforeSnapshot, ofOtherReplica := makeRecord(4, 11, 12), makeRecord(4, 11, 12)
	beforeSnapshot.logEpoch, ofOtherReplica.id = 4, 2
	for name, test := range map[string]struct {
		records       []*logRecord
		expectedTerms []uint64
		expectedVote  uint64
	}{
		"applied entries are skipped":         {[]*logRecord{makeRecord(3, 8, 12)}, []uint64{3, 3}, 3},
		"a later term replaces the suffix":    {[]*logRecord{makeRecord(3, 11, 14), makeRecord(4, 12, 12)}, []uint64{3, 4}, 4},
		"a snapshot voids entries, not votes": {[]*logRecord{beforeSnapshot}, nil, 4},
		"another replica ID is ignored":       {[]*logRecord{ofOtherReplica}, nil, 0},
		"a rewritten suffix closes a gap":     {[]*logRecord{makeRecord(3, 13, 13), makeRecord(3, 11, 13)}, []uint64{3, 3, 3}, 3},
	} {
		loader, r := makeLoader()
		replayRecords(t, loader, test.records...)
		var terms []uint64
		for _, entry := range r.log.GetEntriesAfter(10) {
			terms = append(terms, entry.Term)
		}
		if !slices.Equal(terms, test.expectedTerms) || r.vote != test.expectedVote || loader.hasGap[1] {
			t.Errorf("%s: terms=%v vote=%d gap=%t, expected %v, %d and no gap", name, terms, r.vote, loader.hasGap[1], test.expectedTerms, test.expectedVote)
		}
	}
}

func TestLogThatLacksEntriesIsRejected(t *testing.T) {
	committedPastEnd := makeRecord(3, 11, 11)
	committedPastEnd.commitIndex = 12
	for _, record := range []*logRecord{makeRecord(3, 12, 13), committedPastEnd} {
		loader, _ := makeLoader()
		replayRecords(t, loader, record)
		if err := loader.Finish(); !errors.Is(err, ErrMissingEntries) {
			t.Errorf("record=%+v: error=%v, expected ErrMissingEntries", record, err)
		}
	}
}

func TestStoreThatLacksAnInstalledSnapshotIsRejected(t *testing.T) {
	for isProvisional, expected := range map[bool]error{true: nil, false: ErrMissingEntries} {
		record := makeRecord(4, 21, 22)
		record.logEpoch, record.isEpochProvisional = 6, isProvisional
		loader, r := makeLoader()
		if err := loader.Replay(codec.Append(nil, record)); !errors.Is(err, expected) || r.log.GetLastIndex() != 10 {
			t.Errorf("provisional=%t: error=%v last_index=%d, expected %v and 10", isProvisional, err, r.log.GetLastIndex(), expected)
		}
	}
}

func TestStoreThatLacksAReplicaWithLogRecordsIsRejected(t *testing.T) {
	for name, change := range map[string]func(*logRecord){
		"later group":    func(record *logRecord) { record.group = 2 },
		"later replica":  func(record *logRecord) { record.id = kv.MakeReplicaID(1, 2) },
		"listed replica": func(record *logRecord) { record.id = 3 },
	} {
		record := makeRecord(4, 11, 12)
		change(record)
		loader, _ := makeLoader()
		if err := loader.Replay(codec.Append(nil, record)); !errors.Is(err, ErrMissingEntries) {
			t.Errorf("%s: error=%v, expected ErrMissingEntries", name, err)
		}
	}
}

func FuzzReplayLogRecord(f *testing.F) {
	f.Add(codec.Append(nil, makeRecord(4, 9, 13)))
	f.Fuzz(func(t *testing.T, input []byte) {
		_, isAccepted := codectest.CheckDecoder(t, input, func() *logRecord { return &logRecord{} })
		loader, r := makeLoader()
		if err := loader.Replay(input); (err == nil || errors.Is(err, ErrMissingEntries)) != isAccepted || r.log.GetLastIndex() < r.appliedIndex {
			t.Fatalf("decodable=%t: error=%v last_index=%d applied_index=%d", isAccepted, err, r.log.GetLastIndex(), r.appliedIndex)
		}
	})
}
