package parakvtest_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/pprof"
	"strings"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/parakvtest"
)

var counterKey = []byte("counter")

func incrementCounter(ctx context.Context, db *client.DB) (client.CommitResult, error) {
	return db.CommitBatch(ctx, client.Add(counterKey, 1))
}

func connectWithCounter(t *testing.T, cluster *parakvtest.Cluster) *client.DB {
	db := cluster.Connect()
	_, err := db.CommitBatch(t.Context(), client.PutIfAbsent(counterKey, []byte("0")))
	testcheck.RequireNoError(t, err)
	return db
}

func requireCounter(t *testing.T, db *client.DB, expected string) {
	t.Helper()
	row, err := db.Get(t.Context(), counterKey)
	if err != nil || string(row.Value) != expected {
		t.Fatalf("row=%+v error=%v, expected value=%s", row, err, expected)
	}
}

func TestParallelTestsHaveSeparateClusters(t *testing.T) {
	for index := range 4 {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			t.Parallel()
			db := connectWithCounter(t, parakvtest.StartCluster(t, []byte("b"), []byte("d")))
			_, err := incrementCounter(t.Context(), db)
			testcheck.RequireNoError(t, err)
			requireCounter(t, db, "1")
		})
	}
}

func TestClusterLeavesNoGoroutineOrFile(t *testing.T) {
	directory := t.TempDir()
	t.Setenv("TMPDIR", directory)
	t.Setenv("CACHE_DIRECTORY", directory)
	pprof.Do(t.Context(), pprof.Labels("owner", "cluster"), func(context.Context) {
		t.Run("cluster", func(t *testing.T) {
			cluster := parakvtest.StartCluster(t)
			requireCounter(t, connectWithCounter(t, cluster), "0")
			if countLabeledStacks() == 0 {
				t.Error("the goroutines of a running cluster lack their label")
			}
		})
	})
	for deadline := time.Now().Add(time.Minute); countLabeledStacks() > 0; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("goroutines with owner=cluster remain:\n%s", formatGoroutines())
		}
	}
	if entries, err := os.ReadDir(directory); err != nil || len(entries) > 0 {
		t.Errorf("entries=%v error=%v, expected an empty directory", entries, err)
	}
}

func formatGoroutines() string {
	var profile strings.Builder
	_ = pprof.Lookup("goroutine").WriteTo(&profile, 1) // A strings.Builder does not fail.
	return profile.String()
}

func countLabeledStacks() int { return strings.Count(formatGoroutines(), `"owner":"cluster"`) }

func TestClientResolvesALostResponse(t *testing.T) {
	cluster := parakvtest.StartCluster(t)
	db := connectWithCounter(t, cluster)
	cluster.LoseNextCommitResponse()
	_, err := incrementCounter(t.Context(), db)
	testcheck.RequireNoError(t, err)
	requireCounter(t, db, "1")
}

// commitWithoutWrites must not use up LoseNextCommitResponse.
func commitWithoutWrites(t *testing.T, db *client.DB) {
	_, err := db.RunTransaction(t.Context(), func(transaction *client.Transaction) error {
		_, err := transaction.Get(t.Context(), counterKey)
		return err
	})
	testcheck.RequireNoError(t, err)
	_, err = db.CommitBatch(t.Context(), client.CheckExists(counterKey))
	testcheck.RequireNoError(t, err)
}

func TestLostResponseIsAmbiguousWhileOutcomeQueriesAreBlocked(t *testing.T) {
	for name, commit := range map[string]func(context.Context, *client.DB) (client.CommitResult, error){
		"batch": incrementCounter,
		"transaction": func(ctx context.Context, db *client.DB) (client.CommitResult, error) {
			return db.RunTransaction(ctx, func(transaction *client.Transaction) error {
				return transaction.Put(ctx, counterKey, []byte("1"))
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := parakvtest.StartCluster(t)
			db := connectWithCounter(t, cluster)
			cluster.LoseNextCommitResponse()
			commitWithoutWrites(t, db)
			unblock := cluster.BlockOutcomeQueries()
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			_, err := commit(ctx, db)
			ambiguous, isAmbiguous := errors.AsType[*client.AmbiguousCommitError](err)
			if !isAmbiguous {
				t.Fatalf("error=%v, expected an ambiguous commit", err)
			}
			unblock()
			result, err := db.GetOutcome(t.Context(), ambiguous.ID)
			if err != nil || result.Outcome != client.OutcomeCommitted {
				t.Errorf("result=%+v error=%v, expected a commit", result, err)
			}
			requireCounter(t, db, "1")
		})
	}
}

func TestClusterServesWithAnyTwoNodesAndKeepsItsData(t *testing.T) {
	cluster := parakvtest.StartCluster(t)
	db := connectWithCounter(t, cluster)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	for index := range parakvtest.NodeCount {
		cluster.StopNode(index)
		_, err := incrementCounter(ctx, db)
		testcheck.RequireNoError(t, err)
		cluster.RestartNode(index)
	}
	requireCounter(t, db, "3")
}

// TestExampleIsTestedFromAnotherModule fails if the example or this package needs an internal import.
func TestExampleIsTestedFromAnotherModule(t *testing.T) {
	root, err := filepath.Abs("..")
	testcheck.RequireNoError(t, err)
	directory := t.TempDir()
	testcheck.RequireNoError(t, os.CopyFS(directory, os.DirFS(filepath.Join(root, "examples", "ledger"))))
	// The backup commands have no public Go API.
	testcheck.RequireNoError(t, os.Remove(filepath.Join(directory, "restore_test.go")))
	// The product's requirements and checksums keep the build offline.
	for _, name := range []string{"go.mod", "go.sum"} {
		content, err := os.ReadFile(filepath.Join(root, name))
		testcheck.RequireNoError(t, err)
		testcheck.RequireNoError(t, os.WriteFile(filepath.Join(directory, name), content, 0o600))
	}
	const product = "github.com/lemonfield-pay/parakv"
	for _, arguments := range [][]string{
		{"mod", "edit", "-module=example.com/payments", "-require=" + product + "@v0.0.0", "-replace=" + product + "=" + root},
		{"test", "-count=1", "-run=TestTransferMovesMoneyOncePerRequestID", "."},
	} {
		command := exec.CommandContext(t.Context(), "go", arguments...)
		command.Dir = directory
		if output, err := command.CombinedOutput(); err != nil || strings.Contains(string(output), "no tests") {
			t.Fatalf("go %v: error=%v\n%s", arguments, err, output)
		}
	}
}

// BenchmarkStartCluster times the start and the first commit. The clusters stop after the measurement.
func BenchmarkStartCluster(b *testing.B) {
	for b.Loop() {
		_, err := parakvtest.StartCluster(b).Connect().CommitBatch(b.Context(), client.Put(counterKey, nil))
		testcheck.RequireNoError(b, err)
	}
}
