package main

import (
	"context"
	"fmt"
	"time"

	"github.com/lemonfield-pay/parakv/client"
)

// journalShardCount lets that many groups share the journal's writes. Unsharded, its ascending
// keys would all go to one. The count must not change once the journal has rows.
const journalShardCount = 32

// journal holds ledger/journal/SHARD/TIME/REQUEST, whose value is the request's kind.
// NewShardedPrefix fails only for an invalid shard count.
var journal, _ = client.NewShardedPrefix([]byte("ledger/journal/"), journalShardCount)

// journalTimeLayout has a fixed width, so that keys sort by time.
const journalTimeLayout = "20060102T150405.000000000Z"

// JournalRecord describes a committed request.
type JournalRecord struct {
	RequestID, Kind string
	CommitTimestamp client.Timestamp
}

func makeJournalWrite(requestID, kind string) client.Operation {
	return client.Put(journal.MakeKey([]byte(time.Now().UTC().Format(journalTimeLayout)+"/"+requestID)), []byte(kind))
}

// ListRecentRequests returns up to limit committed requests of all accounts, the newest
// first by the clocks of their senders. A limit of 0 lists all.
func (l *Ledger) ListRecentRequests(ctx context.Context, limit int) (records []JournalRecord, err error) {
	for row, err := range l.DB.ScanSharded(ctx, journal, client.Span{}, client.ScanOptions{Reverse: true, Limit: limit}) {
		if err != nil {
			return nil, err
		}
		suffix, _ := journal.GetSuffix(row.Key)
		if len(suffix) <= len(journalTimeLayout) {
			return nil, fmt.Errorf("key=%q is not a journal record", row.Key)
		}
		records = append(records, JournalRecord{string(suffix[len(journalTimeLayout)+1:]), string(row.Value), row.CommitTimestamp})
	}
	return records, nil
}
