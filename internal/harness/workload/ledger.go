package workload

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strconv"

	"github.com/lemonfield-pay/parakv/client"
)

const (
	initialBalance     = 1_000_000_000
	nearlyEmptyBalance = 100
	// One account in nearlyEmptyInterval is nearly empty, and one transfer in
	// duplicateInterval is submitted twice.
	nearlyEmptyInterval = 100
	duplicateInterval   = 100
	maxAmount           = 10_000
	maxFee              = 10

	// A transfer writes two balances, an idempotency key, a fee and audit rows.
	maxAuditRowCount = 8
	receiptBytes     = 32
	auditRowBytes    = 100
	// maxValueBytes includes what appendBytes writes past the end of a value.
	maxValueBytes = auditRowBytes + 8
)

// account numbers the customer balances from 0, the busiest first. The fee
// balances follow them.
type account uint32

// transferNumber numbers the transfers of a run from 0.
type transferNumber uint64

// rowIndex tells the keys of one transfer apart.
type rowIndex uint8

const (
	rowIdempotency rowIndex = 0
	rowFee         rowIndex = 1
	rowFirstAudit  rowIndex = 2
	// With statements, an entry for each account replaces two audit rows.
	rowSourceEntry = rowFirstAudit + maxAuditRowCount
	rowTargetEntry = rowSourceEntry + 1
	// rowBalance marks a keyID that holds an account instead of a transfer.
	rowBalance rowIndex = 1<<rowIndexBits - 1
)

const rowIndexBits = 4

// keyID identifies a key within a run: a transfer or account, then a rowIndex.
type keyID uint64

func makeRowID(number transferNumber, row rowIndex) keyID {
	return keyID(number)<<rowIndexBits | keyID(row)
}

func makeBalanceID(owner account) keyID { return keyID(owner)<<rowIndexBits | keyID(rowBalance) }

func (id keyID) getRow() rowIndex            { return rowIndex(id & (1<<rowIndexBits - 1)) }
func (id keyID) getTransfer() transferNumber { return transferNumber(id >> rowIndexBits) }
func (id keyID) getAccount() account         { return account(id >> rowIndexBits) }

func (id keyID) String() string {
	switch row := id.getRow(); row {
	case rowBalance:
		return fmt.Sprintf("balance of account=%d", id.getAccount())
	case rowIdempotency:
		return fmt.Sprintf("idempotency key of transfer=%d", id.getTransfer())
	case rowFee:
		return fmt.Sprintf("fee row of transfer=%d", id.getTransfer())
	case rowSourceEntry:
		return fmt.Sprintf("source entry of transfer=%d", id.getTransfer())
	case rowTargetEntry:
		return fmt.Sprintf("target entry of transfer=%d", id.getTransfer())
	default:
		return fmt.Sprintf("audit row %d of transfer=%d", row-rowFirstAudit, id.getTransfer())
	}
}

// ledger derives the keys, values and transfers of one run. It is immutable.
type ledger struct {
	// runID is in every key and does not depend on seed, so runs never share a key.
	runID           uint64
	seed            uint64
	accountCount    int
	feeAccountCount int
	keyLayout       KeyLayout
	hasEntries      bool
	// auditPrefix shards the audit keys of KeyLayoutSequential.
	auditPrefix *client.ShardedPrefix
	popularity  zipfDistribution
	// These are indexed by table.
	tablePrefixes   [tableCount]string
	isTableExpiring [tableCount]bool
}

func newLedger(config *Config) *ledger {
	l := &ledger{
		runID:           rand.Uint64(),
		seed:            config.Seed,
		accountCount:    config.AccountCount,
		feeAccountCount: config.FeeAccountCount,
		keyLayout:       config.KeyLayout,
		hasEntries:      config.StatementsPerTransfer > 0,
		popularity:      newZipfDistribution(config.AccountCount, config.Skew),
		tablePrefixes:   tablePrefixes,
	}
	l.selectExpiringTables(config)
	// The shard count is valid.
	l.auditPrefix, _ = client.NewShardedPrefix(binary.BigEndian.AppendUint32(nil, uint32(l.runID)), client.MaxShardCount)
	return l
}

func (l *ledger) countBalances() int { return l.accountCount + l.feeAccountCount }

func (l *ledger) getInitialBalance(owner account) int64 {
	switch {
	case int(owner) >= l.accountCount:
		return 0
	case owner%nearlyEmptyInterval == nearlyEmptyInterval-1:
		return nearlyEmptyBalance
	default:
		return initialBalance
	}
}

// containsKey reports whether id is a balance or a row of the first transferCount transfers.
func (l *ledger) containsKey(id keyID, transferCount int) bool {
	row := id.getRow()
	if row == rowBalance {
		return id.getTransfer() < transferNumber(l.countBalances())
	}
	terms, _ := l.deriveTerms(id.getTransfer())
	return id.getTransfer() < transferNumber(transferCount) && l.hasRow(terms, row)
}

func (l *ledger) hasRow(terms transferTerms, row rowIndex) bool {
	switch row {
	case rowFee:
		return l.feeAccountCount == 0
	case rowSourceEntry, rowTargetEntry:
		return l.hasEntries
	default:
		return row < rowFirstAudit+rowIndex(terms.auditRowCount)
	}
}

// appendRowValue appends the value of a key that is not a balance. Receipts and
// audit rows are random bytes, so compression does not shrink them.
func (l *ledger) appendRowValue(buffer []byte, id keyID) []byte {
	stream := newRandomStream(l.seed, streamValues, uint64(id))
	switch id.getRow() {
	case rowFee:
		terms, _ := l.deriveTerms(id.getTransfer())
		return strconv.AppendInt(buffer, terms.fee, 10)
	case rowSourceEntry:
		terms, _ := l.deriveTerms(id.getTransfer())
		return strconv.AppendInt(buffer, -terms.getDebit(), 10)
	case rowTargetEntry:
		terms, _ := l.deriveTerms(id.getTransfer())
		return strconv.AppendInt(buffer, terms.amount, 10)
	case rowIdempotency:
		return stream.appendBytes(buffer, receiptBytes)
	default:
		return stream.appendBytes(buffer, auditRowBytes)
	}
}

// transferTerms is the part of a transfer that is cheap to derive.
type transferTerms struct {
	number        transferNumber
	amount, fee   int64
	auditRowCount int
	isDuplicated  bool
}

func (t transferTerms) getDebit() int64 { return t.amount + t.fee }

type transfer struct {
	transferTerms
	source, target account
	// feeAccount is meaningful only if the ledger has fee accounts.
	feeAccount account
}

func (l *ledger) deriveTerms(number transferNumber) (transferTerms, randomStream) {
	stream := newRandomStream(l.seed, streamTransfers, uint64(number))
	terms := transferTerms{
		number:        number,
		amount:        int64(1 + stream.sampleInteger(maxAmount)),
		fee:           int64(1 + stream.sampleInteger(maxFee)),
		auditRowCount: stream.sampleInteger(maxAuditRowCount + 1),
		isDuplicated:  stream.sampleInteger(duplicateInterval) == 0,
	}
	if l.hasEntries {
		terms.auditRowCount = max(0, terms.auditRowCount-2)
	}
	return terms, stream
}

func (l *ledger) deriveTransfer(number transferNumber) transfer {
	terms, stream := l.deriveTerms(number)
	t := transfer{transferTerms: terms, source: account(l.popularity.sampleRank(&stream))}
	for t.target = t.source; t.target == t.source; {
		t.target = account(l.popularity.sampleRank(&stream))
	}
	if l.feeAccountCount > 0 {
		t.feeAccount = account(l.accountCount + stream.sampleInteger(l.feeAccountCount))
	}
	return t
}

// appendRowIDs appends the keys that a transfer creates, the idempotency key first.
func (l *ledger) appendRowIDs(ids []keyID, terms transferTerms) []keyID {
	for row := range rowTargetEntry + 1 {
		if l.hasRow(terms, row) {
			ids = append(ids, makeRowID(terms.number, row))
		}
	}
	return ids
}
