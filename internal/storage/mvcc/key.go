package mvcc

import (
	"encoding/binary"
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
	versionSuffixBytes = 8 + 1
	outcomeSuffixBytes = 8 + 8 + 1
	// prefixOverheadBytes is the keyspace and the terminator.
	prefixOverheadBytes = 2
	// outcomePeriodBytes numbers periods of at least minOutcomePeriod.
	outcomePeriodBytes = 5
)

// keyspace is the first byte of a Pebble key.
type keyspace byte

const (
	keyspaceKeyLog keyspace = iota
	keyspaceFormat
	keyspaceMetadata
	keyspaceOutcome
	keyspaceVersion
	// keyspaceMarker has rows only in a store of format version 2, until the first merge.
	keyspaceMarker
	// keyspaceUpperVersion stores the versions of the upper tier (tier.go).
	keyspaceUpperVersion
)

// hasPointReads reports whether the hash index and the key filter cover the keyspace.
func (k keyspace) hasPointReads() bool { return k == keyspaceOutcome || k == keyspaceVersion }

func appendPrefix(buffer []byte, space keyspace, key []byte) []byte {
	return append(append(append(buffer, byte(space)), key...), 0)
}

func appendVersionKey(buffer, key []byte, timestamp hlc.Timestamp) []byte {
	buffer = appendPrefix(buffer, keyspaceVersion, key)
	return append(binary.BigEndian.AppendUint64(buffer, ^uint64(timestamp)), versionSuffixBytes)
}

// getVersionTimestamp takes the well-formed Pebble key of a version.
func getVersionTimestamp(encoded []byte) hlc.Timestamp {
	return hlc.Timestamp(^binary.BigEndian.Uint64(encoded[len(encoded)-versionSuffixBytes:]))
}

// outcomePeriod numbers intervals of Options.OutcomePeriod. Outcomes sort by it, so
// one excise expires a whole period, and merges leave old ones alone.
type outcomePeriod uint64

func (s *Store) getOutcomePeriod(deadline hlc.Timestamp) outcomePeriod {
	return outcomePeriod(deadline.Microseconds() / uint64(s.options.OutcomePeriod.Microseconds()))
}

// roundDownToPeriod returns the start of the period that contains timestamp.
func roundDownToPeriod(timestamp hlc.Timestamp, period time.Duration) hlc.Timestamp {
	return hlc.MakeTimestamp(timestamp.Microseconds()-timestamp.Microseconds()%uint64(period.Microseconds()), 0)
}

func appendOutcomePrefix(buffer []byte, period outcomePeriod, recordKey []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(append(buffer, byte(keyspaceOutcome), byte(period>>32)), uint32(period))
	return append(append(buffer, recordKey...), 0)
}

func appendOutcomeKey(buffer []byte, period outcomePeriod, recordKey []byte, id kv.TransactionID) []byte {
	buffer = appendOutcomePrefix(buffer, period, recordKey)
	buffer = binary.BigEndian.AppendUint64(buffer, ^uint64(id.Deadline))
	return append(binary.BigEndian.AppendUint64(buffer, id.Nonce), outcomeSuffixBytes)
}

// rowKey is the decoded Pebble key of a version or an outcome.
type rowKey struct {
	space keyspace
	// key is the key of a version or the record key of an outcome.
	key []byte
	// timestamp is the timestamp of a version or the deadline of an outcome.
	timestamp hlc.Timestamp
	// period is set for an outcome.
	period outcomePeriod
}

// decodeRowKey parses the Pebble key of a version or an outcome. The result
// aliases encoded.
func decodeRowKey(encoded []byte) (rowKey, error) {
	if len(encoded) == 0 {
		return rowKey{}, fmt.Errorf("%w: row key is empty", ErrCorrupt)
	}
	space := keyspace(encoded[0])
	var periodBytes, suffixBytes int
	switch space {
	case keyspaceVersion:
		suffixBytes = versionSuffixBytes
	case keyspaceOutcome:
		periodBytes, suffixBytes = outcomePeriodBytes, outcomeSuffixBytes
	default:
		return rowKey{}, fmt.Errorf("%w: keyspace=%d holds no versions or outcomes", ErrCorrupt, space)
	}
	prefixBytes := len(encoded) - suffixBytes
	if keyBytes := prefixBytes - prefixOverheadBytes - periodBytes; keyBytes > parakvv1.MaxKeyBytes {
		return rowKey{}, fmt.Errorf("%w: key_bytes=%d exceeds max_key_bytes=%d", ErrCorrupt, keyBytes, parakvv1.MaxKeyBytes)
	}
	if prefixBytes < prefixOverheadBytes+periodBytes || encoded[prefixBytes-1] != 0 || splitKey(encoded) != prefixBytes {
		return rowKey{}, fmt.Errorf("%w: row_key=%x lacks a terminator and a suffix of %d bytes", ErrCorrupt, encoded, suffixBytes)
	}
	timestamp := hlc.Timestamp(^binary.BigEndian.Uint64(encoded[prefixBytes:]))
	row := rowKey{space: space, key: trimPrefix(encoded[:prefixBytes])[periodBytes:], timestamp: timestamp}
	if space == keyspaceOutcome {
		row.period = outcomePeriod(encoded[1])<<32 | outcomePeriod(binary.BigEndian.Uint32(encoded[2:]))
	}
	return row, nil
}

// trimPrefix returns the key inside a prefix.
func trimPrefix(prefix []byte) []byte { return prefix[1 : len(prefix)-1] }
