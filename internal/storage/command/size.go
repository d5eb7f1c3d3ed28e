package command

import (
	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/limits"
)

// CountBytes returns at least the encoded size of the Prepare's Lock command.
func (m *Prepare) CountBytes() int {
	byteCount := len(m.Transaction.RecordKey) + (2+len(m.Writes)+len(m.ReadSpans))*limits.ItemOverheadBytes + m.Staging.CountBytes()
	for index := range m.Writes {
		write := &m.Writes[index]
		byteCount += len(write.Key) + len(write.Value) + len(write.ExpectedValue)
		if write.IsWide() {
			const integerCount = 4 // The delta, both bounds and the Base.
			byteCount += integerCount * codec.MaxWideBytes
		}
	}
	for _, span := range m.ReadSpans {
		byteCount += len(span.Start) + len(span.End)
	}
	return byteCount
}

// CountBytes returns at least the encoded size of the record's lists. m may be nil.
func (m *Record) CountBytes() int {
	if m == nil {
		return 0
	}
	byteCount := (len(m.InFlight) + len(m.LockKeys)) * limits.ItemOverheadBytes
	for _, write := range m.InFlight {
		byteCount += len(write.Key)
	}
	for _, key := range m.LockKeys {
		byteCount += len(key)
	}
	return byteCount
}
