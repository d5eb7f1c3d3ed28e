package command_test

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/int128"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
	"github.com/lemonfield-pay/parakv/internal/storage/command/commandtest"
)

const (
	packingVersion   = clusterversion.Version(clusterversion.PackedEntries)
	entryHeaderBytes = 9
	packedFlag       = 0x40
	compressedFlag   = 0x80
	entryThreshold   = hlc.Timestamp(1_800_000_000_000_000<<12 | 7)
)

// entryWriter builds entries beside the bytes that they must decode to.
type entryWriter struct {
	builder  command.EntryBuilder
	decoder  command.EntryDecoder
	version  clusterversion.Version
	expected []byte
}

func newEntryWriter(version clusterversion.Version) *entryWriter {
	w := &entryWriter{version: version}
	w.builder.Version = &w.version
	return w
}

func (w *entryWriter) addCommands(commands ...command.Command) {
	for _, added := range commands {
		w.builder.AddCommand(added)
		w.expected = append(w.expected, command.Encode(added, w.version)...)
	}
}

// finishEntry requires the round trip, and the bounds on the entry's size that the budgets rely on.
func (w *entryWriter) finishEntry(t testing.TB, threshold hlc.Timestamp) (entry []byte, sizePercent int) {
	t.Helper()
	entry, expected := slices.Clone(w.builder.Finish(threshold)), w.expected
	w.expected = nil
	decodedThreshold, commands, err := w.decoder.DecodeEntry(entry)
	if err != nil || decodedThreshold != threshold || !bytes.Equal(commands, expected) {
		t.Fatalf("error=%v threshold=%d commands=%x, expected %d and %x", err, decodedThreshold, commands, threshold, expected)
	}
	storedBytes := len(entry) - entryHeaderBytes
	if storedBytes > len(expected) || 2*storedBytes < len(expected) || command.GetEntryVersion(entry) != w.version {
		t.Fatalf("stored_bytes=%d version=%d, expected half to all of command_bytes=%d and %d", storedBytes, command.GetEntryVersion(entry), len(expected), w.version)
	}
	return entry, 100 * storedBytes / max(len(expected), 1)
}

func generateBytes(random *rand.Rand, byteCount int) []byte {
	generated := make([]byte, byteCount)
	for index := range generated {
		generated[index] = byte(random.Uint32())
	}
	return generated
}

// fieldCorrelator makes random fields resemble earlier ones, so that they take the short forms too.
type fieldCorrelator struct {
	random *rand.Rand
	keys   [][]byte
}

func (g *fieldCorrelator) generateKey() []byte {
	key := generateBytes(g.random, g.random.IntN(1<<g.random.IntN(9)))
	if len(g.keys) > 0 && g.random.IntN(8) > 0 {
		earlier := g.keys[g.random.IntN(len(g.keys))]
		if g.random.IntN(3) > 0 {
			key = make([]byte, len(earlier))
		}
		copy(key, earlier)
		for count := g.random.IntN(4); count > 0 && len(key) > 0; count-- {
			copy(key[g.random.IntN(len(key)):], generateBytes(g.random, 1+g.random.IntN(20)))
		}
	}
	g.keys = append(g.keys, key)
	return key
}

func (g *fieldCorrelator) correlateValue(value reflect.Value) {
	switch {
	case !value.CanSet() || value.Type() == reflect.TypeFor[kv.SpanSet]() || value.Type() == reflect.TypeFor[int128.Int]():
	case value.Type() == reflect.TypeFor[[]byte]():
		value.SetBytes(g.generateKey())
	case value.Type() == reflect.TypeFor[hlc.Timestamp]() && g.random.IntN(8) > 0:
		microseconds := entryThreshold.Microseconds() + uint64(g.random.Int64()>>(8+g.random.IntN(56))*int64(1-2*g.random.IntN(2)))
		value.SetUint(uint64(hlc.MakeTimestamp(microseconds, uint32(g.random.IntN(hlc.MaxNodeID+1)>>g.random.IntN(16)))))
	case value.CanUint() && value.Type().Size() > 1 && g.random.IntN(4) > 0:
		value.SetUint([]uint64{0, 0, 1, 1, math.MaxUint64}[g.random.IntN(5)])
	case value.Kind() == reflect.Pointer && !value.IsNil():
		g.correlateValue(value.Elem())
	case value.Kind() == reflect.Slice:
		for index := range value.Len() {
			g.correlateValue(value.Index(index))
		}
	case value.Kind() == reflect.Struct:
		for index := range value.NumField() {
			g.correlateValue(value.Field(index))
		}
		if decision, isDecision := value.Addr().Interface().(*command.Decision); isDecision {
			*decision = commandtest.MakeDecision(decision.CommitTimestamp)
		}
	}
}

func (g *fieldCorrelator) generateCommand() command.Command {
	candidates := []command.Command{
		&command.Lock{}, &command.Lock{}, &command.Lock{}, &command.Resolve{}, &command.Resolve{}, &command.Decide{},
		&command.Cleanup{}, &command.Fence{}, &command.RaiseAdds{}, &command.UpdateDirectory{}, &command.SetChangeRecording{},
	}
	generated := candidates[g.random.IntN(len(candidates))]
	commandtest.FillValue(g.random, reflect.ValueOf(generated).Elem())
	g.correlateValue(reflect.ValueOf(generated).Elem())
	return generated
}

// A packer that does not follow a changed encoding fails here, or falls below the expected count.
func TestRandomEntriesRoundTripAtEachVersion(t *testing.T) {
	const entryCount = 3000
	for version := clusterversion.Initial; version <= clusterversion.Version(clusterversion.Rehearsal); version++ {
		random, w, packedCount := rand.New(rand.NewPCG(1, uint64(version))), newEntryWriter(version), 0
		for range entryCount {
			generator := fieldCorrelator{random: random}
			if random.IntN(10) == 0 && version > clusterversion.Initial {
				w.version = version - 1 // The version rises within the entry.
			}
			for range 1 + random.IntN(12) {
				w.addCommands(generator.generateCommand())
				w.version = version
			}
			if entry, _ := w.finishEntry(t, entryThreshold); entry[0]&packedFlag != 0 {
				packedCount++
			}
		}
		if (version < packingVersion && packedCount > 0) || (version == clusterversion.Latest && packedCount < entryCount/2) {
			t.Errorf("version=%d has packed_count=%d of entry_count=%d", version, packedCount, entryCount)
		}
	}
}

// generateTransferCommands returns what one of many groups logs of count transfers: a Lock of each, and an outcome of an earlier one.
func generateTransferCommands(random *rand.Rand, count int, generateKey, generateValue func() []byte) (commands []command.Command) {
	const timeout = 5 * time.Second
	sampleTimestamp := func(offset time.Duration) hlc.Timestamp {
		return hlc.MakeTimestamp(entryThreshold.Add(offset).Microseconds()-random.Uint64N(3000), 1+random.Uint32N(60))
	}
	for index := range count {
		id := kv.TransactionID{Deadline: sampleTimestamp(timeout), Nonce: random.Uint64()}
		lock := &command.Lock{LockTimestamp: entryThreshold.Add(time.Duration(index-count) * 100 * time.Microsecond), Prepare: command.Prepare{
			Transaction: command.Transaction{ID: id, Incarnation: 1, Priority: id.Deadline.Add(time.Duration(random.IntN(900))*time.Microsecond - timeout), RecordKey: generateKey()},
			Sequence:    command.Sequence(1 + index%7),
			Writes:      []kv.Write{{Key: generateKey(), Effect: kv.EffectPut, Value: generateValue()}},
		}}
		resolve := command.Resolve{ID: kv.TransactionID{Deadline: sampleTimestamp(timeout - 9*time.Millisecond), Nonce: random.Uint64()}}
		resolve.Decision = command.MakeCommit(sampleTimestamp(-6 * time.Millisecond))
		commands = append(commands, lock, &resolve)
		switch index % 7 {
		case 0:
			lock.Prepare.Writes[0].Key, lock.Prepare.Staging = lock.Prepare.Transaction.RecordKey, &command.Record{DirectoryVersion: 1}
			for sequence := range command.Sequence(6) {
				lock.Prepare.Staging.InFlight = append(lock.Prepare.Staging.InFlight, command.InFlightWrite{Key: generateKey(), Sequence: sequence + 2})
			}
			commands[len(commands)-1] = &command.Decide{ID: resolve.ID, RecordKey: generateKey(), Decision: resolve.Decision}
			commands = append(commands, &command.Cleanup{ID: kv.TransactionID{Deadline: sampleTimestamp(timeout - 20*time.Millisecond), Nonce: random.Uint64()}})
		case 1, 2:
			lock.Prepare.Writes[0] = kv.Write{
				Key: generateKey(), Effect: kv.EffectAdd, Requires: kv.RequireInteger, Delta: int128.FromInt64(-random.Int64N(10_000)), Maximum: int128.FromInt64(math.MaxInt64),
			}
			lock.Bases = []command.Base{{Value: int128.FromInt64(random.Int64N(1e9))}}
		}
	}
	return commands
}

// dataShape generates the keys and values of an application.
type dataShape struct {
	name                       string
	generateKey, generateValue func() []byte
	// maxPercent bounds the size of packed entries, relative to those of clusterversion.Initial.
	maxPercent int
}

func listDataShapes(random *rand.Rand) []dataShape {
	generateUUID := func() []byte {
		id := generateBytes(random, 16)
		return fmt.Appendf(nil, "%x-%x-%x-%x-%x", id[:4], id[4:6], id[6:8], id[8:10], id[10:])
	}
	generateValue := func() []byte { return generateBytes(random, 80) }
	return []dataShape{
		{"hash and common suffix", func() []byte {
			return slices.Concat(generateBytes(random, 4), []byte("tenant-0000042"), generateBytes(random, 2))
		}, generateValue, 85},
		{"random binary", func() []byte { return generateBytes(random, 16) }, generateValue, 85},
		{"UUID", generateUUID, generateValue, 90},
		{"table and UUID", func() []byte { return append([]byte("ledger/eu-1/entry/"), generateUUID()...) }, generateValue, 92},
		{"table and number", func() []byte { return fmt.Append(nil, "ledger/entry/", random.Uint64()>>(20+random.IntN(30))) }, generateValue, 90},
		{"UUID with JSON values", generateUUID, func() []byte {
			return fmt.Appendf(nil, `{"type":"transfer","currency":"EUR","amount":%d,"reference":"%s","status":"settled"}`, random.IntN(10_000), generateUUID())
		}, 94},
		{"UUID with values of 4 KiB", generateUUID, func() []byte { return generateBytes(random, 4<<10) }, 100},
	}
}

func TestPackingShortensTheEntriesOfEachDataShape(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, shape := range listDataShapes(random) {
		earlier, later, earlierBytes, laterBytes := newEntryWriter(clusterversion.Initial), newEntryWriter(packingVersion), 0, 0
		for range 50 {
			commands := generateTransferCommands(random, 14, shape.generateKey, shape.generateValue)
			earlier.addCommands(commands...)
			later.addCommands(commands...)
			earlierEntry, _ := earlier.finishEntry(t, entryThreshold)
			laterEntry, _ := later.finishEntry(t, entryThreshold)
			earlierBytes, laterBytes = earlierBytes+len(earlierEntry), laterBytes+len(laterEntry)
		}
		if percent := 100 * laterBytes / earlierBytes; percent > shape.maxPercent {
			t.Errorf("%s: size_percent=%d, expected at most %d", shape.name, percent, shape.maxPercent)
		}
	}
}

func TestCompressionResumesAfterIncompressibleEntries(t *testing.T) {
	random, w := rand.New(rand.NewPCG(1, 1)), newEntryWriter(packingVersion)
	isCompressed := func(value func() []byte) bool {
		w.addCommands(generateTransferCommands(random, 14, func() []byte { return generateBytes(random, 16) }, value)...)
		entry, _ := w.finishEntry(t, entryThreshold)
		return entry[0]&compressedFlag != 0
	}
	repeated := generateBytes(random, 80)
	if isCompressed(func() []byte { return generateBytes(random, len(repeated)) }) {
		t.Fatal("random values were compressed")
	}
	skippedCount := 0
	for ; skippedCount < 100 && !isCompressed(func() []byte { return repeated }); skippedCount++ {
	}
	if skippedCount < 14 || skippedCount > 16 || !isCompressed(func() []byte { return repeated }) {
		t.Errorf("skipped_count=%d, expected about 15 and then only compressed entries", skippedCount)
	}
}

func TestPackedEntryIsPaddedToHalfOfItsCommands(t *testing.T) {
	w, key := newEntryWriter(packingVersion), bytes.Repeat([]byte("k"), 1000)
	for range 20 {
		w.addCommands(&command.Decide{RecordKey: key, Decision: command.MakeAbort()})
	}
	if entry, percent := w.finishEntry(t, 0); entry[0]&packedFlag == 0 || percent != 50 {
		t.Errorf("format=%#x size_percent=%d, expected a packed entry of 50", entry[0], percent)
	}
}

// listPinnedCommands has every field that the packer converts.
func listPinnedCommands() []command.Command {
	id := kv.TransactionID{Deadline: entryThreshold.Add(5*time.Second) + 2, Nonce: 0x1122334455667788}
	record := &command.Record{
		InFlight: []command.InFlightWrite{{Key: []byte("balance/0042/eur"), Sequence: 2}}, LockKeys: [][]byte{[]byte("balance/a-key-that-is-longer-than-its-reference")},
		DirectoryVersion: 300, MinTimestamp: entryThreshold - 1,
	}
	transaction := command.Transaction{ID: id, Incarnation: 3, Priority: id.Deadline.Add(-5 * time.Second), RecordKey: []byte("balance/0017/eur")}
	return []command.Command{
		&command.Lock{LockTimestamp: entryThreshold.Add(-time.Millisecond), Bases: []command.Base{{WriteIndex: 1, Value: int128.MaxValue}}, Prepare: command.Prepare{
			Transaction: transaction, Sequence: 1, Staging: record, Generation: 9, DeletionCause: kv.DeletedByExpiry,
			ReadSpans: []kv.Span{kv.MakePointSpan([]byte("rate"))}, ReadTimestamp: transaction.Priority,
			Writes: []kv.Write{
				{Key: transaction.RecordKey, Effect: kv.EffectPut, Value: []byte("v"), OriginalTimestamp: 5, Requires: kv.RequireValue | kv.RequireVersion, ExpectedValue: []byte("e"), ReadVersion: 6},
				{Key: []byte("balance/0018/eur"), Effect: kv.EffectAdd, Delta: int128.FromInt64(math.MinInt64), Requires: kv.RequireInteger, Maximum: int128.FromInt64(500)},
			},
		}},
		&command.Lock{LockTimestamp: entryThreshold, Prepare: command.Prepare{Transaction: transaction, Sequence: 3, Writes: []kv.Write{{Key: []byte("x"), Effect: kv.EffectDelete}}}},
		&command.Resolve{ID: id, Decision: command.MakeCommit(entryThreshold), Generation: 9},
		&command.Resolve{ID: id, Decision: command.MakeAbort(), IsRecovery: true},
		&command.Decide{ID: id, RecordKey: transaction.RecordKey, Decision: command.MakeCommit(entryThreshold), Record: record, IsRecovery: true},
		&command.Cleanup{ID: id},
		&command.Fence{ID: id},
	}
}

// pinnedEntry is listPinnedCommands at cluster version 2. Logs hold such entries, so never change it.
const pinnedEntry = "4507000088897251667d2b1868890905887766554433221103089876f62062616c616e63652f303031372f6575720102d121f172017605000000000000000165060000000000" +
	"00002321b13840ffffffffffffffffff0100d00f0108726174650b4100010121a234324002015f8f612d6b65792d746861742d69732d6c6f6e6765722d7468616e2d6974732d" +
	"7265666572656e6365ac0280010031512eca0c0d0901c2e001018000ffffffffffffff7fffffffffffffffff09000188776655443322110121a231374003020278421f0a1868" +
	"8909058877665544332211189876f6fd2601887766554433221100013b01887766554433221121f17201010121a234324002015ff0f0f020ac0280010031512eca0c0d010801" +
	"8877665544332211041282270900b44c8e7251668877665544332211"

func TestPackedEntryOfVersion2StaysReadable(t *testing.T) {
	entry, err := hex.DecodeString(pinnedEntry)
	testcheck.RequireNoError(t, err)
	var expected []byte
	for _, pinned := range listPinnedCommands() {
		expected = append(expected, command.Encode(pinned, 2)...)
	}
	threshold, commands, err := new(command.EntryDecoder).DecodeEntry(entry)
	if err != nil || entry[0]&packedFlag == 0 || threshold != entryThreshold || !bytes.Equal(commands, expected) {
		t.Errorf("error=%v format=%#x threshold=%d commands=%x, expected %x", err, entry[0], threshold, commands, expected)
	}
}

// checkArbitraryEntry requires that the result depends only on the input, whatever reused has decoded before.
func checkArbitraryEntry(t *testing.T, reused *command.EntryDecoder, input []byte) {
	_, expected, expectedErr := new(command.EntryDecoder).DecodeEntry(input)
	_, commands, err := reused.DecodeEntry(input)
	if (err == nil) != (expectedErr == nil) || !bytes.Equal(commands, expected) {
		t.Fatalf("entry=%x: a reused decoder returned error=%v commands=%x, expected %v and %x", input, err, commands, expectedErr, expected)
	}
	if (err != nil && !errors.Is(err, codec.ErrMalformed)) || len(commands) > 2*len(input) {
		t.Fatalf("entry=%x: error=%v command_bytes=%d, expected ErrMalformed or at most twice the entry", input, err, len(commands))
	}
}

func TestDamagedPackedEntriesDecodeWithinBounds(t *testing.T) {
	random, w := rand.New(rand.NewPCG(1, 1)), newEntryWriter(packingVersion)
	for range 500 {
		generator := fieldCorrelator{random: random}
		w.addCommands(generator.generateCommand(), generator.generateCommand(), generator.generateCommand())
		entry, _ := w.finishEntry(t, entryThreshold)
		for range 40 {
			damaged := slices.Clone(entry[:len(entry)-random.IntN(2)*random.IntN(len(entry))])
			copy(damaged[random.IntN(len(damaged)):], bytes.Repeat(generateBytes(random, 1), 1+random.IntN(2)*random.IntN(12)))
			damaged[0] |= packedFlag
			checkArbitraryEntry(t, &w.decoder, damaged)
		}
	}
}

func TestPackedKeyIsRejectedUnlessItsTokensFit(t *testing.T) {
	// An entry's header, and an aborting Decide up to the tokens of its record key, which has 4 bytes and no reference.
	const start = "45" + "0000000000000000" + "03" + "01" + "1122334455667788" + "09"
	for tokens, isValid := range map[string]bool{"0461626364": true, "0f61626364": true, "40": false, "1f626364": false, "056162636465": false} {
		entry, err := hex.DecodeString(start + tokens + "0000000000000000")
		testcheck.RequireNoError(t, err)
		_, commands, err := new(command.EntryDecoder).DecodeEntry(entry)
		if errors.Is(err, codec.ErrMalformed) == isValid || bytes.Contains(commands, []byte("\x04abcd")) != isValid {
			t.Errorf("tokens=%s: error=%v commands=%x, expected is_valid=%t", tokens, err, commands, isValid)
		}
	}
}

func FuzzUnpackEntry(f *testing.F) {
	entry, _ := hex.DecodeString(pinnedEntry)
	f.Add(entry)
	var reused command.EntryDecoder
	f.Fuzz(func(t *testing.T, input []byte) { checkArbitraryEntry(t, &reused, input) })
}

// FuzzPackEntry packs the valid commands at the start of its input.
func FuzzPackEntry(f *testing.F) {
	w := newEntryWriter(packingVersion)
	w.addCommands(listPinnedCommands()...)
	f.Add(w.expected, uint64(entryThreshold))
	f.Fuzz(func(t *testing.T, input []byte, threshold uint64) {
		w := newEntryWriter(packingVersion)
		for len(input) > 0 {
			decoded, byteCount, err := new(command.Decoder).DecodeCommand(input)
			if err != nil {
				break
			}
			w.addCommands(decoded)
			input = input[byteCount:]
		}
		w.finishEntry(t, hlc.Timestamp(threshold))
	})
}

// BenchmarkEntries reports the bytes, and the time of one Finish and three replicas' DecodeEntry, for a transfer of seven Locks.
func BenchmarkEntries(b *testing.B) {
	const entryCount, transfersPerEntry = 1000, 2
	random := rand.New(rand.NewPCG(1, 1))
	for _, shape := range listDataShapes(random) {
		entries := make([][]command.Command, entryCount)
		for index := range entries {
			entries[index] = generateTransferCommands(random, 7*transfersPerEntry, shape.generateKey, shape.generateValue)
		}
		for version := clusterversion.Initial; version <= clusterversion.Latest; version++ {
			b.Run(fmt.Sprintf("%s/version=%d", shape.name, version), func(b *testing.B) {
				w, byteCount, elapsed := newEntryWriter(version), 0, time.Duration(0)
				for index := 0; b.Loop(); index++ {
					for _, added := range entries[index%entryCount] {
						w.builder.AddCommand(added)
					}
					start := time.Now()
					entry := w.builder.Finish(entryThreshold)
					for range 3 {
						if _, _, err := w.decoder.DecodeEntry(entry); err != nil {
							b.Fatal(err)
						}
					}
					byteCount, elapsed = byteCount+len(entry), elapsed+time.Since(start)
				}
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(float64(elapsed)/float64(b.N*transfersPerEntry), "ns/transfer")
				b.ReportMetric(float64(byteCount)/float64(b.N*transfersPerEntry), "B/transfer")
			})
		}
	}
}
