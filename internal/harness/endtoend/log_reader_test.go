package endtoend

import (
	"errors"
	"net"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
)

// createFullPipe returns a pipe whose next write blocks.
func createFullPipe(t *testing.T) (reader, writer *os.File) {
	reader, writer, err := os.Pipe()
	checkNoError(t, err)
	t.Cleanup(func() { reader.Close(); writer.Close() })
	waitUntil(t, "the pipe is full", func() bool {
		checkNoError(t, writer.SetWriteDeadline(time.Now().Add(50*time.Millisecond)))
		byteCount, err := writer.Write(make([]byte, 4<<20))
		return byteCount > 0 && errors.Is(err, os.ErrDeadlineExceeded)
	})
	return reader, writer
}

func TestNodeServesAndExitsWithoutALogReader(t *testing.T) {
	for name, closesReader := range map[string]bool{"reader exited": true, "reader blocked": false} {
		t.Run(name, func(t *testing.T) {
			reader, writer := createFullPipe(t)
			if closesReader {
				checkNoError(t, reader.Close())
			}
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			checkNoError(t, err)
			address := listener.Addr().String()
			startNode := func() *exec.Cmd {
				node := newCommand(t, "node", "start", "--data-directory", makeDiskDirectory(t), "--zone", "a", "--listen", address)
				node.Stderr = writer
				checkNoError(t, node.Start())
				return node
			}
			if err, _ := errors.AsType[*exec.ExitError](startNode().Wait()); err == nil || err.ExitCode() != 1 {
				t.Fatalf("error=%v, expected exit_code=1 for an address in use", err)
			}

			checkNoError(t, listener.Close())
			node := startNode()
			var pool adminclient.Pool
			defer pool.Close()
			waitUntil(t, "the node responds", func() bool {
				return pool.GetStatuses(t.Context(), []string{address})[0].GetNodeStatusResponse != nil
			})
			checkNoError(t, errors.Join(node.Process.Signal(syscall.SIGTERM), node.Wait()))
		})
	}
}
