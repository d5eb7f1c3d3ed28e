package history

import (
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// Timestamp is a commit or read timestamp as the store reported it.
type Timestamp uint64

// History is everything that the clients of one cluster sent and received.
type History struct {
	// Transactions are in any order. A violation refers to them by index.
	Transactions []*Transaction
	// OutcomeRetention is the time from a transaction's invocation during which
	// GetOutcome must not report that it expired.
	OutcomeRetention time.Duration
	// Feeds are what the consumers of the change feed received.
	Feeds []*Feed
	// These bound the transactions with a DeletionCause from above and from below.
	DeletionPermits  []*DeletionPermit
	DeletionPromises []DeletionPromise
}

// Transaction is one attempt of a batch or interactive transaction. A read or
// snapshot outside a transaction is a Transaction with only Reads.
type Transaction struct {
	// Invoked is before the first request was sent, and Completed is after the
	// Result was received.
	Invoked, Completed time.Duration
	Operations         []Operation
	// Reads are the successful reads in order. They must form one snapshot.
	Reads  []Read
	Result Result
	// CommitTimestamp accompanies ResultCommitted. It is optional without Operations.
	CommitTimestamp Timestamp
	// Balances accompany ResultCommitted. MayLackBalances reports that a fault or a short timeout may have left them unknown.
	Balances        []ReturnedBalance
	MayLackBalances bool
	// HistoryHorizon is that of a Read at Completed. A key that was read as absent and is
	// still absent at the commit may have had a deletion in between, at or below it.
	HistoryHorizon Timestamp
	// FailedCondition accompanies ResultConditionFailed.
	FailedCondition *FailedCondition
	// LostContact reports that a fault may have separated the
	// client from its coordinator, or the coordinator from a majority of a group.
	LostContact bool
	// Responses are the results of GetOutcome calls at any time.
	Responses []Response
	// DeletionCause is set for a transaction that the cluster itself has committed.
	DeletionCause parakvv1.DeletionCause
}

// Result is what the client was told about a transaction.
type Result uint8

// The zero value is ambiguous, so an omitted result claims nothing.
const (
	ResultAmbiguous Result = iota
	ResultCommitted
	// ResultAborted is any definite failure but a failed condition. It includes
	// a rollback and a transaction whose commit was never sent.
	ResultAborted
	ResultConditionFailed
)

// OperationType selects the effect of an Operation.
type OperationType uint8

// The operation types.
const (
	OperationPut OperationType = iota + 1
	OperationPutIfAbsent
	OperationDelete
	OperationAdd
	OperationCheckValue
	OperationCheckExists
	OperationCheckAbsent
	// OperationAppend is a put of a list. Its Value is AppendElement of the value
	// that the transaction read or checked, with an element that is unique for the
	// key. No other type of operation may write the key.
	OperationAppend
)

// Operation is a write or a condition, with the fields as the client set them.
type Operation struct {
	Key, Value              string
	Delta, Minimum, Maximum int64
	Wide                    *WideAmounts
	Type                    OperationType
	HasMinimum, HasMaximum  bool
	AllowNegative           bool
	CreateIfAbsent          bool
	WithResult              bool
}

// Read is the result of one Get or Scan.
type Read struct {
	// Invoked is the time as of which the read must be fresh. For a read in a
	// snapshot or a later page of a scan, that is the start of the first call.
	Invoked, Completed time.Duration
	// Timestamp is the read timestamp. Zero selects the highest timestamp in Rows
	// and in the earlier reads. That is equivalent unless a scan passed a deleted
	// key, or a row includes the transaction's own add.
	Timestamp Timestamp
	// HistoryHorizon is the highest timestamp that may have left the history retention
	// by Completed. A deletion at or below it may be read without its commit timestamp.
	HistoryHorizon Timestamp
	// Historical is set if the client chose Timestamp, which waives freshness.
	Historical bool
	// OperationCount is the number of the transaction's operations that precede the read.
	OperationCount int
	// Scan is nil for a Get, which has one row per requested key.
	Scan *Scan
	Rows []Row
}

// Scan describes the keys that a Read scanned.
type Scan struct {
	// Start is inclusive and End is exclusive. An empty End is the end of the key space.
	Start, End string
	Reverse    bool
	// Truncated is set if the scan stopped at its last row, before the end of the span.
	Truncated bool
}

// Row is the state of one key in a Read.
type Row struct {
	Key, Value string
	// CommitTimestamp is zero for a key that was never written, and for the
	// transaction's own write.
	CommitTimestamp Timestamp
	Exists          bool
}

// Failure is the reason why an operation failed.
type Failure string

// The reasons why an operation fails.
const (
	FailureKeyExists     Failure = "key_exists"
	FailureKeyAbsent     Failure = "key_absent"
	FailureValueMismatch Failure = "value_mismatch"
	FailureBelowMinimum  Failure = "below_minimum"
	FailureAboveMaximum  Failure = "above_maximum"
	FailureNotAnInteger  Failure = "not_an_integer"
	FailureOverflow      Failure = "overflow"
)

// FailedCondition is the detail of ResultConditionFailed.
type FailedCondition struct {
	OperationIndex int
	Failure        Failure
	ReadTimestamp  Timestamp
	// Exists and Value are what the operation saw. Value is only a prefix if
	// ValueTruncated is set.
	Exists         bool
	Value          string
	ValueTruncated bool
	// CommitTimestamp is that of Value. It is zero for an absent key, and for the transaction's own write.
	CommitTimestamp Timestamp
}

// Outcome is the content of a Response.
type Outcome string

// The outcomes that GetOutcome returns.
const (
	OutcomeCommitted Outcome = "committed"
	OutcomeAborted   Outcome = "aborted"
	OutcomeExpired   Outcome = "expired"
)

// Response is the result of one GetOutcome call.
type Response struct {
	Completed       time.Duration
	Outcome         Outcome
	CommitTimestamp Timestamp
}
