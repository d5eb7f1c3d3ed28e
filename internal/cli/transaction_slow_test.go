package cli

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
	"github.com/lemonfield-pay/parakv/internal/admin/clusterstatus"
	"github.com/lemonfield-pay/parakv/internal/base/tracing"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
	"github.com/lemonfield-pay/parakv/internal/server/statuspage"
)

func TestCommandAndStatusPageListASlowTransaction(t *testing.T) {
	requireNoError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	cluster := servertest.StartCluster(t, servertest.Options{ToleratesStalls: true})
	db, err := client.Connect(t.Context(), client.Config{Endpoints: cluster.Endpoints})
	requireNoError(err)
	defer db.Close()
	result, err := db.Put(t.Context(), []byte("alice"), []byte("1"))
	requireNoError(err)
	if sum := tracing.SumStages(result.StageMicroseconds); sum != result.CommitLatency.Truncate(time.Microsecond) {
		t.Errorf("stage_sum=%v, expected commit_latency=%v", sum, result.CommitLatency)
	}
	runList := func(flags ...string) string {
		var output strings.Builder
		runCommand(t.Context(), append([]string{"transaction", "list", "--slow", "--endpoints", cluster.Endpoints[0]}, flags...), strings.NewReader(""), &output, &output)
		return output.String()
	}
	id := result.TransactionID.String()
	var list clusterstatus.SlowTransactions
	requireNoError(json.Unmarshal([]byte(runList("--json")), &list))
	if !slices.ContainsFunc(list.Transactions, func(listed clusterstatus.SlowTransaction) bool {
		return listed.TransactionID == id && listed.Outcome == "committed" && listed.SlowestNodeID != 0 && len(listed.Stages) > 0
	}) {
		t.Errorf("list=%+v, expected transaction_id=%s", list, id)
	}
	for flag, expected := range map[string]string{"--limit=20": id, "--limit=501": "limit=501 must be", "--max-age=1h": "max-age=1h0m0s must be"} {
		if output := runList(flag); !strings.Contains(output, expected) {
			t.Errorf("flag=%s has output=%q, expected %q", flag, output, expected)
		}
	}

	pool := &adminclient.Pool{}
	defer pool.Close()
	page := httptest.NewRecorder()
	statuspage.NewHandler(pool, cluster.Endpoints[0]).ServeHTTP(page, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil))
	if _, section, _ := strings.Cut(page.Body.String(), `id="slow-transactions"`); !strings.Contains(section, id) {
		t.Errorf("section=%q, expected transaction_id=%s", section, id)
	}
}
