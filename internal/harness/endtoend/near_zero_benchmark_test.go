package endtoend

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/harness/localcluster"
)

const (
	nearZeroDuration = 5 * time.Second
	// Up to nearZeroTargetRate, a debit's p99 must be below maxDebitP99.
	nearZeroTargetRate, maxDebitP99 = 2000, 50 * time.Millisecond
)

// nearZeroLoad is an open loop of transfers between a funded account and one that starts at zero.
type nearZeroLoad struct {
	rate, creditPercent int
	maxAmount           int64
}

type nearZeroTransfer struct {
	delta        int64
	latency      time.Duration
	attemptCount int
	err          error
}

func BenchmarkAccountNearZero(b *testing.B) {
	options := localcluster.GetDefaultOptions()
	options.NodeCount = *faultNodeCount
	cluster := startClusterWithOptions(b, options)
	db, err := client.Connect(b.Context(), client.Config{Endpoints: localcluster.ListAddresses(cluster.ListNodes())})
	checkNoError(b, err)
	defer db.Close()
	for _, load := range []nearZeroLoad{{300, 40, 1}, {2000, 40, 1}, {2000, 40, 100}, {2000, 50, 100}, {10000, 40, 100}} {
		b.Run(fmt.Sprintf("rate=%d/credit_percent=%d/max_amount=%d", load.rate, load.creditPercent, load.maxAmount), func(b *testing.B) {
			load.reportTransfers(b, load.runTransfers(b, db))
		})
	}
}

// runTransfers also checks the final balance.
func (load nearZeroLoad) runTransfers(b *testing.B, db *client.DB) []nearZeroTransfer {
	makeKey := func() []byte { return fmt.Appendf([]byte{byte(rand.IntN(256))}, "/%x", rand.Uint64()) }
	ctx, accountKey, bankKey := b.Context(), makeKey(), makeKey()
	_, err := db.CommitBatch(ctx, client.Put(accountKey, []byte("0")), client.Put(bankKey, []byte("1000000000")))
	checkNoError(b, err)
	transfers := make([]nearZeroTransfer, load.rate*int(nearZeroDuration.Seconds()))
	var calls sync.WaitGroup
	dueAt := time.Now()
	for index := range transfers {
		dueAt = dueAt.Add(time.Duration(rand.ExpFloat64() * float64(time.Second) / float64(load.rate)))
		time.Sleep(time.Until(dueAt))
		delta, startedAt := 1+rand.Int64N(load.maxAmount), dueAt
		if rand.IntN(100) >= load.creditPercent {
			delta = -delta
		}
		calls.Go(func() {
			result, err := db.CommitBatch(ctx, client.PutIfAbsent(makeKey(), []byte("done")), client.Add(accountKey, delta), client.Add(bankKey, -delta))
			transfers[index] = nearZeroTransfer{delta, time.Since(startedAt), result.AttemptCount, err}
		})
	}
	calls.Wait()
	var expected int64
	for _, transfer := range transfers {
		if transfer.err == nil {
			expected += transfer.delta
		}
	}
	row, err := db.Get(ctx, accountKey)
	checkNoError(b, err)
	if expected < 0 || string(row.Value) != strconv.FormatInt(expected, 10) {
		b.Errorf("balance=%s, expected %d and no overdraft", row.Value, expected)
	}
	return transfers
}

func (load nearZeroLoad) reportTransfers(b *testing.B, transfers []nearZeroTransfer) {
	var failedCount, retryCount int
	latenciesByKind := map[string][]time.Duration{}
	for _, transfer := range transfers {
		kind := "credit"
		if transfer.delta < 0 {
			kind = "debit"
		}
		latenciesByKind[kind] = append(latenciesByKind[kind], transfer.latency)
		retryCount += transfer.attemptCount - 1
		if transfer.err != nil && (kind == "credit" || !errors.Is(transfer.err, client.ErrConditionFailed)) {
			failedCount++
		}
	}
	for kind, latencies := range latenciesByKind {
		slices.Sort(latencies)
		p99 := latencies[len(latencies)*99/100]
		b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, kind+"-p50-ms")
		b.ReportMetric(p99.Seconds()*1000, kind+"-p99-ms")
		if kind == "debit" && load.rate <= nearZeroTargetRate && (p99 >= maxDebitP99 || failedCount > 0) {
			b.Errorf("debit_p99=%v failed_count=%d, expected below %v and 0", p99, failedCount, maxDebitP99)
		}
	}
	b.ReportMetric(float64(failedCount), "failed")
	b.ReportMetric(float64(retryCount), "retries")
}
