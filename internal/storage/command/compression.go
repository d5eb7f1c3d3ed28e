package command

import (
	"encoding/binary"
	"fmt"
	"sync"

	"github.com/klauspost/compress/s2"

	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/base/codec"
)

// The leader packs and compresses an entry once, which shortens two messages and three logs (journal/storage/own-compression-paths.md).
// Packing removes the repeated fields, and compression the repetitions in values. Either is left out if it saves too little.
// Compressed commands are the size of an S2 block as a varint, and that block. Zeros may follow as padding.
const (
	// minCompressedCommandBytes leaves out the entries with about one transfer's commands, which shrink by a tenth.
	minCompressedCommandBytes = 512
	// maxCompressedCommandBytes bounds how long one entry's packing and compression delay its event loop.
	maxCompressedCommandBytes = 128 << 10
	// minSavedDivisor is the inverse of the smallest saving that justifies three decompressions.
	minSavedDivisor = 16
	// maxCompressionRatio is kept by padding. The limits on the work of an apply pass, of a backlog and
	// of a restart count the bytes of entries, so they are exceeded by at most this factor.
	maxCompressionRatio = 2
	// skippedBytesFactor times the bytes of a packed entry that did not compress are then packed without an attempt.
	skippedBytesFactor = 15
)

// compressor is the memory that one call of compressCommands needs.
type compressor struct {
	packer packer
	block  []byte
}

// compressors is shared, because a node may have thousands of EntryBuilders.
var compressors = sync.Pool{New: func() any { return &compressor{block: make([]byte, s2.MaxEncodedLen(maxCompressedCommandBytes))} }}

// compressCommands overwrites the start of commands, sets the flags of header, and returns the new length.
func (b *EntryBuilder) compressCommands(header *entryHeader, commands []byte) (byteCount int) {
	canPack := b.encoder.HasGate(clusterversion.PackedEntries)
	if (len(commands) < minCompressedCommandBytes && !canPack) || len(commands) > maxCompressedCommandBytes {
		return len(commands)
	}
	w := compressors.Get().(*compressor)
	defer compressors.Put(w)
	shortest := commands
	if canPack {
		packed := w.packer.packCommands(commands, getMaxShortenedBytes(commands), b.encoder.GetClusterVersion(), header.threshold)
		if packed != nil {
			header.isPacked, shortest = true, packed
		}
	}
	minBytes := (len(commands) + maxCompressionRatio - 1) / maxCompressionRatio
	switch {
	case len(shortest) < minCompressedCommandBytes || len(shortest) <= minBytes:
	case canPack && len(shortest) <= b.skippedBytes:
		b.skippedBytes -= len(shortest)
	default:
		block := s2.Encode(w.block, shortest)
		header.isCompressed = len(block) <= getMaxShortenedBytes(shortest)
		if header.isCompressed {
			b.skippedBytes, shortest = 0, append(binary.AppendUvarint(commands[:0], uint64(len(block))), block...)
		} else {
			b.skippedBytes = skippedBytesFactor * len(shortest)
		}
	}
	if header.isPacked && !header.isCompressed {
		copy(commands, shortest)
	}
	byteCount = max(len(shortest), minBytes)
	clear(commands[len(shortest):byteCount])
	return byteCount
}

// getMaxShortenedBytes returns the largest result for which a step is worth its decoding.
func getMaxShortenedBytes(input []byte) int { return len(input) - len(input)/minSavedDivisor }

// decompressCommands overwrites buffer, if that has the capacity.
func decompressCommands(buffer, compressed []byte, maxCommandBytes int) ([]byte, error) {
	var block []byte
	c := codec.MakeDecoder(compressed)
	c.Bytes(&block)
	commandBytes, err := s2.DecodedLen(block)
	if err == nil && commandBytes > maxCommandBytes {
		err = fmt.Errorf("command_bytes=%d exceeds max_command_bytes=%d", commandBytes, maxCommandBytes)
	}
	if err == nil {
		buffer, err = s2.Decode(buffer[:cap(buffer)], block)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: compressed commands: %w", codec.ErrMalformed, err)
	}
	return buffer, nil
}
