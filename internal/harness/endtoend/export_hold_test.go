package endtoend

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/harness/localcluster"
)

func TestInterruptedExportReleasesItsHistoryHold(t *testing.T) {
	// A child inherits an ignored SIGHUP, as under nohup, but gets the default action for a handled one.
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	defer signal.Stop(hangups)
	options := localcluster.GetDefaultOptions()
	options.NodeCount, options.RangeCount, options.HistoryRetention = 3, 16, 3*time.Second
	cluster, ctx := startClusterWithOptions(t, options), newTestContext(t)
	db := connectToCluster(t, cluster, 0)
	// The rows exceed a pipe's buffer, so an export blocks in a write.
	for index := range 4 {
		_, err := db.Put(ctx, fmt.Append(nil, index), make([]byte, 1<<20))
		checkNoError(t, err)
	}
	for _, interrupt := range []func(*os.Process, io.Closer) error{
		func(_ *os.Process, output io.Closer) error { return output.Close() },
		func(process *os.Process, _ io.Closer) error { return process.Signal(syscall.SIGINT) },
		func(process *os.Process, _ io.Closer) error { return process.Signal(syscall.SIGHUP) },
	} {
		export := newCommand(t, "export", "--encoding=hex", formatEndpoints(cluster.ListNodes()...))
		output, err := export.StdoutPipe()
		checkNoError(t, err)
		checkNoError(t, export.Start())
		t.Cleanup(func() {
			if output.Close(); export.Wait() == nil {
				t.Error("an interrupted export has exit code 0")
			}
		})
		_, err = output.Read(make([]byte, 1))
		checkNoError(t, errors.Join(err, interrupt(export.Process, output)))
	}
	later, err := db.OpenSnapshot(ctx, nil)
	checkNoError(t, err)
	waitUntil(t, "a snapshot after those of the exports expired", func() bool {
		_, err := later.Get(ctx, []byte("absent"))
		return errors.Is(err, client.ErrHistoryExpired)
	})
}
