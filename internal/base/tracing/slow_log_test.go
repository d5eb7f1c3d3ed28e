package tracing

import (
	"slices"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

func TestSlowLogKeepsTheSlowestOfEachPeriodUntilTheRetentionEnds(t *testing.T) {
	var log SlowLog
	addTransactions := func(now time.Duration, durations ...uint32) {
		for _, microseconds := range durations {
			if log.IsSlow(now, time.Duration(microseconds)*time.Microsecond) {
				log.AddTransaction(now, &parakvv1.SlowTransaction{StageMicroseconds: []uint32{microseconds}})
			}
		}
	}
	requireListed := func(now time.Duration, request *parakvv1.ListSlowTransactionsRequest, expected ...uint32) {
		t.Helper()
		var actual []uint32
		for _, transaction := range ListSlowest([]*SlowLog{&log}, now, request) {
			actual = append(actual, transaction.StageMicroseconds...)
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("microseconds=%v, expected %v", actual, expected)
		}
	}
	addTransactions(0, 15, 11, 19, 12, 18, 13, 17, 14, 16, 20, 10)
	addTransactions(time.Minute, 1)
	requireListed(time.Minute, nil, 20, 19, 18, 17, 16, 15, 14, 13, 1)
	requireListed(time.Minute, &parakvv1.ListSlowTransactionsRequest{Limit: 2}, 20, 19)
	requireListed(time.Minute, &parakvv1.ListSlowTransactionsRequest{MaxAgeMicroseconds: 1000}, 1)
	requireListed(Retention+time.Second, nil, 1)
	addTransactions(time.Hour, 2)
	if len(log.earlier) != 0 {
		t.Errorf("expired_count=%d, expected 0", len(log.earlier))
	}
}
