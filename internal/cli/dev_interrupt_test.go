package cli

import (
	"os"
	"os/signal"
	"syscall"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/server"
	"github.com/lemonfield-pay/parakv/internal/server/inprocess"
)

func TestDevEnablesTheFeedAfterAnInterruptedFirstStart(t *testing.T) {
	// The first start ends after the initialization.
	options := inprocess.MakeDevelopmentOptions(nil, func(int, *server.Config) {})
	options.Directory, options.ChangeRetention = t.TempDir(), 0
	cluster, err := inprocess.Start(t.Context(), options)
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, cluster.Close())
	runWithDevCluster(t, func(endpoints string) {
		requireDevOutput(t, "settings show --endpoints "+endpoints, exitSuccess, "change-retention   24h")
	}, "--directory", options.Directory)
}

func TestDevDeletesItsTemporaryDataAtAHangup(t *testing.T) {
	// This also undoes nohup.
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	defer signal.Stop(hangups)
	directory := t.TempDir()
	t.Setenv("TMPDIR", directory)
	runWithDevCluster(t, func(string) {
		testcheck.RequireNoError(t, syscall.Kill(os.Getpid(), syscall.SIGHUP))
		for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
			if entries, err := os.ReadDir(directory); err == nil && len(entries) == 0 {
				return
			}
		}
		t.Error("the data remains a minute after SIGHUP")
	})
}
