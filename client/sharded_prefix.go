package client

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"hash/crc32"
)

const (
	// MaxShardCount is the most shards of a ShardedPrefix.
	MaxShardCount = 256
	// shardLabelBytes is two hex digits and a slash.
	shardLabelBytes = 3
)

// ShardedPrefix spreads keys that ascend over time, such as timestamps and UUIDv7s, over
// several ranges. A key is the prefix, its shard as two lowercase hex digits, a slash and the
// suffix. The shard is the CRC-32 (IEEE) of the suffix modulo the shard count.
//
// Its keys work in every call. The ScanSharded methods return them in the order of their
// suffixes. A ShardedPrefix is immutable and must come from NewShardedPrefix.
type ShardedPrefix struct {
	prefix     string
	shardCount int
}

// NewShardedPrefix requires shardCount to be between 1 and MaxShardCount. Every client of the
// prefix must use the same count, and it cannot change once the prefix has rows.
func NewShardedPrefix(prefix []byte, shardCount int) (*ShardedPrefix, error) {
	if shardCount < 1 || shardCount > MaxShardCount {
		return nil, fmt.Errorf("%w: shard_count=%d must be between 1 and %d", ErrInvalidArgument, shardCount, MaxShardCount)
	}
	return &ShardedPrefix{prefix: string(prefix), shardCount: shardCount}, nil
}

// MakeKey returns the key of suffix.
func (p *ShardedPrefix) MakeKey(suffix []byte) []byte {
	return p.AppendKey(make([]byte, 0, len(p.prefix)+shardLabelBytes+len(suffix)), suffix)
}

// AppendKey appends the key of suffix to buffer.
func (p *ShardedPrefix) AppendKey(buffer, suffix []byte) []byte {
	buffer = append(p.appendShardPrefix(buffer, 0), suffix...)
	// Hashing the copy keeps suffix from escaping to the heap.
	suffixStart := len(buffer) - len(suffix)
	p.appendShardPrefix(buffer[:suffixStart-shardLabelBytes-len(p.prefix)], int(crc32.ChecksumIEEE(buffer[suffixStart:])%uint32(p.shardCount)))
	return buffer
}

// GetSuffix returns the part of key that was passed to MakeKey. isFound is false for any other key.
func (p *ShardedPrefix) GetSuffix(key []byte) (suffix []byte, isFound bool) {
	if len(key) < len(p.prefix)+shardLabelBytes || !bytes.Equal(key, p.MakeKey(p.trimShardPrefix(key))) {
		return nil, false
	}
	return p.trimShardPrefix(key), true
}

// GetSpan returns a span that contains all shards, for OpenSnapshot.
func (p *ShardedPrefix) GetSpan() Span {
	return Span{Start: p.appendShardPrefix(nil, 0), End: p.getShardSpan(p.shardCount-1, Span{}).End}
}

func (p *ShardedPrefix) appendShardPrefix(buffer []byte, shard int) []byte {
	return append(hex.AppendEncode(append(buffer, p.prefix...), []byte{byte(shard)}), '/')
}

func (p *ShardedPrefix) trimShardPrefix(key []byte) []byte {
	return key[len(p.prefix)+shardLabelBytes:]
}

// getShardSpan returns the keys of one shard whose suffixes are in suffixes.
func (p *ShardedPrefix) getShardSpan(shard int, suffixes Span) Span {
	span := MakePrefixSpan(p.appendShardPrefix(nil, shard))
	if len(suffixes.End) > 0 {
		span.End = append(bytes.Clone(span.Start), suffixes.End...)
	}
	span.Start = append(span.Start, suffixes.Start...)
	return span
}
