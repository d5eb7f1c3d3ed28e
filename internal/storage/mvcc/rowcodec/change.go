package rowcodec

import (
	"encoding/binary"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// A change row is a copy of a version that sorts by time first:
//
//	KeyspaceChange, period of the timestamp, key, 0x00, version suffix
//
// Its value is that of the version, or for a deletion with a cause deletionCauseMarker and that cause. Within a period the rows sort by key, so a reader seeks past other spans.

// ChangePeriod numbers intervals of 2^16 microseconds, which is about 66 ms.
type ChangePeriod uint64

const (
	changePeriodShift = 16 + parakvv1.TimestampNodeBits
	// endChangePeriod follows the period of every timestamp.
	endChangePeriod = ChangePeriod(1) << (64 - changePeriodShift)
)

// GetChangePeriod returns the period that contains timestamp.
func GetChangePeriod(timestamp hlc.Timestamp) ChangePeriod {
	return ChangePeriod(timestamp >> changePeriodShift)
}

// GetStart returns the lowest timestamp of the period.
func (p ChangePeriod) GetStart() hlc.Timestamp { return hlc.Timestamp(p) << changePeriodShift }

// AppendChangePrefix appends the prefix of the changes of key within period.
func AppendChangePrefix(buffer []byte, period ChangePeriod, key []byte) []byte {
	return AppendPeriodPrefix(buffer, KeyspaceChange, uint64(period), key)
}

// AppendChangeKey appends the Pebble key of a change.
func AppendChangeKey(buffer, key []byte, timestamp hlc.Timestamp) []byte {
	buffer = AppendChangePrefix(buffer, GetChangePeriod(timestamp), key)
	return append(binary.BigEndian.AppendUint64(buffer, ^uint64(timestamp)), VersionSuffixBytes)
}

// MakeChangeBounds returns the periods that have the changes from first through last.
func MakeChangeBounds(first, last hlc.Timestamp) Bounds {
	return Bounds{Lower: AppendChangePrefix(nil, GetChangePeriod(first), nil), Upper: AppendChangePrefix(nil, GetChangePeriod(last)+1, nil)}
}

// AppendDeletionCause appends the value of the change row of a deletion with that cause.
func AppendDeletionCause(buffer []byte, cause kv.DeletionCause) []byte {
	return append(buffer, deletionCauseMarker, byte(cause))
}

// DecodeChange returns a change that aliases row and encodedValue.
func DecodeChange(row RowKey, encodedValue []byte) (kv.Change, error) {
	if len(encodedValue) == 2 && encodedValue[0] == deletionCauseMarker {
		return kv.Change{Timestamp: row.Timestamp, Key: row.Key, IsDeleted: true, DeletionCause: kv.DeletionCause(encodedValue[1])}, nil
	}
	version, err := DecodeVersion(row.Timestamp, encodedValue)
	return kv.Change{Timestamp: row.Timestamp, Key: row.Key, Value: version.Value, IsDeleted: !version.Exists}, err
}
