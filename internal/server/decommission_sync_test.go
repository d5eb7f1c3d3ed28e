package server

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

// The directory disappears after the marker's sync, so only a further sync can fail.
func TestDecommissionSyncsTheDataDirectoryAgainForItsDeletion(t *testing.T) {
	path := filepath.Join(t.TempDir(), "data")
	testcheck.RequireNoError(t, os.Mkdir(path, 0o700))
	removeDirectory := func(_ []string, attribute slog.Attr) slog.Attr {
		testcheck.RequireNoError(t, os.RemoveAll(path))
		return attribute
	}
	s := &Server{dataDirectory: dataDirectory(path), config: Config{Logger: slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{ReplaceAttr: removeDirectory}))}}
	if err := s.finishDecommission(nil); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("error=%v, expected that of the directory's sync", err)
	}
}
