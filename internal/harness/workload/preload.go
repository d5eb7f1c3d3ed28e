package workload

import (
	"bytes"
	"context"
	"fmt"
	"math"

	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
)

const (
	maxPreloadBytes = 4 << 40
	// transfersPerHistoryPart are written in key order, so that a batch touches few groups. A part is
	// smaller than a write buffer, so that each flush covers all keys, as under real transfers.
	transfersPerHistoryPart = 1 << 16
	// storedRowOverheadBytes is about what a table stores for a row besides its value.
	storedRowOverheadBytes = 20
	// checkedHistoryTransferCount is the size of the sample that the final check reads.
	checkedHistoryTransferCount = 2000
)

// ledgerHistory is the rows that earlier transfers would have created. Each part has its own run ID.
type ledgerHistory struct {
	ledger        *ledger
	transferCount int
}

// planHistory returns a history of which one replica takes about storedBytes.
func planHistory(l *ledger, storedBytes float64) ledgerHistory {
	const sampledTransferCount = 1000
	sampledBytes := 0
	for number := range transferNumber(sampledTransferCount) {
		terms, _ := l.deriveTerms(number)
		for _, id := range l.appendRowIDs(nil, terms) {
			sampledBytes += storedRowOverheadBytes + len(l.appendRowValue(nil, id))
		}
	}
	return ledgerHistory{ledger: l, transferCount: int(math.Ceil(storedBytes * sampledTransferCount / float64(sampledBytes)))}
}

func (h ledgerHistory) getPartLedger(firstTransfer int) *ledger {
	part := *h.ledger
	part.runID = mixBits(part.runID + uint64(firstTransfer) + 1)
	part.seed = mixBits(part.seed + uint64(firstTransfer) + 1)
	return &part
}

// preloadHistory follows createAccounts, so that dormant balances are the oldest rows, as in a real ledger.
func (r *run) preloadHistory(ctx context.Context) error {
	replicaCount := min(directory.ReplicaCount, len(r.addresses))
	r.history = planHistory(r.ledger, float64(r.config.PreloadBytes)*float64(len(r.addresses))/float64(replicaCount))
	for first := 0; first < r.history.transferCount; first += transfersPerHistoryPart {
		r.config.reportProgress("importing history", first, r.history.transferCount)
		part := r.history.getPartLedger(first)
		ids := part.listKeysInOrder(0, min(transfersPerHistoryPart, r.history.transferCount-first), includeEveryKey)
		if err := r.writeRows(ctx, part, ids, func(int) {}); err != nil {
			return fmt.Errorf("importing history: %w", err)
		}
	}
	return nil
}

// checkSample reads the rows of evenly spaced transfers.
func (h ledgerHistory) checkSample(ctx context.Context, source rowSource, concurrency int, violations *violationLog) error {
	indexes := make([]int, min(checkedHistoryTransferCount, h.transferCount))
	for sampleIndex := range indexes {
		indexes[sampleIndex] = sampleIndex * h.transferCount / len(indexes)
	}
	return ProcessBatches(ctx, indexes, 1, concurrency, func(ctx context.Context, batch []int) error {
		number := batch[0] % transfersPerHistoryPart
		part := h.getPartLedger(batch[0] - number)
		terms, _ := part.deriveTerms(transferNumber(number))
		ids := part.appendRowIDs(nil, terms)
		rows, err := part.readRows(ctx, source.GetMany, ids)
		for index, row := range rows {
			mayHaveExpired := !row.Exists && part.isExpiring(ids[index])
			if expected := part.appendRowValue(nil, ids[index]); !mayHaveExpired && !bytes.Equal(row.Value, expected) {
				violations.addViolation("imported key=%x has exists=%t and value=%x, expected %x", part.makeKey(ids[index]), row.Exists, row.Value, expected)
			}
		}
		return err
	})
}
