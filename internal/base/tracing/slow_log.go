package tracing

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// A SlowLog keeps the slowest transactions of each period. A fixed threshold would keep nothing on a
// fast cluster and everything on a distant one, and in a single list one stall would displace all others.
const (
	// Retention is how long a SlowLog keeps a transaction.
	Retention = 10 * time.Minute
	// MaxListedCount keeps a list of transactions with the longest IDs within a gRPC message.
	MaxListedCount = 500

	slowPeriod         = 10 * time.Second
	slowCountPerPeriod = 8
)

// SlowLog has the slowest recent transactions of one event loop. The zero value is empty.
type SlowLog struct {
	// Until periodEnd, a transaction must be slower than minDuration. Only the event loop uses these two.
	periodEnd, minDuration time.Duration

	mutex sync.Mutex
	// current has the transactions of the latest period, slowest first, and earlier those of the others.
	current, earlier []slowEntry
}

type slowEntry struct {
	transaction       *parakvv1.SlowTransaction
	endedAt, duration time.Duration
}

// IsSlow reports whether to call AddTransaction for a transaction that ends at now. It takes no lock.
func (l *SlowLog) IsSlow(now, duration time.Duration) bool {
	return now >= l.periodEnd || duration > l.minDuration
}

// AddTransaction keeps transaction, which ended at now, until slower ones of its period displace it.
func (l *SlowLog) AddTransaction(now time.Duration, transaction *parakvv1.SlowTransaction) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if now >= l.periodEnd {
		l.earlier = slices.DeleteFunc(append(l.earlier, l.current...), func(entry slowEntry) bool { return now-entry.endedAt > Retention })
		l.current, l.periodEnd, l.minDuration = nil, now+slowPeriod, 0
	}
	l.current = append(l.current, slowEntry{transaction: transaction, endedAt: now, duration: SumStages(transaction.StageMicroseconds)})
	slices.SortStableFunc(l.current, func(left, right slowEntry) int { return cmp.Compare(right.duration, left.duration) })
	if len(l.current) >= slowCountPerPeriod {
		l.current = l.current[:slowCountPerPeriod]
		l.minDuration = l.current[slowCountPerPeriod-1].duration
	}
}

// ListSlowest returns copies of the transactions in logs that request selects, slowest first. Any goroutine may call it.
func ListSlowest(logs []*SlowLog, now time.Duration, request *parakvv1.ListSlowTransactionsRequest) []*parakvv1.SlowTransaction {
	var entries []slowEntry
	for _, log := range logs {
		log.mutex.Lock()
		entries = append(append(entries, log.earlier...), log.current...)
		log.mutex.Unlock()
	}
	maxAge := cmp.Or(time.Duration(min(request.GetMaxAgeMicroseconds(), uint64(Retention.Microseconds())))*time.Microsecond, Retention)
	entries = slices.DeleteFunc(entries, func(entry slowEntry) bool { return now-entry.endedAt > maxAge })
	slices.SortStableFunc(entries, func(left, right slowEntry) int { return cmp.Compare(right.duration, left.duration) })
	limit := int(cmp.Or(min(request.GetLimit(), MaxListedCount), MaxListedCount))
	transactions := make([]*parakvv1.SlowTransaction, min(len(entries), limit))
	for index := range transactions {
		transactions[index] = proto.CloneOf(entries[index].transaction)
		transactions[index].AgeMicroseconds = uint64(max(now-entries[index].endedAt, 0).Microseconds())
	}
	return transactions
}
