package s3test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/admin/objectstore"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

// seaweedFS is a server process that can start again on its data and ports.
type seaweedFS struct {
	binary, directory string
	arguments         []string
	endpoint          *url.URL
	// killProcess returns once the last process has exited.
	killProcess func()
}

// startSeaweedFS returns a new server once it has stored an object.
func startSeaweedFS(t testing.TB, binary string) *seaweedFS {
	directory := t.TempDir()
	identities := fmt.Sprintf(`{"identities": [{"name": "test", "actions": ["Admin"], "credentials": [{"accessKey": %q, "secretKey": %q}]}]}`, AccessKeyID, SecretAccessKey)
	testcheck.RequireNoError(t, os.WriteFile(filepath.Join(directory, "s3.json"), []byte(identities), 0o600))
	arguments := []string{
		"-logtostderr", "server", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-master.peers=none",
		"-master.volumeSizeLimitMB=1024", "-volume.max=100", "-volume.minFreeSpace=200MiB", "-filer", "-filer.localSocket=filer.sock",
		"-s3", "-s3.config=s3.json", "-s3.localSocket=s3.sock", "-s3.port.iceberg=0",
	}
	portFlags := strings.Fields("s3.port s3.port.grpc master.port master.port.grpc volume.port volume.port.grpc filer.port filer.port.grpc")
	ports := findFreePorts(t, len(portFlags))
	for index, flag := range portFlags {
		arguments = append(arguments, fmt.Sprintf("-%s=%d", flag, ports[index]))
	}
	s := &seaweedFS{binary: binary, directory: directory, arguments: arguments, endpoint: &url.URL{Scheme: "http", Host: fmt.Sprint("127.0.0.1:", ports[0])}}
	s.startProcess(t)
	return s
}

func (s *seaweedFS) startProcess(t testing.TB) {
	logFile, err := os.Create(filepath.Join(s.directory, "log"))
	testcheck.RequireNoError(t, err)
	defer logFile.Close()
	command := exec.Command(s.binary, s.arguments...)
	command.Dir, command.Stderr, command.Env = s.directory, logFile, []string{"HOME=" + s.directory, "TMPDIR=" + s.directory}
	testcheck.RequireNoError(t, command.Start())
	ctx, cancel := context.WithTimeout(t.Context(), hangTimeout)
	defer cancel()
	exited := make(chan struct{})
	go func() {
		_ = command.Wait()
		cancel()
		close(exited)
	}()
	s.killProcess = func() {
		_ = command.Process.Kill()
		<-exited
	}
	t.Cleanup(s.killProcess)
	// SeaweedFS creates the bucket at an administrator's first write.
	store := OpenStore(t, "readiness", makeConfig(s.endpoint.String()))
	for {
		_, err := store.PutObject(ctx, fmt.Sprint(rand.Uint64()), make([]byte, 1<<20), objectstore.Absent)
		if err == nil {
			return
		}
		if ctx.Err() != nil {
			output, _ := os.ReadFile(logFile.Name())
			t.Fatalf("SeaweedFS did not start: %v\n%s", err, output)
		}
		time.Sleep(100 * time.Millisecond)
	}
}

// findFreePorts searches below the ephemeral ports, which a connection could take before the server listens.
func findFreePorts(t testing.TB, portCount int) (ports []int) {
	const firstPort, lastPort = 26000, 27999
	for port := firstPort + rand.N(lastPort-firstPort-100); len(ports) < portCount; port++ {
		if port > lastPort {
			t.Fatalf("fewer than port_count=%d ports are free up to %d", portCount, lastPort)
		}
		listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
		if err == nil {
			ports = append(ports, port)
			testcheck.RequireNoError(t, listener.Close())
		}
	}
	return ports
}
