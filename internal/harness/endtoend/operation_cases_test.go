package endtoend

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
)

const (
	// textPrefix puts all its keys in one range.
	textPrefix      = "tenants/lemonfield/regions/europe-west/ledgers/primary/accounts/"
	smallValueBytes = 32
	// largeValueBytes lets 16 rows fit in one transaction and in one Get.
	largeValueBytes = parakvv1.MaxValueBytes - 16
)

// table is rows whose keys ascend with their index. Each value is derived from its key.
type table struct {
	rowCount   int
	valueBytes int
	span       client.Span
	makeKey    func(index int) []byte
}

// newSpreadTable spreads its rows evenly over the keys whose first byte is from first to end.
func newSpreadTable(rowCount int, first, end byte) *table {
	return &table{rowCount, smallValueBytes, client.Span{Start: []byte{first}, End: []byte{end}}, func(index int) []byte {
		position := int(first)<<24 + (int(end-first)<<24)*index/rowCount
		return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, uint32(position)), uint64(index))
	}}
}

// The tables and the written keys are disjoint.
var (
	denseTable  = newSpreadTable(1_000_000, 0x00, 0x40)
	sparseTable = newSpreadTable(100, 0x40, 0x70)
	textTable   = &table{1_000_000, smallValueBytes, client.MakePrefixSpan([]byte(textPrefix + "0")), func(index int) []byte {
		return binary.BigEndian.AppendUint32([]byte(textPrefix+"0"), uint32(index))
	}}
	// largeTable has one row more than a Get can return.
	largeTable   = newSpreadTable(17, 0xfd, 0xfe).withValueBytes(largeValueBytes)
	accountTable = newSpreadTable(1000, 0xfe, 0xff)
	// sparseSpan is all ranges below those of accountTable.
	sparseSpan = client.Span{End: accountTable.span.Start}
)

func makeSpreadKey() []byte {
	return binary.BigEndian.AppendUint64([]byte{byte(0x80 + rand.IntN(0x7d))}, rand.Uint64())
}

func makeTextKey() []byte { return fmt.Appendf(nil, "%s1%016x", textPrefix, rand.Uint64()) }

func (t *table) withValueBytes(valueBytes int) *table {
	t.valueBytes = valueBytes
	return t
}

// attempt is one iteration: run is timed, and verify, which may be nil, is not.
type attempt struct {
	run    func(context.Context, userInterface) error
	verify func(context.Context, userInterface) error
}

type operationCase struct {
	name string
	// table, if not nil, is loaded before the case runs.
	table *table
	// heldWrites are locked by an open transaction while the case runs.
	heldWrites []write
	newAttempt func() attempt
}

// expectRows requires read to visit expectedCount rows, each as getExpected returns it.
func expectRows(expectedCount int, getExpected func(position int) write, read func(rowVisitor) error) error {
	var mismatch error
	rowCount := 0
	err := read(func(key, value []byte) {
		if rowCount < expectedCount && mismatch == nil {
			if expected := getExpected(rowCount); !bytes.Equal(key, expected.key) || !bytes.Equal(value, expected.value) {
				mismatch = fmt.Errorf("row %d has key=%x value=%.40x, expected key=%x value=%.40x", rowCount, key, value, expected.key, expected.value)
			}
		}
		rowCount++
	})
	if err == nil && rowCount != expectedCount {
		err = fmt.Errorf("row_count=%d, expected %d", rowCount, expectedCount)
	}
	return errors.Join(err, mismatch)
}

func newRowCheck(rows []write) func(context.Context, userInterface) error {
	keys := convertSlice(rows, func(row write) []byte { return row.key })
	return func(ctx context.Context, target userInterface) error {
		return expectRows(len(rows), func(position int) write { return rows[position] },
			func(visit rowVisitor) error { return target.getRows(ctx, keys, visit) })
	}
}

func (t *table) makeRow(index int) write {
	key := t.makeKey(index)
	return write{key, bytes.Repeat(key[len(key)-4:], t.valueBytes/4)}
}

func generateSlice[Item any](count int, makeItem func(index int) Item) []Item {
	items := make([]Item, count)
	for index := range items {
		items[index] = makeItem(index)
	}
	return items
}

func newGetCase(name string, source *table, keyCount int) operationCase {
	return operationCase{name: name, table: source, newAttempt: func() attempt {
		return attempt{run: newRowCheck(generateSlice(keyCount, func(int) write { return source.makeRow(rand.IntN(source.rowCount)) }))}
	}}
}

func newScanCase(name string, source *table, query scanQuery, writeCount int) operationCase {
	expectedCount := source.rowCount
	if query.limit > 0 {
		expectedCount = query.limit
	}
	getExpected := func(position int) write {
		if query.isReverse {
			position = source.rowCount - 1 - position
		}
		return source.makeRow(position)
	}
	return operationCase{name: name, table: source, newAttempt: func() attempt {
		// The writes are above every scanned span.
		query.finalWrites = generateSlice(writeCount, func(int) write { return write{key: append([]byte{0xff}, makeSpreadKey()...)} })
		return attempt{run: func(ctx context.Context, target userInterface) error {
			return expectRows(expectedCount, getExpected, func(visit rowVisitor) error { return target.scanRows(ctx, query, visit) })
		}}
	}}
}

func makePointSpans(count int, makeKey func() []byte) []client.Span {
	return generateSlice(count, func(int) client.Span { return client.MakePrefixSpan(makeKey()) })
}

func newSnapshotCase(name string, spans []client.Span) operationCase {
	return operationCase{name: name, newAttempt: func() attempt {
		return attempt{run: func(ctx context.Context, target userInterface) error { return target.openSnapshot(ctx, spans) }}
	}}
}

// besideLocks runs the case while another transaction locks 10,000 keys that it does not touch.
func (c operationCase) besideLocks(makeKey func() []byte) operationCase {
	c.name += "-beside-locks"
	c.heldWrites, _ = makeWrites(parakvv1.MaxWriteCount, parakvv1.MaxWriteCount, smallValueBytes, makeKey)
	return c
}

type commitMethod func(userInterface, context.Context, []write) error

// makeWrites returns puts of valueBytes, or adds if that is zero, and the rows that result.
func makeWrites(writeCount, keyCount, valueBytes int, makeKey func() []byte) (writes, expected []write) {
	expected = generateSlice(keyCount, func(int) write { return write{makeKey(), strconv.AppendInt(nil, int64(writeCount/keyCount), 10)} })
	random := rand.NewChaCha8([32]byte{byte(rand.Uint32())})
	writes = generateSlice(writeCount, func(index int) write {
		row := &expected[index%keyCount]
		if valueBytes == 0 {
			return write{key: row.key}
		}
		row.value = make([]byte, valueBytes)
		_, _ = random.Read(row.value)
		return *row
	})
	return writes, expected
}

func newWriteCase(name string, commit commitMethod, writeCount, keyCount, valueBytes int, makeKey func() []byte) operationCase {
	return operationCase{name: name, newAttempt: func() attempt {
		writes, expected := makeWrites(writeCount, keyCount, valueBytes, makeKey)
		return attempt{
			run:    func(ctx context.Context, target userInterface) error { return commit(target, ctx, writes) },
			verify: newRowCheck(expected),
		}
	}}
}

// newRejectionCase requires the error to name the limit, which is all that the command line reports.
func newRejectionCase(limitName string, source *table, run func(context.Context, userInterface) error) operationCase {
	return operationCase{name: "refuse-" + limitName, table: source, newAttempt: func() attempt {
		return attempt{run: func(ctx context.Context, target userInterface) error {
			switch err := run(ctx, target); {
			case errors.Is(err, errors.ErrUnsupported):
				return err
			case err == nil || !strings.Contains(err.Error(), limitName):
				return errors.Join(fmt.Errorf("expected a refusal that names %s", limitName), err)
			}
			return nil
		}}
	}}
}

func listReadCases() []operationCase {
	dense, text := denseTable.span, textTable.span
	return []operationCase{
		// These come first, while sparseSpan holds no other rows.
		newScanCase("scan-sparse", sparseTable, scanQuery{span: sparseSpan}, 0),
		newScanCase("scan-sparse-reverse", sparseTable, scanQuery{span: sparseSpan, isReverse: true}, 0),
		newScanCase("scan-sparse-then-write", sparseTable, scanQuery{span: sparseSpan, isInTransaction: true}, 1),
		newSnapshotCase("snapshot-1-span", makePointSpans(1, makeSpreadKey)),
		newSnapshotCase("snapshot-10000-spans", makePointSpans(10_000, makeSpreadKey)),
		newSnapshotCase("snapshot-all", nil),
		newSnapshotCase("snapshot-10000-spans", makePointSpans(10_000, makeSpreadKey)).besideLocks(makeSpreadKey),
		newSnapshotCase("snapshot-10000-text-spans", makePointSpans(10_000, makeTextKey)).besideLocks(makeTextKey),
		newGetCase("get-1", denseTable, 1),
		newGetCase("get-100", denseTable, 100),
		newGetCase("get-10000", denseTable, 10_000),
		newGetCase("get-10000-text", textTable, 10_000),
		newGetCase("get-1MiB", largeTable, 1),
		newGetCase("get-16MiB", largeTable, 16),
		newScanCase("scan-10", denseTable, scanQuery{span: dense, limit: 10}, 0),
		newScanCase("scan-10-reverse", denseTable, scanQuery{span: dense, limit: 10, isReverse: true}, 0),
		newScanCase("scan-10-unbounded", denseTable, scanQuery{limit: 10}, 0),
		newScanCase("scan-10-transaction", denseTable, scanQuery{span: dense, limit: 10, isInTransaction: true}, 0),
		newScanCase("scan-10-after-50-scans", denseTable, scanQuery{span: dense, limit: 10, isInTransaction: true, earlierSpans: makePointSpans(50, makeSpreadKey)}, 0),
		newScanCase("scan-10-after-500-scans", denseTable, scanQuery{span: dense, limit: 10, isInTransaction: true, earlierSpans: makePointSpans(500, makeSpreadKey)}, 0),
		newScanCase("scan-10-text", textTable, scanQuery{span: text, limit: 10}, 0),
		newScanCase("scan-1000000", denseTable, scanQuery{span: dense}, 0),
		newScanCase("scan-1000000-reverse", denseTable, scanQuery{span: dense, isReverse: true}, 0),
		newScanCase("scan-1000000-transaction", denseTable, scanQuery{span: dense, isInTransaction: true}, 0),
		newScanCase("scan-1000000-then-write", denseTable, scanQuery{span: dense, isInTransaction: true}, 1),
		newScanCase("scan-1000000-text", textTable, scanQuery{span: text}, 0),
		newScanCase("scan-1000000-text-then-write", textTable, scanQuery{span: text, isInTransaction: true}, 1),
	}
}

func listWriteCases(kind string, commit commitMethod) (cases []operationCase) {
	add := func(name string, writeCount, keyCount, valueBytes int, makeKey func() []byte) {
		cases = append(cases, newWriteCase(kind+"-"+name, commit, writeCount, keyCount, valueBytes, makeKey))
	}
	for _, writeCount := range []int{12, 500, 10_000} {
		count := strconv.Itoa(writeCount)
		add("put-"+count, writeCount, writeCount, 100, makeSpreadKey)
		add("add-"+count, writeCount, writeCount, 0, makeSpreadKey)
		add("put-"+count+"-one-key", writeCount, 1, 100, makeSpreadKey)
		add("add-"+count+"-one-key", writeCount, 1, 0, makeSpreadKey)
	}
	add("put-10000-text", 10_000, 10_000, 100, makeTextKey)
	add("put-1MiB", 1, 1, parakvv1.MaxValueBytes, makeSpreadKey)
	add("put-16MiB", 16, 16, largeValueBytes, makeSpreadKey)
	add("put-16MiB-text", 16, 16, largeValueBytes-2*len(textPrefix), makeTextKey)
	return cases
}

func newOutcomeCase(committedID client.TransactionID) operationCase {
	return operationCase{name: "outcome", newAttempt: func() attempt {
		return attempt{run: func(ctx context.Context, target userInterface) error {
			isCommitted, err := target.isCommitted(ctx, committedID)
			if err == nil && !isCommitted {
				err = fmt.Errorf("transaction_id=%v is not reported as committed", committedID)
			}
			return err
		}}
	}}
}

func listRejectionCases() []operationCase {
	rejectWrites := func(limitName string, writeCount, valueBytes int, makeKey func() []byte) operationCase {
		writes, _ := makeWrites(writeCount, writeCount, valueBytes, makeKey)
		return newRejectionCase(limitName, nil, func(ctx context.Context, target userInterface) error { return target.commitBatch(ctx, writes) })
	}
	rejectSpans := func(limitName string, spans []client.Span) operationCase {
		return newRejectionCase(limitName, nil, func(ctx context.Context, target userInterface) error { return target.openSnapshot(ctx, spans) })
	}
	tooManyRows, _ := makeWrites(parakvv1.MaxReadKeyCount+1, parakvv1.MaxReadKeyCount+1, 0, makeSpreadKey)
	return []operationCase{
		rejectWrites("key_bytes", 1, 1, func() []byte { return make([]byte, parakvv1.MaxKeyBytes+1) }),
		rejectWrites("value_bytes", 1, parakvv1.MaxValueBytes+1, makeSpreadKey),
		rejectWrites("write_count", parakvv1.MaxWriteCount+1, 1, makeSpreadKey),
		rejectWrites("transaction_bytes", 17, largeValueBytes, makeSpreadKey),
		newRejectionCase("read_key_count", nil, newRowCheck(tooManyRows)),
		newRejectionCase("read_bytes", largeTable, newRowCheck(generateSlice(largeTable.rowCount, largeTable.makeRow))),
		rejectSpans("span_count", makePointSpans(parakvv1.MaxReadKeyCount+1, makeSpreadKey)),
		rejectSpans("span_bound_bytes", []client.Span{{Start: make([]byte, parakvv1.MaxKeyBytes+2)}}),
	}
}

func listOperationCases(committedID client.TransactionID) []operationCase {
	return slices.Concat(listReadCases(), []operationCase{newOutcomeCase(committedID)}, listRejectionCases(),
		listWriteCases("batch", userInterface.commitBatch), listWriteCases("interactive", userInterface.commitInteractive))
}
