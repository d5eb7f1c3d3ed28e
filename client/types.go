package client

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"math"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// Timestamp is cluster time. Commit timestamps are unique and give the serial
// order of transactions.
type Timestamp uint64

// MakeTimestamp returns the last timestamp of the microsecond of instant, so a read at it includes every commit whose
// ToTime is not after instant. It returns ErrInvalidArgument for a time that no timestamp has.
func MakeTimestamp(instant time.Time) (Timestamp, error) {
	if instant.Before(time.Unix(0, 0)) || !instant.Before(Timestamp(math.MaxUint64).ToTime()) {
		return 0, fmt.Errorf("%w: time=%s is outside the years 1970 to 2111", ErrInvalidArgument, instant.Format(time.RFC3339))
	}
	return Timestamp(instant.UnixMicro()+1)<<parakvv1.TimestampNodeBits - 1, nil
}

// ToTime returns the approximate wall time of t.
func (t Timestamp) ToTime() time.Time {
	return time.UnixMicro(int64(t >> parakvv1.TimestampNodeBits))
}

// TransactionID identifies one attempt of a transaction. Its text form is hex.
type TransactionID []byte

// ParseTransactionID parses the result of TransactionID.String.
func ParseTransactionID(text string) (TransactionID, error) {
	id, err := hex.DecodeString(text)
	if err == nil {
		_, err = parakvv1.DecodeTransactionID(id)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: transaction_id=%.80q: %w", ErrInvalidArgument, text, err)
	}
	return id, nil
}

func (id TransactionID) String() string { return hex.EncodeToString(id) }

// MarshalText implements encoding.TextMarshaler.
func (id TransactionID) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, id), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *TransactionID) UnmarshalText(text []byte) (err error) {
	*id, err = hex.AppendDecode(nil, text)
	return err
}

// Span is the keys from Start, inclusive, to End, exclusive. An empty End is the
// end of the key space, so the zero Span is every key.
type Span struct {
	Start, End []byte
}

// MakePrefixSpan returns the span of all keys that start with prefix.
func MakePrefixSpan(prefix []byte) Span {
	span := Span{Start: bytes.Clone(prefix)}
	for index := len(prefix) - 1; index >= 0; index-- {
		if prefix[index] != 0xff {
			span.End = append(bytes.Clone(prefix[:index]), prefix[index]+1)
			break
		}
	}
	return span
}

func (s Span) containsKey(key []byte) bool {
	return bytes.Compare(s.Start, key) <= 0 && (len(s.End) == 0 || bytes.Compare(key, s.End) < 0)
}

func (s Span) validate() error {
	if len(s.End) > 0 && bytes.Compare(s.Start, s.End) > 0 {
		return fmt.Errorf("%w: span start=%.80q is after end=%.80q", ErrInvalidArgument, s.Start, s.End)
	}
	return nil
}

func (s Span) clone() Span { return Span{Start: bytes.Clone(s.Start), End: bytes.Clone(s.End)} }

func (s Span) toMessage() *parakvv1.Span { return &parakvv1.Span{Start: s.Start, End: s.End} }

// Row is the state of one key.
type Row struct {
	Key, Value []byte
	Exists     bool
	// CommitTimestamp is that of the transaction that last wrote the key. It is
	// zero for a key that was never written or whose deletion is older than the
	// history retention, and for a transaction's own write.
	CommitTimestamp Timestamp
}

func convertRows(messages []*parakvv1.Row) []Row {
	rows := make([]Row, len(messages))
	for index, row := range messages {
		rows[index] = Row{Key: row.Key, Value: row.Value, Exists: row.Exists, CommitTimestamp: Timestamp(row.CommitTimestamp)}
	}
	return rows
}

// CommitResult describes a committed transaction.
type CommitResult struct {
	CommitTimestamp Timestamp
	// Balances has one item for each Add with WithResult, in order.
	Balances []Balance
	// TransactionID is the ID of the attempt that committed.
	TransactionID TransactionID
	// AttemptCount is 1 plus the number of retries. It is also set after an error.
	AttemptCount int
	// CommitLatency is the time from sending the commit of the last attempt to
	// learning its outcome.
	CommitLatency time.Duration
	// StageMicroseconds divides CommitLatency among the stages of its critical path, and is
	// indexed by parakvv1.TraceStage. It is nil if the commit's own response was lost.
	StageMicroseconds []uint32
}
