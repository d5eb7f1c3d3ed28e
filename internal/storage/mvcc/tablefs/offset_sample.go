package tablefs

import (
	"bytes"
	"sort"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"

	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

// maxSampledBlockCount keeps a sample of short keys below 1/3,000 of a full table.
const maxSampledBlockCount = 256

// maxSampledKeyBytes applies to keys with long common prefixes, which the index cannot shorten.
const maxSampledKeyBytes = 32 << 10

// OffsetSample is evenly spaced entries of a table's index. It is immutable.
type OffsetSample struct {
	// keys is the entries' keys, one after the other.
	keys    []byte
	entries []sampledEntry
}

// sampledEntry says that the rows up to a key end at endOffset in the table.
type sampledEntry struct {
	keyStart, keyEnd uint32
	endOffset        uint64
}

// sampledEntryBytes is the size of a sampledEntry.
const sampledEntryBytes = 16

// ReadOffsetSample reads the whole index of a table. The result has one entry, or at most maxBytes.
func ReadOffsetSample(reader *sstable.Reader, maxBytes int) (*OffsetSample, error) {
	sample := &OffsetSample{}
	err := visitDataBlocks(reader, func(separator []byte, handle block.Handle, index, count int) {
		if stride := count/maxSampledBlockCount + 1; (count-1-index)%stride == 0 {
			sample.appendEntry(separator, handle.Offset+handle.Length+block.TrailerLen)
		}
	})
	if err != nil {
		return nil, err
	}
	for (len(sample.keys) > maxSampledKeyBytes || len(sample.keys)+len(sample.entries)*sampledEntryBytes > maxBytes) && len(sample.entries) > 1 {
		sample = sample.halveEntries()
	}
	sample.keys = bytes.Clone(sample.keys)
	return sample, nil
}

// halveEntries keeps the last entry, which ends the table.
func (s *OffsetSample) halveEntries() *OffsetSample {
	halved := &OffsetSample{}
	for index := (len(s.entries) - 1) % 2; index < len(s.entries); index += 2 {
		entry := s.entries[index]
		halved.appendEntry(s.keys[entry.keyStart:entry.keyEnd], entry.endOffset)
	}
	return halved
}

func (s *OffsetSample) appendEntry(key []byte, endOffset uint64) {
	s.entries = append(s.entries, sampledEntry{uint32(len(s.keys)), uint32(len(s.keys) + len(key)), endOffset})
	s.keys = append(s.keys, key...)
}

// EstimateBytes counts the blocks that end within keys, so the estimates of adjacent bounds add up.
func (s *OffsetSample) EstimateBytes(keys rowcodec.Bounds) uint64 {
	return s.findOffset(keys.Upper) - s.findOffset(keys.Lower)
}

func (s *OffsetSample) findOffset(key []byte) uint64 {
	count := sort.Search(len(s.entries), func(index int) bool {
		return rowcodec.CompareKeys(s.keys[s.entries[index].keyStart:s.entries[index].keyEnd], key) >= 0
	})
	if count == 0 {
		return 0
	}
	return s.entries[count-1].endOffset
}
