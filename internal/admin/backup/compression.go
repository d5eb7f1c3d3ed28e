package backup

import (
	"hash/crc32"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// The data files of a snapshot and the segments of a continuous backup share their compression and checksum.
// Constant options cannot fail, and EncodeAll and DecodeAll are safe for concurrent use.
var (
	checksumTable = crc32.MakeTable(crc32.Castagnoli)
	getEncoder    = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false), zstd.WithWindowSize(1<<20))
		return encoder
	})
)

// ComputeChecksum returns the CRC-32C of content.
func ComputeChecksum(content []byte) uint32 { return crc32.Checksum(content, checksumTable) }

// AppendCompressed appends content to buffer as a Zstandard frame.
func AppendCompressed(buffer, content []byte) []byte { return getEncoder().EncodeAll(content, buffer) }

// NewDecompressor returns a function that appends the content of frames to buffer, and fails beyond maxBytes. Any goroutine may call it.
func NewDecompressor(maxBytes uint64) func(buffer, frames []byte) ([]byte, error) {
	getDecoder := sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxBytes), zstd.WithDecoderConcurrency(0))
		return decoder
	})
	return func(buffer, frames []byte) ([]byte, error) { return getDecoder().DecodeAll(frames, buffer) }
}
