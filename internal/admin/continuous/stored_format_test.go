package continuous

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/admin/objectstore"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

var fixtureName = flag.String("write-fixture", "", "write the new fixture testdata/`NAME` with this version's format")

// writeFixture stores a location with a snapshot and the segments of two runs, and the rows at its recovery point.
func writeFixture(t *testing.T, fixture string) {
	p := startPrimary(t, ArchiveOptions{})
	p.commitAndArchive()
	testcheck.RequireNoError(t, p.archive.stop())
	p.archive = p.startArchive(p.store, ArchiveOptions{})
	at := p.commitAndArchive()
	testcheck.RequireNoError(t, p.archive.stop())
	testcheck.RequireNoError(t, os.CopyFS(filepath.Join(fixture, "backup"), os.DirFS(string(p.store))))
	testcheck.RequireNoError(t, os.WriteFile(filepath.Join(fixture, "rows.txt"), fmt.Appendf(nil, "%+q\n", p.readRows(at)), 0o600))
}

func TestEarlierContinuousBackupsRestore(t *testing.T) {
	if *fixtureName != "" {
		writeFixture(t, filepath.Join("testdata", *fixtureName))
	}
	paths, err := filepath.Glob(filepath.Join("testdata", "*", "rows.txt"))
	if err != nil || len(paths) == 0 {
		t.Fatalf("testdata has no fixture: %v", err)
	}
	for _, path := range paths {
		expected, err := os.ReadFile(path)
		testcheck.RequireNoError(t, err)
		target := startCluster(t, 0)
		testcheck.RequireNoError(t, target.restoreUntil(objectstore.Directory(filepath.Join(filepath.Dir(path), "backup")), 0))
		if actual := fmt.Sprintf("%+q\n", target.readRows(target.readTimestamp())); actual != string(expected) {
			t.Errorf("fixture=%s has rows=%s, expected %s", path, actual, expected)
		}
	}
}
