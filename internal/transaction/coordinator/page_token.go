package coordinator

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
)

// A token is its version, a pageToken, and the CRC-32 of both. Earlier releases issued tokens without a checksum.
const (
	pageTokenVersion          = 3
	uncheckedPageTokenVersion = 2
)

// pageToken resumes a scan after lastKey.
type pageToken struct {
	timestamp hlc.Timestamp
	reverse   bool
	lastKey   []byte
}

func (p *pageToken) Code(c *codec.Codec) {
	codec.Fixed(c, &p.timestamp)
	c.Bool(&p.reverse)
	c.Bytes(&p.lastKey)
}

func encodePageToken(token pageToken) []byte {
	encoded := codec.Append([]byte{pageTokenVersion}, &token)
	return binary.BigEndian.AppendUint32(encoded, crc32.ChecksumIEEE(encoded))
}

func decodePageToken(encoded []byte) (token pageToken, err error) {
	switch checksumOffset := len(encoded) - crc32.Size; {
	case checksumOffset < 1:
		return token, fmt.Errorf("token_bytes=%d is too short", len(encoded))
	case encoded[0] == pageTokenVersion:
		if actual, expected := binary.BigEndian.Uint32(encoded[checksumOffset:]), crc32.ChecksumIEEE(encoded[:checksumOffset]); actual != expected {
			return token, fmt.Errorf("checksum=%08x, expected %08x; it was truncated or changed", actual, expected)
		}
		encoded = encoded[:checksumOffset]
	case encoded[0] != uncheckedPageTokenVersion:
		return token, fmt.Errorf("version=%d, expected %d or %d", encoded[0], uncheckedPageTokenVersion, pageTokenVersion)
	}
	err = codec.Decode(encoded[1:], &token)
	return token, err
}
