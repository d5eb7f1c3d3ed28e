package backup

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/admin/objectstore"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

func TestBackupThatBeganWithoutTheSettingsReadsThemBeforeItsEnd(t *testing.T) {
	source, store := startCluster(t, servertest.Options{}), objectstore.Directory(t.TempDir())
	source.putRows(makeRandomRows(1000))
	source.interruptBackup(string(store), 1, smallFiles)
	_, err := updateManifest(t.Context(), store, func(manifest *storedManifest) (bool, error) {
		manifest.Configuration = nil
		return true, nil
	})
	testcheck.RequireNoError(t, err)
	if saved := source.createBackup(string(store)); saved.Configuration == nil {
		t.Error("the complete backup has no configuration")
	}
}

func TestCopyThatLacksAFileOfAFinishedPartIsNotCompleted(t *testing.T) {
	source, store := startCluster(t, servertest.Options{}), objectstore.Directory(t.TempDir())
	source.putRows(makeRandomRows(1000))
	_, err := Create(t.Context(), source.Cluster, store, CreateOptions{Part: Part{Number: 1, Count: 2}})
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, os.Remove(filepath.Join(string(store), getDataFileName(1))))
	_, err = Create(t.Context(), source.Cluster, store, CreateOptions{})
	testcheck.CheckErrorText(t, err, "of a finished part is missing")
}
