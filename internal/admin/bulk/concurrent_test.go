package bulk

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

func TestOverwriteRejectsTwoValuesOfAKeyWhenOneIsItsCurrentValue(t *testing.T) {
	cluster := connectToCluster(t, servertest.Options{}, Config{})
	for index := range 100 {
		key := fmt.Appendf(nil, "key/%d", index)
		result, err := cluster.DB.Put(t.Context(), key, []byte("100"))
		testcheck.RequireNoError(t, err)
		writer, failures := &Writer{Cluster: cluster, ReplaceThrough: result.CommitTimestamp}, make(chan error)
		for _, value := range []string{"100", "999"} {
			go func() { failures <- writer.WriteRows(t.Context(), []Row{{Key: key, Value: []byte(value)}}) }()
		}
		err = errors.Join(<-failures, <-failures)
		if _, isConflict := errors.AsType[*ValueConflictError](err); !isConflict {
			t.Fatalf("key=%s: error=%v, expected a value conflict", key, err)
		}
	}
}

func TestJobLearnsOfANodeThatJoinsWhileItRuns(t *testing.T) {
	nodes, pool := servertest.StartCluster(t, servertest.Options{}), &adminclient.Pool{}
	defer pool.Close()
	cluster, err := Connect(t.Context(), Config{Pool: pool, Client: client.Config{Endpoints: slices.Clone(nodes.Endpoints)}})
	testcheck.RequireNoError(t, err)
	defer cluster.Close()
	added, err := nodes.AddNode()
	testcheck.RequireNoError(t, err)
	for deadline := time.Now().Add(time.Minute); !slices.Contains(cluster.listAddresses(), nodes.Endpoints[added]); time.Sleep(retryInterval) {
		if time.Now().After(deadline) {
			t.Fatalf("addresses=%v lack %s", cluster.listAddresses(), nodes.Endpoints[added])
		}
	}
}

func TestInterruptedImportDoesNotWaitForItsInput(t *testing.T) {
	cluster := connectToCluster(t, servertest.Options{}, Config{})
	input, producer := io.Pipe()
	timeout := time.AfterFunc(30*time.Second, func() { producer.Close() })
	defer producer.Close()
	ctx, interrupt := context.WithCancel(t.Context())
	go func() {
		_, _ = producer.Write([]byte("\n"))
		interrupt()
	}()
	_, err := cluster.Import(ctx, ImportOptions{Input: input, NewParser: func() LineParser { return nil }})
	if isInputOpen := timeout.Stop(); !isInputOpen || !errors.Is(err, context.Canceled) {
		t.Fatalf("error=%v is_input_open=%t, expected a cancellation before the end of the input", err, isInputOpen)
	}
}

// A node counts the download of a large response as idle time.
func TestTransactionOfAJobMayBeIdleForItsRequestTimeout(t *testing.T) {
	t.Parallel()
	txn, err := connectToCluster(t, servertest.Options{}, Config{}).DB.BeginTransaction(t.Context())
	testcheck.RequireNoError(t, err)
	_, err = txn.Get(t.Context(), []byte("key"))
	testcheck.RequireNoError(t, err)
	time.Sleep(parakvv1.DefaultIdleTimeout + time.Second)
	if _, err = txn.Get(t.Context(), []byte("key")); err != nil && strings.Contains(err.Error(), "idle_timeout") {
		t.Fatal(err)
	}
}
