package mvcc

import (
	"errors"
	"strings"
	"testing"
)

func TestStoreThatOmittedRowsDoesNotOpenWithoutItsMark(t *testing.T) {
	files := createStoreFiles(t, 3)
	requireNoError(t, MarkRowsLost(files.options))
	requireNoError(t, files.useStore(func(s *Session) error {
		s.Put([]byte("omitted"), makeVersion(2, "value"))
		s.PutMetadata([]byte("replica/1"), nil)
		s.Commit()
		return s.store.Flush()
	}))
	requireNoError(t, files.fs.Remove(files.findFile(lostRowsFileName)))
	_, cause := Open(files.options)
	if !errors.Is(cause, ErrCorrupt) || !strings.Contains(cause.Error(), lostRowsFileName) {
		t.Fatalf("error=%v, expected ErrCorrupt with file=%s", cause, lostRowsFileName)
	}
	// The server then marks the store again.
	_, err := RepairTables(files.options, cause)
	requireErrorIs(t, err, ErrCorrupt)
	requireNoError(t, errors.Join(MarkRowsLost(files.options), openSmallStore(t, files.fs).Close()))
}
