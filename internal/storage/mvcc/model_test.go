package mvcc

import (
	"bytes"
	"flag"
	"maps"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/writebuffer"
)

// modelKey identifies a version by key and timestamp, or an outcome by record
// key, deadline and nonce.
type modelKey struct {
	key       string
	timestamp hlc.Timestamp
	nonce     uint64
}

// storeModel is the specification of a Store, as maps.
type storeModel struct {
	versions map[modelKey]kv.Version
	outcomes map[modelKey]hlc.Timestamp
	metadata map[string]string
}

type scannedRow struct {
	key     string
	version kv.Version
}

func (m *storeModel) getVersion(key []byte, at hlc.Timestamp) (newest kv.Version) {
	for row, version := range m.versions {
		if row.key == string(key) && row.timestamp <= at && row.timestamp > newest.Timestamp {
			newest = version
		}
	}
	return newest
}

func (m *storeModel) listKeys(span kv.Span) (keys []string) {
	for row := range m.versions {
		if span.Contains([]byte(row.key)) {
			keys = append(keys, row.key)
		}
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

var (
	// The alphabet holds the terminator and the suffix lengths of the key encoding.
	keyGenerator = rapid.Custom(func(t *rapid.T) []byte {
		key := rapid.SliceOfN(rapid.SampledFrom([]byte{0, 0xff, 1, rowcodec.VersionSuffixBytes, rowcodec.OutcomeSuffixBytes}), 0, 3).Draw(t, "key")
		if rapid.IntRange(0, 19).Draw(t, "length_class") == 19 {
			return append(make([]byte, parakvv1.MaxKeyBytes-len(key)), key...)
		}
		return key
	})
	timestampGenerator = rapid.OneOf(rapid.Map(rapid.IntRange(1, 30), func(value int) hlc.Timestamp {
		return hlc.Timestamp(value * 100)
	}), rapid.Just(hlc.MaxTimestamp))
	spanGenerator = rapid.OneOf(rapid.Just(kv.Span{}), rapid.Map(keyGenerator, kv.MakePointSpan), rapid.Custom(func(t *rapid.T) kv.Span {
		return kv.Span{Start: keyGenerator.Draw(t, "start"), End: keyGenerator.Draw(t, "end")}
	}))
)

// modelMachine applies random operations to a store and to its model.
type modelMachine struct {
	fs      vfs.FS
	store   *Store
	session *Session
	model   storeModel
	// flushSteps are the remaining steps of a flush in progress.
	flushSteps []func()
}

// openStore returns a store that flushes and merges only when the machine says so, into
// several tables.
func (m *modelMachine) openStore(t *rapid.T) {
	options := makeSmallOptions(m.fs)
	options.MemtableBytes, options.MergesSynchronously = 1<<30, true
	store, err := Open(options)
	requireNoError(t, err)
	store.tableBytes = 4 << 10
	waitUntilFilterLoaded(store)
	m.store, m.session = store, store.NewSession()
}

func (m *modelMachine) closeStore(t *rapid.T) {
	m.session.Close()
	requireNoError(t, m.store.Close())
}

func (m *modelMachine) putVersions(t *rapid.T) {
	key := keyGenerator.Draw(t, "key")
	for range rapid.IntRange(1, 4*maxStepsBeforeSeek).Draw(t, "version_count") {
		version := kv.Version{Timestamp: timestampGenerator.Draw(t, "timestamp"), Exists: rapid.IntRange(0, 3).Draw(t, "kind") < 3}
		if version.Exists {
			// Large values spread the versions of a key over several blocks.
			valueBytes := rapid.SampledFrom([]int{1, 0, 1500}).Draw(t, "value_bytes")
			version.Value = copyBytes(bytes.Repeat([]byte{rapid.Byte().Draw(t, "value")}, valueBytes))
		}
		m.session.Put(key, version)
		m.model.versions[modelKey{key: string(key), timestamp: version.Timestamp}] = version
	}
	if rapid.Bool().Draw(t, "reads_newest") {
		m.checkVersion(t, key, hlc.MaxTimestamp)
	}
}

func (m *modelMachine) checkGet(t *rapid.T) {
	m.checkVersion(t, keyGenerator.Draw(t, "key"), timestampGenerator.Draw(t, "at"))
}

// runPreload replaces the session's preload, which stays in use through later flushes.
func (m *modelMachine) runPreload(t *rapid.T) {
	preload := &Preload{}
	for _, key := range m.model.listKeys(kv.Span{}) {
		m.session.PlanGet(preload, []byte(key), timestampGenerator.Draw(t, "at"))
	}
	if !preload.IsEmpty() {
		preload.Run()
		m.session.UsePreload(preload)
	}
}

func (m *modelMachine) checkVersion(t *rapid.T, key []byte, at hlc.Timestamp) {
	requireEqual(t, "version", m.session.Get(key, at), m.model.getVersion(key, at))
}

func (m *modelMachine) checkScan(t *rapid.T) {
	span, at := spanGenerator.Draw(t, "span"), timestampGenerator.Draw(t, "at")
	reverse, limit := rapid.Bool().Draw(t, "reverse"), rapid.SampledFrom([]int{1000, 1, 3}).Draw(t, "limit")
	var actual, expected []scannedRow
	pieceKeyCount, hasNewerVersion := rapid.SampledFrom([]int{1000, 1, 2}).Draw(t, "piece_key_count"), false
	for remaining := span; ; {
		piece := &Piece{RemainingKeyCount: pieceKeyCount}
		m.session.ScanPiece(piece, remaining, at, reverse, func(key []byte, version kv.Version) bool {
			actual = append(actual, scannedRow{string(key), version})
			return len(actual) < limit
		})
		if hasNewerVersion = hasNewerVersion || piece.HasNewerVersion; piece.LastKey == nil || (reverse && len(piece.LastKey) == 0) {
			break
		}
		_, remaining = remaining.SplitAfter(piece.LastKey, reverse)
	}
	expectsNewerVersion := false
	keys := m.model.listKeys(span)
	if reverse {
		slices.Reverse(keys)
	}
	for _, key := range keys {
		expectsNewerVersion = expectsNewerVersion || (len(expected) < limit && m.model.getVersion([]byte(key), hlc.MaxTimestamp).Timestamp > at)
		if version := m.model.getVersion([]byte(key), at); version.Exists && len(expected) < limit {
			expected = append(expected, scannedRow{key, version})
		}
	}
	requireEqual(t, "rows", actual, expected)
	requireEqual(t, "has_newer_version", hasNewerVersion, expectsNewerVersion)
}

func (m *modelMachine) checkFindNewerKey(t *rapid.T) {
	span, after := spanGenerator.Draw(t, "span"), timestampGenerator.Draw(t, "after")
	newerKeys := slices.DeleteFunc(m.model.listKeys(span), func(key string) bool {
		return m.model.getVersion([]byte(key), hlc.MaxTimestamp).Timestamp <= after
	})
	key, found := m.session.FindNewerKey(MakeUnlimitedPiece(), span, after)
	if found != (len(newerKeys) > 0) || (found && !slices.Contains(newerKeys, string(key))) {
		t.Fatalf("key=%q found=%t, expected one of %q", key, found, newerKeys)
	}
}

func (m *modelMachine) putOutcome(t *rapid.T) {
	key := keyGenerator.Draw(t, "record_key")
	id := kv.TransactionID{Deadline: timestampGenerator.Draw(t, "deadline"), Nonce: rapid.Uint64Range(0, 2).Draw(t, "nonce")}
	row := modelKey{string(key), id.Deadline, id.Nonce}
	m.checkOutcome(t, row)
	m.model.outcomes[row] = timestampGenerator.Draw(t, "commit_timestamp")
	m.session.PutOutcome(key, id, m.model.outcomes[row])
}

func (m *modelMachine) checkOutcome(t *rapid.T, row modelKey) {
	actual, found := m.session.GetOutcome([]byte(row.key), kv.TransactionID{Deadline: row.timestamp, Nonce: row.nonce})
	expected, exists := m.model.outcomes[row]
	requireEqual(t, "outcome", []any{actual, found}, []any{expected, exists})
}

// deleteAndCheckRows deletes versions from the model and requires that the store
// agrees on every row that the model had.
func (m *modelMachine) deleteAndCheckRows(t *rapid.T, matches func(modelKey) bool) {
	versions := maps.Clone(m.model.versions)
	maps.DeleteFunc(m.model.versions, func(row modelKey, _ kv.Version) bool { return matches(row) })
	for row := range versions {
		m.checkVersion(t, []byte(row.key), row.timestamp)
	}
	for row := range m.model.outcomes {
		m.checkOutcome(t, row)
	}
}

func (m *modelMachine) clearSpan(t *rapid.T) {
	spans := rapid.SliceOfN(spanGenerator, 1, 3).Draw(t, "spans")
	m.session.ClearSpans(spans)
	m.deleteAndCheckRows(t, func(row modelKey) bool {
		return slices.ContainsFunc(spans, func(span kv.Span) bool { return span.Contains([]byte(row.key)) })
	})
}

// reimportSpans exports all but one span, clears the store, and imports the chunks
// into it and into an empty store.
func (m *modelMachine) reimportSpans(t *rapid.T) {
	omitted, spans := spanGenerator.Draw(t, "omitted"), []kv.Span{{}}
	if omitted.IsEmpty() || len(omitted.Start) == 0 || len(omitted.End) == 0 {
		omitted = kv.Span{Start: []byte{1}, End: []byte{1}}
	} else {
		spans = []kv.Span{{End: omitted.Start}, {Start: omitted.End}}
	}
	since := rapid.SampledFrom([]hlc.Timestamp{0, 300, 1000}).Draw(t, "since")
	targetBytes := rapid.SampledFrom([]int{0, 100, 1 << 20}).Draw(t, "target_bytes")
	m.session.Commit()
	exporter := m.store.NewExporter(ExportSource{Spans: spans}, makeWholeRequest(since))
	defer exporter.Close()
	m.session.ClearSpans([]kv.Span{{}})
	m.session.Commit()
	if rapid.Bool().Draw(t, "flushes") {
		m.flushStore(t)
	}
	// ClearSpans keeps the outcomes, so only an empty store shows which were exported.
	receiver := &modelMachine{fs: vfs.NewMem(), model: storeModel{outcomes: maps.Clone(m.model.outcomes)}}
	receiver.openStore(t)
	defer receiver.closeStore(t)
	chunks := readAllChunks(t, exporter, targetBytes)
	m.finishFlushSteps() // The import may flush, and those steps hold no lock.
	importWholeStream(t, m.store, since, chunks)
	importWholeStream(t, receiver.store, since, chunks)
	isOmitted := func(row modelKey) bool { return omitted.Contains([]byte(row.key)) || row.timestamp < since }
	m.deleteAndCheckRows(t, isOmitted)
	maps.DeleteFunc(receiver.model.outcomes, func(row modelKey, _ hlc.Timestamp) bool { return isOmitted(row) })
	for row := range m.model.outcomes {
		receiver.checkOutcome(t, row)
	}
}

func (m *modelMachine) writeMetadata(t *rapid.T) {
	key := keyGenerator.Draw(t, "key")
	if rapid.IntRange(0, 3).Draw(t, "kind") == 3 {
		m.session.DeleteMetadata(key)
		delete(m.model.metadata, string(key))
		return
	}
	m.model.metadata[string(key)] = rapid.StringN(0, 3, -1).Draw(t, "value")
	m.session.PutMetadata(key, []byte(m.model.metadata[string(key)]))
}

func (m *modelMachine) checkMetadata(t *rapid.T) {
	m.session.Commit()
	prefix := keyGenerator.Draw(t, "prefix")
	value, found, err := m.store.GetMetadata(prefix)
	requireNoError(t, err)
	expectedValue, exists := m.model.metadata[string(prefix)]
	requireEqual(t, "metadata", []any{string(value), found}, []any{expectedValue, exists})

	var actual, expected []string
	requireNoError(t, m.store.ScanMetadata(prefix, func(key, value []byte) error {
		actual = append(actual, string(key), string(value))
		return nil
	}))
	for _, key := range slices.Sorted(maps.Keys(m.model.metadata)) {
		if bytes.HasPrefix([]byte(key), prefix) {
			expected = append(expected, key, m.model.metadata[key])
		}
	}
	requireEqual(t, "metadata rows", actual, expected)
}

// sortBuffer adds sorted runs, as the background sort does.
func (m *modelMachine) sortBuffer(t *rapid.T) {
	for range rapid.IntRange(1, writebuffer.RunsPerMerge).Draw(t, "run_count") {
		m.putVersions(t)
		m.session.Commit()
		m.store.buffers.Load().Active.SortRows(false)
	}
}

func (m *modelMachine) growIndex(*rapid.T) {
	m.store.buffers.Load().Active.AddIndexTableForTesting()
}

// stepFlush lets the other operations run between the steps of a flush.
func (m *modelMachine) stepFlush(t *rapid.T) {
	if len(m.flushSteps) == 0 {
		m.putVersions(t)
		m.session.Commit()
		buffer := m.store.buffers.Load().Active
		var tables []stagedTable
		m.flushSteps = []func(){m.store.sealActiveBuffer, func() {
			var err error
			tables, err = m.store.writeTables(buffer)
			requireNoError(t, err)
		}, func() { requireNoError(t, m.store.ingestFlush(buffer, tables)) }, m.store.releaseSealedBuffer}
	}
	m.flushSteps[0]()
	m.flushSteps = m.flushSteps[1:]
	m.checkAllKeys(t)
}

// mergeSpan merges up to one table from a random key on.
func (m *modelMachine) mergeSpan(t *rapid.T) {
	if span := spanGenerator.Draw(t, "span"); !span.IsEmpty() {
		// Most merges take a tier that has versions.
		sources := []tier{upperTier, lowerTier}
		for source := range tierCount {
			if m.store.getLayout().hasVersions(source) {
				sources = append(sources, source)
			}
		}
		source := rapid.SampledFrom(sources).Draw(t, "source")
		target := tier(rapid.IntRange(int(source), int(lowerTier)).Draw(t, "target"))
		_, err := m.store.newMergeStep(source, target).mergeBounds(rowcodec.MakeBounds(rowcodec.KeyspaceVersion, span))
		requireNoError(t, err)
		m.deleteAndCheckRows(t, func(modelKey) bool { return false })
	}
}

func (m *modelMachine) checkAllKeys(t *rapid.T) {
	for _, key := range m.model.listKeys(kv.Span{}) {
		m.checkVersion(t, []byte(key), hlc.MaxTimestamp)
	}
}

func (m *modelMachine) finishFlushSteps() {
	for _, step := range m.flushSteps {
		step()
	}
	m.flushSteps = nil
}

func (m *modelMachine) flushStore(t *rapid.T) {
	m.finishFlushSteps()
	m.session.Commit()
	requireNoError(t, m.store.Flush())
}

func (m *modelMachine) reopenStore(t *rapid.T) {
	m.flushStore(t)
	m.closeStore(t)
	m.openStore(t)
}

// TestStoreMatchesModel uses a fixed seed unless -rapid.seed gives another.
func TestStoreMatchesModel(t *testing.T) {
	if flag.Lookup("rapid.seed").Value.String() == "0" {
		requireNoError(t, flag.Set("rapid.seed", "1"))
	}
	rapid.Check(t, func(t *rapid.T) {
		machine := &modelMachine{fs: vfs.NewMem(), model: storeModel{
			versions: map[modelKey]kv.Version{}, outcomes: map[modelKey]hlc.Timestamp{}, metadata: map[string]string{},
		}}
		machine.openStore(t)
		defer machine.closeStore(t)
		for range 10 {
			machine.putVersions(t)
		}
		t.Repeat(map[string]func(*rapid.T){
			"putVersions": machine.putVersions, "putOutcome": machine.putOutcome, "writeMetadata": machine.writeMetadata,
			"checkGet": machine.checkGet, "checkScan": machine.checkScan, "checkFindNewerKey": machine.checkFindNewerKey,
			"checkMetadata": machine.checkMetadata, "clearSpan": machine.clearSpan, "reimportSpans": machine.reimportSpans,
			"flushStore": machine.flushStore, "reopenStore": machine.reopenStore, "sortBuffer": machine.sortBuffer,
			"growIndex": machine.growIndex, "stepFlush": machine.stepFlush, "stepFlushAgain": machine.stepFlush, "runPreload": machine.runPreload,
			"mergeSpan": machine.mergeSpan, "mergeSpanAgain": machine.mergeSpan,
		})
	})
}
