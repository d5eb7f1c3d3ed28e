package server

import (
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

func TestReplacedJSONFileSurvivesAPowerLoss(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	for _, content := range []string{"old", "new"} {
		testcheck.RequireNoError(t, replaceJSONFile(fileSystem, "/peers.json", func(string) string { return content }))
		file, err := fileSystem.CrashClone(vfs.CrashCloneCfg{}).Open("/peers.json")
		testcheck.RequireNoError(t, err)
		if actual, err := io.ReadAll(file); err != nil || string(actual) != `"`+content+"\"\n" {
			t.Errorf("content=%q error=%v, expected %q", actual, err, content)
		}
	}
}
