package rowcodec

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// A Pebble key is a prefix and an optional suffix:
//
//	prefix:         keyspace, key, 0x00
//	outcome key:    period of the deadline, record key
//	version suffix: ^timestamp, 0x09
//	outcome suffix: ^deadline, nonce, 0x11
//
// The last byte is the length of the suffix, so keys need no escaping. Integers
// are big-endian; the complement sorts the newest row of a prefix first.
const (
	VersionSuffixBytes = 8 + 1
	OutcomeSuffixBytes = 8 + 8 + 1
	// prefixOverheadBytes is the keyspace and the terminator.
	prefixOverheadBytes = 2
	// outcomePeriodBytes numbers periods of at least 10 ms.
	outcomePeriodBytes = 5
)

// ErrCorrupt reports stored bytes that fail a checksum or cannot be decoded.
var ErrCorrupt = errors.New("corrupt storage")

// Keyspace is the first byte of a Pebble key.
type Keyspace byte

const (
	KeyspaceKeyLog Keyspace = iota
	KeyspaceFormat
	KeyspaceMetadata
	KeyspaceOutcome
	KeyspaceVersion
	// KeyspaceChange has the rows of the change feed (change.go), and above them AllMarkers.
	KeyspaceChange
	// KeyspaceUpperVersion stores the versions of the upper tier. The keyspaces up to 13 belong to the middle tiers (mvcc/tier.go).
	KeyspaceUpperVersion
)

// HasPointReads reports whether the hash index and the key filter cover the keyspace.
func (k Keyspace) HasPointReads() bool { return k == KeyspaceOutcome || k == KeyspaceVersion }

func AppendPrefix(buffer []byte, space Keyspace, key []byte) []byte {
	return append(append(append(buffer, byte(space)), key...), 0)
}

func AppendVersionKey(buffer, key []byte, timestamp hlc.Timestamp) []byte {
	buffer = AppendPrefix(buffer, KeyspaceVersion, key)
	return append(binary.BigEndian.AppendUint64(buffer, ^uint64(timestamp)), VersionSuffixBytes)
}

// GetVersionTimestamp takes the well-formed Pebble key of a version.
func GetVersionTimestamp(encoded []byte) hlc.Timestamp {
	return hlc.Timestamp(^binary.BigEndian.Uint64(encoded[len(encoded)-VersionSuffixBytes:]))
}

// OutcomePeriod numbers intervals of mvcc.Options.OutcomePeriod. Outcomes sort by it, so
// one excise expires a whole period, and merges leave old ones alone.
type OutcomePeriod uint64

// RoundDownToPeriod returns the start of the period that contains timestamp.
func RoundDownToPeriod(timestamp hlc.Timestamp, period time.Duration) hlc.Timestamp {
	return hlc.MakeTimestamp(timestamp.Microseconds()-timestamp.Microseconds()%uint64(period.Microseconds()), 0)
}

func AppendOutcomePrefix(buffer []byte, period OutcomePeriod, recordKey []byte) []byte {
	return AppendPeriodPrefix(buffer, KeyspaceOutcome, uint64(period), recordKey)
}

// AppendPeriodPrefix is AppendPrefix for outcomes and changes, which sort by a period first.
func AppendPeriodPrefix(buffer []byte, space Keyspace, period uint64, key []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(append(buffer, byte(space), byte(period>>32)), uint32(period))
	return append(append(buffer, key...), 0)
}

func AppendOutcomeKey(buffer []byte, period OutcomePeriod, recordKey []byte, id kv.TransactionID) []byte {
	buffer = AppendOutcomePrefix(buffer, period, recordKey)
	buffer = binary.BigEndian.AppendUint64(buffer, ^uint64(id.Deadline))
	return append(binary.BigEndian.AppendUint64(buffer, id.Nonce), OutcomeSuffixBytes)
}

// RowKey is the decoded Pebble key of a version, of its change row, or of an outcome.
type RowKey struct {
	Space Keyspace
	// Key is the key of a version or the record key of an outcome.
	Key []byte
	// Timestamp is the timestamp of a version or the deadline of an outcome.
	Timestamp hlc.Timestamp
	// Period is set for an outcome or a change.
	Period uint64
}

// DecodeRowKey parses the Pebble key of a version, a change or an outcome. The result
// aliases encoded.
func DecodeRowKey(encoded []byte) (RowKey, error) {
	if len(encoded) == 0 {
		return RowKey{}, fmt.Errorf("%w: row key is empty", ErrCorrupt)
	}
	space := Keyspace(encoded[0])
	var periodBytes, suffixBytes int
	switch space {
	case KeyspaceVersion:
		suffixBytes = VersionSuffixBytes
	case KeyspaceOutcome:
		periodBytes, suffixBytes = outcomePeriodBytes, OutcomeSuffixBytes
	case KeyspaceChange:
		periodBytes, suffixBytes = outcomePeriodBytes, VersionSuffixBytes
	default:
		return RowKey{}, fmt.Errorf("%w: keyspace=%d holds no versions, outcomes or changes", ErrCorrupt, space)
	}
	prefixBytes := len(encoded) - suffixBytes
	if keyBytes := prefixBytes - prefixOverheadBytes - periodBytes; keyBytes > parakvv1.MaxKeyBytes {
		return RowKey{}, fmt.Errorf("%w: key_bytes=%d exceeds max_key_bytes=%d", ErrCorrupt, keyBytes, parakvv1.MaxKeyBytes)
	}
	if prefixBytes < prefixOverheadBytes+periodBytes || encoded[prefixBytes-1] != 0 || SplitKey(encoded) != prefixBytes {
		return RowKey{}, fmt.Errorf("%w: row_key=%x lacks a terminator and a suffix of %d bytes", ErrCorrupt, encoded, suffixBytes)
	}
	timestamp := hlc.Timestamp(^binary.BigEndian.Uint64(encoded[prefixBytes:]))
	row := RowKey{Space: space, Key: TrimPrefix(encoded[:prefixBytes])[periodBytes:], Timestamp: timestamp}
	if periodBytes > 0 {
		row.Period = uint64(encoded[1])<<32 | uint64(binary.BigEndian.Uint32(encoded[2:]))
	}
	if space == KeyspaceChange && ChangePeriod(row.Period) != GetChangePeriod(timestamp) {
		return RowKey{}, fmt.Errorf("%w: row_key=%x has period=%d, which does not contain its timestamp=%d", ErrCorrupt, encoded, row.Period, timestamp)
	}
	return row, nil
}

// TrimPrefix returns the key inside a prefix.
func TrimPrefix(prefix []byte) []byte { return prefix[1 : len(prefix)-1] }
