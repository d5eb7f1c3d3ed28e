package conformance

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/cli"
	"github.com/lemonfield-pay/parakv/internal/harness/localcluster"
)

const (
	// runAsParakvVariable makes the test binary run the command line.
	runAsParakvVariable = "PARAKV_TEST_RUN_COMMAND"
	// callTimeout is that of the clients. No call is expected to reach it.
	callTimeout = 2 * time.Minute
	// hangTimeout only ends a call that hangs.
	hangTimeout = 2*callTimeout + 10*time.Second
)

// implementation is a client under test.
type implementation struct {
	name        string
	startDriver func(testing.TB, driverConfig) driver
}

var (
	implementations = []implementation{{"go", startGoDriver}}
	exampleCommands = map[string][]string{}
)

func TestMain(m *testing.M) {
	if os.Getenv(runAsParakvVariable) != "" {
		os.Exit(cli.RunMain())
	}
	os.Setenv(runAsParakvVariable, "1")
	flag.Func("driver", "also test the driver `NAME=PROGRAM,ARGUMENT...`", func(value string) error {
		name, command, _ := strings.Cut(value, "=")
		implementations = append(implementations, implementation{name, func(t testing.TB, config driverConfig) driver {
			return startProcessDriver(t, strings.Split(command, ","), config)
		}})
		return nil
	})
	flag.Func("example", "test the transfer example `NAME=PROGRAM,ARGUMENT...`", func(value string) error {
		name, command, _ := strings.Cut(value, "=")
		exampleCommands[name] = strings.Split(command, ",")
		return nil
	})
	os.Exit(m.Run())
}

func checkNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// startCluster starts three node processes with the change feed on.
func startCluster(t testing.TB, configure ...func(*localcluster.Options)) *localcluster.Cluster {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), hangTimeout)
	defer cancel()
	options := localcluster.GetDefaultOptions()
	options.NodeCount, options.RangeCount, options.EnableFaultInjection = 3, 16, true
	for _, configureOptions := range configure {
		configureOptions(&options)
	}
	cluster, err := localcluster.StartTemporary(ctx, "", options)
	checkNoError(t, err)
	t.Cleanup(func() { checkNoError(t, cluster.Close()) })
	command := exec.CommandContext(ctx, cluster.GetExecutable(), "settings", "set", "--change-retention=1h",
		"--endpoints="+strings.Join(makeConfig(cluster).Endpoints, ","), "--tls-directory="+cluster.GetTLSDirectory())
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("enabling the change feed: %v\n%s", err, output)
	}
	return cluster
}

func makeConfig(cluster *localcluster.Cluster) driverConfig {
	return driverConfig{
		Endpoints:           localcluster.ListAddresses(cluster.ListNodes()),
		TLSDirectory:        cluster.GetTLSDirectory(),
		TimeoutMilliseconds: callTimeout.Milliseconds(),
	}
}

// getStub returns a stub of the first node.
func getStub(t testing.TB, cluster *localcluster.Cluster) parakvv1.KeyValueClient {
	connection, err := cluster.GetConnection(cluster.ListNodes()[0])
	checkNoError(t, err)
	return parakvv1.NewKeyValueClient(connection)
}

// startProcessDriver runs command until the end of the test. The process must then exit by itself, without an error.
func startProcessDriver(t testing.TB, command []string, config driverConfig) driver {
	encodedConfig, err := json.Marshal(config)
	checkNoError(t, err)
	// The end of the test closes the standard input, and WaitDelay then limits the time until the exit.
	process := exec.CommandContext(t.Context(), command[0], append(command[1:], string(encodedConfig))...)
	process.Stderr = os.Stderr
	input, err := process.StdinPipe()
	checkNoError(t, err)
	output, err := process.StdoutPipe()
	checkNoError(t, err)
	process.Cancel = input.Close
	process.WaitDelay = 30 * time.Second
	checkNoError(t, process.Start())

	var mutex sync.Mutex
	var requestCount int
	var responsesByID sync.Map
	outputEnded := make(chan struct{})
	go func() {
		defer close(outputEnded)
		for decoder := json.NewDecoder(output); ; {
			var received response
			if decoder.Decode(&received) != nil {
				return
			}
			responses, _ := responsesByID.LoadAndDelete(received.ID)
			responses.(chan response) <- received
		}
	}()
	t.Cleanup(func() {
		err := process.Wait()
		if !process.ProcessState.Success() {
			t.Errorf("driver %q did not exit cleanly: %v", command, err)
		}
	})
	return func(sent request) response {
		responses := make(chan response, 1)
		mutex.Lock()
		requestCount++
		sent.ID = requestCount
		responsesByID.Store(sent.ID, responses)
		err := json.NewEncoder(input).Encode(sent)
		mutex.Unlock()
		if err != nil {
			return response{Error: callError{Kind: err.Error()}}
		}
		select {
		case received := <-responses:
			return received
		case <-outputEnded:
			return response{Error: callError{Kind: "the driver's output ended or is malformed"}}
		case <-time.After(hangTimeout):
			return response{Error: callError{Kind: fmt.Sprintf("no response within timeout=%s", hangTimeout)}}
		}
	}
}
