package server_test

import (
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"html"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
	"github.com/lemonfield-pay/parakv/internal/admin/clusterstatus"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

const (
	// markupKey would run a script in a browser and clear a terminal.
	markupKey   = "</code><script>document.title='injected'</script>\x1b[2J\u202e\xff"
	secretValue = "card-4111111111111111"
)

// observer reads the reports of one cluster.
type observer struct {
	t       *testing.T
	cluster *servertest.Cluster
	pool    *adminclient.Pool
}

func startObserver(t *testing.T, options servertest.Options) observer {
	o := observer{t, servertest.StartCluster(t, options), &adminclient.Pool{}}
	t.Cleanup(o.pool.Close)
	return o
}

func (o observer) waitForReport(description string, window time.Duration, condition func(*clusterstatus.Report) bool) (report *clusterstatus.Report) {
	o.t.Helper()
	waitUntil(o.t, func() (err error) {
		if report, err = clusterstatus.Collect(o.t.Context(), o.pool, o.cluster.Endpoints, window); err == nil && !condition(report) {
			return fmt.Errorf("report=%+v, expected that %s", report, description)
		}
		return err
	})
	return report
}

func (o observer) waitForTransaction(id []byte, state string, condition func(*clusterstatus.Transaction) bool) (transaction *clusterstatus.Transaction) {
	o.t.Helper()
	waitUntil(o.t, func() (err error) {
		transaction, err = clusterstatus.InspectTransaction(o.t.Context(), o.pool, o.cluster.Endpoints, id)
		requireNoError(o.t, err)
		if transaction.State != state || (condition != nil && !condition(transaction)) {
			return fmt.Errorf("transaction=%+v, expected state=%s and the condition", transaction, state)
		}
		return nil
	})
	return transaction
}

// fetchPath returns the status code and body of a request to node 0. An empty host is its address.
func (o observer) fetchPath(method, path, host string) (int, string) {
	o.t.Helper()
	request, err := http.NewRequestWithContext(o.t.Context(), method, "http://"+o.cluster.GetHTTPAddress(0)+path, nil)
	requireNoError(o.t, err)
	request.Host = host
	response, err := http.DefaultClient.Do(request)
	requireNoError(o.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	requireNoError(o.t, err)
	return response.StatusCode, string(body)
}

// holdLock returns a transaction that has written secretValue to key and stays open.
func (o observer) holdLock(key string) (id []byte, stream parakvv1.KeyValue_TransactClient) {
	o.t.Helper()
	ctx, cancel := context.WithTimeout(o.t.Context(), parakvv1.MaxTimeout)
	o.t.Cleanup(cancel)
	stream, err := connectNode(o.t, o.cluster.Endpoints[0]).Transact(ctx)
	requireNoError(o.t, err)
	requireNoError(o.t, stream.Send(&parakvv1.TransactionStep{
		StepNumber: 1,
		Begin:      &parakvv1.BeginTransaction{IdleTimeoutMicroseconds: uint64(parakvv1.MaxTimeout.Microseconds())},
		Operations: []*parakvv1.Operation{makePut([]byte(key), secretValue)},
	}))
	response, err := stream.Recv()
	requireNoError(o.t, err)
	return response.TransactionId, stream
}

// startAdds commits concurrent adds to key until the test ends.
func (o observer) startAdds(key string) {
	node := connectNode(o.t, o.cluster.Endpoints[0])
	var workers sync.WaitGroup
	o.t.Cleanup(workers.Wait)
	add := makeAdd([]byte(key), 1)
	add.CreateIfAbsent = true
	for range 4 {
		workers.Go(func() {
			for o.t.Context().Err() == nil {
				if _, err := node.commitWithNewID(o.t.Context(), makeBatch(add)); err != nil {
					time.Sleep(10 * time.Millisecond)
				}
			}
		})
	}
}

func TestReportCountsUnderReplicatedAndUnavailableRanges(t *testing.T) {
	o := startObserver(t, servertest.Options{RangeCount: 16, GroupCount: 4})
	report := o.waitForReport("the cluster is healthy", 0, func(r *clusterstatus.Report) bool { return len(r.Problems) == 0 })
	if report.RangeCount != 16 || report.DegradedGroupCount != 0 || report.Activity != nil {
		t.Fatalf("report=%+v, expected 16 ranges, no degraded group and no activity", report)
	}

	requireNoError(t, o.cluster.StopNode(1))
	expected := []string{"16 of 16 ranges under-replicated", "1 of 3 nodes down", "system group under-replicated"}
	report = o.waitForReport(expected[0], 0, func(r *clusterstatus.Report) bool { return slices.Equal(r.Problems, expected) })
	if group := report.DegradedGroups[1]; !slices.Equal(group.DownNodeIDs, []uint32{report.Nodes[1].NodeID}) {
		t.Errorf("group=%+v, expected only node=%+v to be down", group, report.Nodes[1])
	}

	requireNoError(t, o.cluster.StopNode(2))
	expected = []string{"16 of 16 ranges unavailable", "2 of 3 nodes down", "system group unavailable"}
	o.waitForReport(expected[0], 0, func(r *clusterstatus.Report) bool { return slices.Equal(r.Problems, expected) })
	if code, page := o.fetchPath(http.MethodGet, "/", ""); code != http.StatusOK || !strings.Contains(page, expected[0]) {
		t.Errorf("status_code=%d page=%s, expected %q", code, page, expected[0])
	}
}

func TestReportShowsKeysAsTextAndNoValues(t *testing.T) {
	o := startObserver(t, servertest.Options{})
	id, _ := o.holdLock(markupKey)
	o.startAdds("fees")
	report := o.waitForReport("a key is hot and the lock is old", 500*time.Millisecond, func(r *clusterstatus.Report) bool {
		return len(r.Activity.HotKeys) > 0 && len(r.OldestLocks) > 0 && r.Activity.CommittedPerSecond > 0
	})
	// The idle lock is in every sample, but it belongs to one transaction.
	if hotKeys := report.Activity.HotKeys; len(hotKeys) != 1 || string(hotKeys[0].Key) != "fees" {
		t.Errorf("hot_keys=%+v, expected only fees", hotKeys)
	}
	oldest := report.OldestLocks[0]
	if oldest.TransactionID != hex.EncodeToString(id) || string(oldest.Locks[0].Key) != markupKey || oldest.Locks[0].Mode != "exclusive" || oldest.Age == 0 {
		t.Errorf("oldest lock=%+v, expected that of transaction_id=%x", oldest, id)
	}
	if a := report.Activity; a.ConsensusP50Milliseconds <= 0 || a.CommitP50Milliseconds <= 0 || a.CommitP99Milliseconds < a.CommitP50Milliseconds {
		t.Errorf("activity=%+v, expected positive and ordered latencies", a)
	}

	encoded, err := json.Marshal(report)
	requireNoError(t, err)
	var decoded clusterstatus.Report
	requireNoError(t, json.Unmarshal(encoded, &decoded))
	if key := decoded.OldestLocks[0].Locks[0].Key; string(key) != markupKey {
		t.Errorf("key=%s after a JSON round trip, expected %q", key, markupKey)
	}
	_, page := o.fetchPath(http.MethodGet, "/", "")
	if !strings.Contains(html.UnescapeString(page), clusterstatus.Key(markupKey).String()) {
		t.Errorf("page=%s, expected the quoted key", page)
	}
	for _, forbidden := range []string{secretValue, "<script", "\x1b", "\u202e", "\xff"} {
		if strings.Contains(page, forbidden) || bytes.Contains(encoded, []byte(forbidden)) {
			t.Errorf("the page or the JSON report contains %q", forbidden)
		}
	}
}

func TestStatusPageAcceptsOnlyReadsUnderALocalName(t *testing.T) {
	o := startObserver(t, servertest.Options{Uninitialized: true})
	for _, request := range []struct {
		method, host string
		expectedCode int
		expectedText string
	}{
		{http.MethodGet, "localhost:8080", http.StatusOK, "no endpoint is in a cluster"},
		{http.MethodGet, "example.invalid", http.StatusForbidden, "must be localhost"},
		{http.MethodPost, "", http.StatusMethodNotAllowed, ""},
	} {
		if code, body := o.fetchPath(request.method, "/", request.host); code != request.expectedCode || !strings.Contains(body, request.expectedText) {
			t.Errorf("request=%+v: status_code=%d body=%s", request, code, body)
		}
	}
}

func TestInspectionLeavesAnOpenTransactionFreeToCommit(t *testing.T) {
	o := startObserver(t, servertest.Options{})
	id, stream := o.holdLock("alice")
	o.holdLock("bob")
	writer, writeResult := connectNode(t, o.cluster.Endpoints[1]), make(chan error, 1)
	o.waitForTransaction(id, "pending", func(transaction *clusterstatus.Transaction) bool { return len(transaction.Holders) > 0 })
	waiter, err := writer.CreateTransactionId(t.Context(), &parakvv1.CreateTransactionIdRequest{RecordKey: []byte("alice"), TimeoutMicroseconds: uint64(conditionTimeout.Microseconds())})
	requireNoError(t, err)
	go func() {
		ctx, cancel := context.WithTimeout(t.Context(), conditionTimeout)
		defer cancel()
		deletion := &parakvv1.Operation{Type: parakvv1.OperationType_OPERATION_TYPE_DELETE, Key: []byte("alice")}
		_, err := writer.CommitBatch(ctx, &parakvv1.CommitBatchRequest{TransactionId: waiter.TransactionId, Operations: []*parakvv1.Operation{deletion}})
		writeResult <- err
	}()
	transaction := o.waitForTransaction(id, "pending", func(transaction *clusterstatus.Transaction) bool { return len(transaction.Waits) > 0 })
	if len(transaction.Holders) != 1 || string(transaction.Holders[0].Locks[0].Key) != "alice" ||
		transaction.Waits[0].TransactionID != hex.EncodeToString(waiter.TransactionId) || transaction.Waits[0].BlockerTransactionID != hex.EncodeToString(id) {
		t.Errorf("transaction=%+v, expected one lock on alice that blocks a write", transaction)
	}

	requireNoError(t, stream.Send(&parakvv1.TransactionStep{TransactionId: id, StepNumber: 2, Action: &parakvv1.TransactionStep_Commit{Commit: &parakvv1.CommitTransaction{}}}))
	response, err := stream.Recv()
	requireNoError(t, err)
	requireNoError(t, <-writeResult)
	transaction = o.waitForTransaction(id, "committed", func(transaction *clusterstatus.Transaction) bool { return len(transaction.Holders) == 0 })
	if transaction.CommitTimestamp != response.GetCommit().CommitTimestamp {
		t.Errorf("commit_timestamp=%d, expected %d", transaction.CommitTimestamp, response.GetCommit().CommitTimestamp)
	}
}

func TestInspectionReportsAbortedExpiredAndUnavailableTransactions(t *testing.T) {
	o := startObserver(t, servertest.Options{})
	rolledBackID, stream := o.holdLock("alice")
	o.waitForTransaction(rolledBackID, "pending", func(transaction *clusterstatus.Transaction) bool { return len(transaction.Holders) > 0 })
	requireNoError(t, stream.CloseSend())
	o.waitForTransaction(rolledBackID, "aborted", nil)

	node := connectNode(t, o.cluster.Endpoints[0])
	unused, err := node.CreateTransactionId(t.Context(), &parakvv1.CreateTransactionIdRequest{RecordKey: []byte("alice"), TimeoutMicroseconds: 1})
	requireNoError(t, err)
	o.waitForTransaction(unused.TransactionId, "aborted", nil)
	_, err = node.GetOutcome(t.Context(), &parakvv1.GetOutcomeRequest{TransactionId: unused.TransactionId})
	requireNoError(t, err)
	o.waitForReport("the outcome query counts as a recovery", 0, func(r *clusterstatus.Report) bool { return r.Recoveries.AbortedCount > 0 })
	old, err := parakvv1.DecodeTransactionID(unused.TransactionId)
	requireNoError(t, err)
	old.DeadlineMicroseconds -= uint64((48 * time.Hour).Microseconds())
	o.waitForTransaction(old.Encode(), "expired", nil)

	requireNoError(t, o.cluster.StopNode(1))
	requireNoError(t, o.cluster.StopNode(2))
	if transaction := o.waitForTransaction(rolledBackID, clusterstatus.StateUnavailable, nil); len(transaction.UnreachableNodeIDs) != 2 {
		t.Errorf("transaction=%+v, expected 2 unreachable nodes", transaction)
	}
}

func TestMonitoringRejectsMalformedRequests(t *testing.T) {
	monitoring := parakvv1.NewMonitoringClient(connectSharedNode(t).connection)
	_, sampleErr := monitoring.SampleNode(t.Context(), &parakvv1.SampleNodeRequest{WindowMicroseconds: 1 << 63})
	_, locksErr := monitoring.ListLocks(t.Context(), &parakvv1.ListLocksRequest{TransactionId: []byte("short")})
	_, emptyErr := monitoring.InspectTransaction(t.Context(), &parakvv1.InspectTransactionRequest{})
	_, foreignErr := monitoring.InspectTransaction(t.Context(), &parakvv1.InspectTransactionRequest{TransactionId: parakvv1.TransactionID{ClusterID: 1}.Encode()})
	for index, err := range []error{sampleErr, locksErr, emptyErr, foreignErr} {
		if status.Code(err) != codes.InvalidArgument {
			t.Errorf("request %d: error=%v, expected INVALID_ARGUMENT", index, err)
		}
	}
}

func TestAlertRulesAndManualAgreeWithTheExportedMetrics(t *testing.T) {
	_, exported := observer{t: t, cluster: sharedCluster}.fetchPath(http.MethodGet, "/metrics", "")
	rules, err := os.ReadFile("../../deploy/alerts.yml")
	requireNoError(t, err)
	manual, err := os.ReadFile("../../docs/reference/monitoring.md")
	requireNoError(t, err)
	requireAll := func(pattern, source, targetName, target, format string) {
		matches := regexp.MustCompile(pattern).FindAllStringSubmatch(source, -1)
		if len(matches) == 0 {
			t.Errorf("pattern=%s has no match", pattern)
		}
		for _, match := range matches {
			expected := strings.Replace(format, "NAME", regexp.QuoteMeta(match[1]), 1)
			if !regexp.MustCompile(expected).MatchString(target) {
				t.Errorf("%s lacks %s", targetName, match[1])
			}
		}
	}
	requireAll(`(parakv_\w+)`, string(rules)+string(manual), "/metrics", exported, `\bNAME[ {]`)
	requireAll(`((?:event|stage)="\w+")`, string(rules), "/metrics", exported, `NAME`)
	requireAll(`# TYPE (parakv_\w+)`, exported, "docs/reference/monitoring.md", string(manual), "`NAME[`{]")
	requireAll(`alert: (\w+)`, string(rules), "docs/reference/monitoring.md", string(manual), "`NAME`")
}

func TestStatusAdvisesNoInitForANodeThatWaitsToRejoin(t *testing.T) {
	cluster := startClusterWithData(t, servertest.Options{})
	dataDirectory := cluster.GetConfig(0).DataDirectory
	waitUntil(t, func() error { return getError(os.Stat(filepath.Join(dataDirectory, "peers.json"))) })
	for index := range cluster.Endpoints {
		requireNoError(t, cluster.StopNode(index))
	}
	requireNoError(t, errors.Join(os.RemoveAll(filepath.Join(dataDirectory, "store")), cluster.RestartNode(0)))
	var pool adminclient.Pool
	defer pool.Close()
	waitUntil(t, func() error {
		report, err := clusterstatus.Collect(t.Context(), &pool, cluster.Endpoints, 0)
		if err == nil && !strings.Contains(report.Problems[0], "wait to join cluster") {
			return fmt.Errorf("problems=%q, expected the cluster that the node waits to join", report.Problems)
		}
		return err
	})
}
