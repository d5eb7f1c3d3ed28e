package groupstate

import (
	"math"
	"unsafe"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// solePut locates the key and value in an encoded Lock whose only write is a put, so that its
// resolution decodes nothing. The zero value is any other Lock.
type solePut struct {
	keyStart, keyEnd, valueStart, valueEnd uint16
	isInsertion                            bool
}

// findSolePut requires that the bytes of write alias encoded.
func findSolePut(encoded []byte, write *kv.Write) solePut {
	if write.Effect != kv.EffectPut || write.OriginalTimestamp != 0 || len(write.Key) == 0 || len(write.Value) == 0 || len(encoded) > math.MaxUint16 {
		return solePut{}
	}
	getOffset := func(part []byte) uint16 {
		return uint16(uintptr(unsafe.Pointer(&part[0])) - uintptr(unsafe.Pointer(&encoded[0])))
	}
	keyStart, valueStart := getOffset(write.Key), getOffset(write.Value)
	return solePut{
		keyStart: keyStart, keyEnd: keyStart + uint16(len(write.Key)), valueStart: valueStart, valueEnd: valueStart + uint16(len(write.Value)),
		isInsertion: write.IsInsertion(),
	}
}

func (p solePut) isSet() bool { return p.keyEnd > 0 }

func (p solePut) storeVersion(s *State, encoded []byte, commitTimestamp hlc.Timestamp) {
	key, version := encoded[p.keyStart:p.keyEnd], kv.Version{Timestamp: commitTimestamp, Exists: true, Value: encoded[p.valueStart:p.valueEnd]}
	s.storeVersion(key, version, p.isInsertion)
}
