package command

import (
	"encoding/binary"
	"fmt"
	"sync"

	"github.com/klauspost/compress/s2"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
)

// The leader compresses an entry once, which shortens two messages and three logs (journal/storage/own-compression-paths.md).
// Compressed commands are the size of an S2 block as a varint, that block, and any padding.
const (
	// minCompressedCommandBytes leaves out the entries with about one transfer's commands, which shrink by a tenth.
	// Larger ones shrink by a fifth, for 5 µs of CPU time per transfer.
	minCompressedCommandBytes = 512
	// maxCompressedCommandBytes bounds how long one entry's compression delays its event loop.
	maxCompressedCommandBytes = 128 << 10
	// minSavedDivisor is the inverse of the smallest saving that justifies three decompressions.
	minSavedDivisor = 16
	// maxCompressionRatio is kept by padding. The limits on the work of an apply pass, of a backlog and
	// of a restart count the bytes of entries, so they are exceeded by at most this factor.
	maxCompressionRatio = 2
)

// blockBuffers is shared, because a node may have thousands of EntryBuilders.
var blockBuffers = sync.Pool{New: func() any { return new(make([]byte, s2.MaxEncodedLen(maxCompressedCommandBytes))) }}

// compressCommands overwrites the start of commands and returns its length, or changes nothing and returns zero.
func compressCommands(commands []byte) (compressedBytes int) {
	if len(commands) < minCompressedCommandBytes || len(commands) > maxCompressedCommandBytes {
		return 0
	}
	buffer := blockBuffers.Get().(*[]byte)
	defer blockBuffers.Put(buffer)
	block := s2.Encode(*buffer, commands)
	if len(block) > len(commands)-len(commands)/minSavedDivisor {
		return 0
	}
	usedBytes := len(append(binary.AppendUvarint(commands[:0], uint64(len(block))), block...))
	compressedBytes = max(usedBytes, (len(commands)+maxCompressionRatio-1)/maxCompressionRatio)
	clear(commands[usedBytes:compressedBytes])
	return compressedBytes
}

// decompressCommands overwrites buffer, if that has the capacity.
func decompressCommands(buffer, compressed []byte) ([]byte, error) {
	var block []byte
	c := codec.MakeDecoder(compressed)
	c.Bytes(&block)
	commandBytes, err := s2.DecodedLen(block)
	if maxBytes := min(maxCompressionRatio*len(compressed), maxCompressedCommandBytes); err == nil && commandBytes > maxBytes {
		err = fmt.Errorf("command_bytes=%d exceeds max_command_bytes=%d", commandBytes, maxBytes)
	}
	if err == nil {
		buffer, err = s2.Decode(buffer[:cap(buffer)], block)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: compressed commands: %w", codec.ErrMalformed, err)
	}
	return buffer, nil
}
