package rowcodec

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// The Pebble value of a deletion is empty. That of a restored version is
// restoredMarker, its original timestamp and the value. That of any other version is
// existsMarker and the value. That of an outcome is its commit timestamp.
const (
	existsMarker        = 1
	restoredMarker      = 2
	restoredHeaderBytes = 1 + 8
	// deletionCauseMarker occurs only in change rows.
	deletionCauseMarker = 3
)

func AppendVersionValue(buffer []byte, version kv.Version) []byte {
	if !version.Exists {
		return buffer
	}
	if version.OriginalTimestamp != 0 {
		return append(binary.BigEndian.AppendUint64(append(buffer, restoredMarker), uint64(version.OriginalTimestamp)), version.Value...)
	}
	return append(append(buffer, existsMarker), version.Value...)
}

// DecodeVersion returns a version whose Value aliases encoded.
func DecodeVersion(timestamp hlc.Timestamp, encoded []byte) (kv.Version, error) {
	if len(encoded) == 0 {
		return kv.Version{Timestamp: timestamp}, nil
	}
	if encoded[0] == restoredMarker && len(encoded) >= restoredHeaderBytes {
		originalTimestamp := hlc.Timestamp(binary.BigEndian.Uint64(encoded[1:]))
		return kv.Version{Timestamp: timestamp, Exists: true, Value: encoded[restoredHeaderBytes:], OriginalTimestamp: originalTimestamp}, nil
	}
	if encoded[0] != existsMarker {
		return kv.Version{}, fmt.Errorf("%w: version has marker=%d, which is invalid for value_bytes=%d", ErrCorrupt, encoded[0], len(encoded))
	}
	return kv.Version{Timestamp: timestamp, Exists: true, Value: encoded[1:]}, nil
}

// DecodeVersionRow decodes the Pebble key and value of a version. Its Value aliases encodedValue.
func DecodeVersionRow(encodedKey, encodedValue []byte) (kv.Version, error) {
	key, err := DecodeRowKey(encodedKey)
	if err != nil {
		return kv.Version{}, err
	}
	return DecodeVersion(key.Timestamp, slices.Clip(encodedValue))
}

func AppendOutcomeValue(buffer []byte, commitTimestamp hlc.Timestamp) []byte {
	return binary.BigEndian.AppendUint64(buffer, uint64(commitTimestamp))
}

func DecodeOutcome(encoded []byte) (hlc.Timestamp, error) {
	commitTimestamp, err := DecodeUint64("outcome", encoded)
	return hlc.Timestamp(commitTimestamp), err
}

func DecodeUint64(name string, encoded []byte) (uint64, error) {
	if len(encoded) != 8 {
		return 0, fmt.Errorf("%w: %s has value_bytes=%d, expected 8", ErrCorrupt, name, len(encoded))
	}
	return binary.BigEndian.Uint64(encoded), nil
}
