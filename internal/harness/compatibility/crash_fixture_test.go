package compatibility

import (
	"encoding/binary"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
	"github.com/lemonfield-pay/parakv/internal/storage/raftlog"
)

// logRecordV1 is a replica's record in the fixture's format, which a later format must not change.
type logRecordV1 struct {
	group, replica, term, vote, commitIndex, logEpoch, firstIndex uint64
	isEpochProvisional                                            bool
	entries                                                       []entryV1
}

type entryV1 struct {
	term, entryType uint64
	data            []byte
}

const logRecordTag = 1

func (r *logRecordV1) Code(c *codec.Codec) {
	c.Version("log record", logRecordTag)
	for _, field := range []*uint64{&r.group, &r.replica, &r.term, &r.vote, &r.commitIndex, &r.logEpoch, &r.firstIndex} {
		codec.Uint(c, field)
	}
	c.Bool(&r.isEpochProvisional)
	codec.Slice(c, &r.entries, func(entry *entryV1, c *codec.Codec) {
		codec.Uint(c, &entry.term)
		codec.Uint(c, &entry.entryType)
		c.Bytes(&entry.data)
	})
}

// readAppliedIndexes returns the applied index of each group's checkpoint.
func readAppliedIndexes(t *testing.T, dataDirectory string) map[uint64]uint64 {
	const prefix = "replica/"
	store, err := mvcc.Open(mvcc.Options{Directory: filepath.Join(dataDirectory, "store")})
	testcheck.RequireNoError(t, err)
	defer store.Close()
	indexes := map[uint64]uint64{}
	testcheck.RequireNoError(t, store.ScanMetadata([]byte(prefix), func(key, value []byte) error {
		var index uint64
		c := codec.MakeDecoder(value)
		c.Version("replica checkpoint", 1)
		codec.Uint(&c, &index)
		indexes[uint64(binary.BigEndian.Uint32(key[len(prefix):]))] = index
		return c.Err()
	}))
	return indexes
}

// visitLoggedCommands passes each command of a node's log to visit.
func visitLoggedCommands(t *testing.T, dataDirectory string, visit func(logged command.Command, isApplied bool)) {
	visitLoggedEntries(t, dataDirectory, func(_, commands []byte, isApplied bool) {
		for len(commands) > 0 {
			logged, byteCount, err := new(command.Decoder).DecodeCommand(commands)
			testcheck.RequireNoError(t, err)
			visit(logged, isApplied)
			commands = commands[byteCount:]
		}
	})
}

func visitLoggedEntries(t *testing.T, dataDirectory string, visit func(entry, commands []byte, isApplied bool)) {
	appliedIndexes := readAppliedIndexes(t, dataDirectory)
	log, err := raftlog.Open(raftlog.Options{Directory: filepath.Join(dataDirectory, "log")}, func(data []byte) error {
		var record logRecordV1
		if data[0] == logRecordTag {
			testcheck.RequireNoError(t, codec.Decode(data, &record))
		}
		for offset, entry := range record.entries {
			if entry.entryType != 0 || len(entry.data) == 0 {
				continue
			}
			_, commands, err := new(command.EntryDecoder).DecodeEntry(entry.data)
			testcheck.RequireNoError(t, err)
			visit(entry.data, commands, record.firstIndex+uint64(offset) <= appliedIndexes[record.group])
		}
		return nil
	})
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, log.Close())
}

// stagingCase classifies a transaction with a STAGING record, a pending add and no decision.
type stagingCase struct{ isImplicitlyCommitted, isInCheckpoint bool }

func countStagingCases(t *testing.T, dataDirectory string) map[stagingCase]int {
	locks := map[kv.TransactionID][]command.Prepare{}
	isDecided, hasUnappliedLock := map[kv.TransactionID]bool{}, map[kv.TransactionID]bool{}
	visitLoggedCommands(t, dataDirectory, func(logged command.Command, isApplied bool) {
		switch logged := logged.(type) {
		case *command.Lock:
			id := logged.Prepare.Transaction.ID
			locks[id], hasUnappliedLock[id] = append(locks[id], logged.Prepare), hasUnappliedLock[id] || !isApplied
		case *command.Decide:
			isDecided[logged.ID] = true
		case *command.Resolve:
			isDecided[logged.ID] = true
		}
	})
	counts := map[stagingCase]int{}
	for id, prepares := range locks {
		recordIndex := slices.IndexFunc(prepares, func(prepare command.Prepare) bool { return prepare.Staging != nil })
		hasAdd := slices.ContainsFunc(prepares, func(prepare command.Prepare) bool {
			return slices.ContainsFunc(prepare.Writes, func(write kv.Write) bool { return write.Effect == kv.EffectAdd })
		})
		if recordIndex >= 0 && hasAdd && !isDecided[id] {
			hasEveryWrite := len(prepares) == 1+len(prepares[recordIndex].Staging.InFlight)
			counts[stagingCase{isImplicitlyCommitted: hasEveryWrite, isInCheckpoint: !hasUnappliedLock[id]}]++
		}
	}
	return counts
}

// TestEarlierDataDirectoriesOpenWhole covers recovery only if the fixture has these cases.
func TestCrashFixtureContainsUnfinishedTransactions(t *testing.T) {
	directory := extractArchive(t, filepath.Join("testdata", "v1-crash", archiveName))
	expected := map[stagingCase]int{{true, true}: 2, {true, false}: 2, {false, true}: 2, {false, false}: 2}
	for number := 1; number <= 3; number++ {
		if counts := countStagingCases(t, filepath.Join(directory, fmt.Sprint("node-", number))); !maps.Equal(counts, expected) {
			t.Errorf("node %d has staging_counts=%+v, expected %+v", number, counts, expected)
		}
	}
}
