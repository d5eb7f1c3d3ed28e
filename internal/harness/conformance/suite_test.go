package conformance

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/harness/localcluster"
)

// environment is what one run of a case uses.
type environment struct {
	testing.TB
	cluster *localcluster.Cluster
	subject implementation
	// prefix starts every key of the run.
	prefix binary
}

type conformanceCase func(environment)

func runCases(t *testing.T, cases map[string]conformanceCase) {
	cluster := startCluster(t)
	for _, subject := range implementations {
		for name, runCase := range cases {
			t.Run(subject.name+"/"+name, func(t *testing.T) {
				t.Parallel()
				runCase(environment{t, cluster, subject, binary(t.Name() + "/")})
			})
		}
	}
}

func (e environment) connectDirectly() driver {
	return e.subject.startDriver(e, makeConfig(e.cluster))
}

func (e environment) connectThroughProxy(timeout time.Duration, filter messageFilter) driver {
	address := startProxy(e, e.cluster, filter)
	return e.subject.startDriver(e, driverConfig{Endpoints: []string{address}, TimeoutMilliseconds: timeout.Milliseconds()})
}

// runRequest requires sent to succeed.
func (e environment) runRequest(run driver, sent request) response {
	e.Helper()
	received := run(sent)
	e.checkEqual("the error of "+sent.Call, received.Error, callError{})
	return received
}

// checkValues reads the keys with the Go client, independently of the client under test.
func (e environment) checkValues(keys []binary, expected ...binary) {
	e.Helper()
	var values []binary
	for _, stored := range e.readRows(keys...) {
		values = append(values, stored.Value)
	}
	e.checkEqual(fmt.Sprintf("the values of %q", keys), values, expected)
}

func (e environment) readRows(keys ...binary) []row {
	e.Helper()
	return e.runRequest(startGoDriver(e, makeConfig(e.cluster)), makeGet(keys...)).Rows
}

func (e environment) checkEqual(description string, actual, expected any) {
	e.Helper()
	if !reflect.DeepEqual(actual, expected) {
		e.Fatalf("%s: actual=%.600s, expected=%.600s", description, fmt.Sprintf("%+v", actual), fmt.Sprintf("%+v", expected))
	}
}

func TestClientsUseTLS(t *testing.T) {
	cluster := startCluster(t, func(options *localcluster.Options) { options.TLS = true })
	for _, subject := range implementations {
		t.Run(subject.name, func(t *testing.T) {
			e := environment{t, cluster, subject, binary(subject.name)}
			e.runRequest(e.connectDirectly(), makeBatch(makePut(e.prefix, "admin")))
			config := makeConfig(cluster)
			config.TLSDirectory = filepath.Join(filepath.Dir(config.TLSDirectory), "reader")
			reader := subject.startDriver(t, config)
			e.checkEqual("a reader's write", reader(makeBatch(makePut(e.prefix, "reader"))).Error, callError{Kind: "permission_denied"})
			e.checkEqual("a reader's read", e.runRequest(reader, makeGet(e.prefix)).Rows[0].Value, binary("admin"))
		})
	}
}

func TestExamplesMoveMoneyOncePerRequestID(t *testing.T) {
	if len(exampleCommands) == 0 {
		t.Skip("the flag -example is not set; .ci/tests/clients-test.sh sets it")
	}
	endpoints := strings.Join(makeConfig(startCluster(t)).Endpoints, ",")
	for name, command := range exampleCommands {
		for _, step := range [][2]string{
			{"1", "committed alice=-30"}, {"1", "duplicate"}, {"2", "committed alice=-60"}, {"3", "committed alice=-90"}, {"4", "declined"}, {"3", "duplicate"},
		} {
			output, err := exec.CommandContext(t.Context(), command[0], append(command[1:], endpoints, step[0])...).CombinedOutput()
			if err != nil || strings.TrimSpace(string(output)) != step[1] {
				t.Errorf("example=%s request_id=%s: error %v and output %q, expected %q", name, step[0], err, output, step[1])
			}
		}
	}
}
