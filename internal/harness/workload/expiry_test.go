package workload

import (
	"strings"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
)

func TestCheckerPermitsOnlyTheExpiryOfOldRowsWithARule(t *testing.T) {
	// The model's clock rises by 1 per transfer, so the last chunk is in its second microsecond.
	const expiredCount, lastChunkStart = 100, modelTransferCount / chunkTransferCount * chunkTransferCount
	if lastChunkStart*9/10 < 1<<parakvv1.TimestampNodeBits {
		t.Fatalf("last_chunk_start=%d is within the first microsecond", lastChunkStart)
	}
	for name, injectError := range map[string]func(*modelRun){
		"none": func(*modelRun) {},
		"early": func(m *modelRun) {
			young, _ := m.findCommitted()
			delete(m.rows, makeRowID(young.number, rowIdempotency))
		},
		"without a rule": func(m *modelRun) { delete(m.rows, makeRowID(0, rowFee)) },
	} {
		m := newModelRun(0, withLayout(KeyLayoutText), func(config *Config) { config.ExpireAfter = time.Minute })
		for number := range transferNumber(expiredCount) {
			delete(m.rows, makeRowID(number, rowIdempotency))
		}
		injectError(m)
		m.beforeFinalRead = func(c *checker) { c.permitExpiry(client.Timestamp(1).ToTime()) }
		violations := strings.Join(m.listViolations(t, m.makeStore()), "\n")
		if (name == "none" && violations != "") || (name != "none" && !strings.Contains(violations, "is missing")) {
			t.Errorf("injected_error=%q has violations=%q", name, violations)
		}
	}
}
