package continuous

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/go-json-experiment/json"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/backup"
	"github.com/lemonfield-pay/parakv/internal/base/codec"
)

// A segment is segmentMagic, one byte of formatVersion, its body compressed with Zstandard, and the CRC-32C
// of all that. The body is a segmentHeader and then whole transactions of all keys, in commit order.
const (
	segmentMagic      = "parakv-changes\n"
	segmentNameFormat = "%012d.segment"
	checksumBytes     = 4
	// A segment ends with the transaction that reaches targetSegmentBytes or targetChangeCount.
	targetSegmentBytes = 8 << 20
	targetChangeCount  = 128 << 10
	// frameBytes of transactions are compressed at a time, which takes about 0.5 ms. A whole segment took a core for 20 ms or more.
	frameBytes = 128 << 10
	// These limits leave room for the largest transaction.
	maxSegmentBytes = 64 << 20
	maxChangeCount  = 2 * targetChangeCount
)

var decompressSegment = backup.NewDecompressor(maxSegmentBytes)

func getSegmentName(number uint64) string { return fmt.Sprintf(segmentNameFormat, number) }

// timedConfiguration is a configuration that the cluster had from at most timestamp.
type timedConfiguration struct {
	timestamp     client.Timestamp
	configuration backup.Configuration
}

func (t *timedConfiguration) code(c *codec.Codec) {
	codec.Fixed(c, &t.timestamp)
	var text []byte
	if !c.IsDecoding() {
		text, _ = json.Marshal(t.configuration) // Numbers and bytes always have an encoding.
	}
	c.Bytes(&text)
	if !c.IsDecoding() {
		return
	}
	if err := json.Unmarshal(text, &t.configuration, json.RejectUnknownMembers(true)); err != nil {
		c.Fail("configuration: %v", err)
	}
}

// segmentHeader declares that its segment has all commits above after, up to and including through.
type segmentHeader struct {
	backupID       backup.ID
	number         uint64
	after, through client.Timestamp
	// configurations are the changes within the interval, in order.
	configurations []timedConfiguration
}

// Code implements codec.Value.
func (h *segmentHeader) Code(c *codec.Codec) {
	codec.Fixed(c, &h.backupID)
	codec.Fixed(c, &h.number)
	codec.Fixed(c, &h.after)
	codec.Fixed(c, &h.through)
	codec.Slice(c, &h.configurations, (*timedConfiguration).code)
}

// codeTransactionHeader precedes changeCount calls of codeChange.
func codeTransactionHeader(c *codec.Codec, transaction *client.ChangeEvent, changeCount *uint64) {
	codec.Fixed(c, &transaction.Timestamp)
	cause := uint8(transaction.DeletionCause)
	c.Byte(&cause)
	transaction.DeletionCause = client.DeletionCause(cause)
	codec.Uint(c, changeCount)
}

func codeChange(c *codec.Codec, change *client.Change) {
	c.Bytes(&change.Key)
	c.Bool(&change.IsDeleted)
	c.Bytes(&change.Value)
}

// draft is a segment that can still grow.
type draft struct {
	segmentHeader
	// frames has the first compressedBytes of the encoded transactions, and transactions the rest.
	frames          [][]byte
	compressedBytes int
	transactions    codec.Codec
	changeCount     uint64
}

// appendEvent takes the events of a feed, in order.
func (d *draft) appendEvent(event *client.ChangeEvent) {
	d.through = max(d.through, event.Timestamp)
	changeCount := uint64(len(event.Changes))
	if changeCount == 0 {
		return
	}
	d.changeCount += changeCount
	codeTransactionHeader(&d.transactions, event, &changeCount)
	for index := range event.Changes {
		codeChange(&d.transactions, &event.Changes[index])
	}
	if encoded := d.transactions.Buffer(); len(encoded) >= frameBytes {
		d.frames, d.compressedBytes = append(d.frames, backup.AppendCompressed(nil, encoded)), d.compressedBytes+len(encoded)
		d.transactions.Reset(encoded[:0])
	}
}

func (d *draft) isFull() bool {
	return d.compressedBytes+len(d.transactions.Buffer()) >= targetSegmentBytes || d.changeCount >= targetChangeCount
}

func (d *draft) encodeSegment() []byte {
	header, rest := backup.AppendCompressed(nil, codec.Append(nil, d)), backup.AppendCompressed(nil, d.transactions.Buffer())
	return sealSegment(slices.Concat([][]byte{header}, d.frames, [][]byte{rest})...)
}

// sealSegment returns the segment whose compressed body is frames.
func sealSegment(frames ...[]byte) []byte {
	content := slices.Concat(slices.Concat([][]byte{[]byte(segmentMagic), {formatVersion}}, frames, [][]byte{make([]byte, checksumBytes)})...)
	content = content[:len(content)-checksumBytes]
	return binary.LittleEndian.AppendUint32(content, backup.ComputeChecksum(content))
}

// segment is a decoded and valid segment.
type segment struct {
	segmentHeader
	transactions           []client.ChangeEvent
	changeCount, bodyBytes int
}

func decodeSegment(content []byte) (*segment, error) {
	end := len(content) - checksumBytes
	switch {
	case end <= len(segmentMagic):
		return nil, fmt.Errorf("it is truncated after %d bytes", len(content))
	case !bytes.HasPrefix(content, []byte(segmentMagic)):
		return nil, errors.New("it is not a segment of a parakv backup")
	case content[len(segmentMagic)] != formatVersion:
		return nil, fmt.Errorf("it has format_version=%d, expected %d", content[len(segmentMagic)], formatVersion)
	case backup.ComputeChecksum(content[:end]) != binary.LittleEndian.Uint32(content[end:]):
		return nil, fmt.Errorf("its %d bytes do not end with their checksum, so it is truncated or altered", len(content))
	}
	body, err := decompressSegment(nil, content[len(segmentMagic)+1:end])
	if err != nil {
		return nil, fmt.Errorf("decompress it to at most max_segment_bytes=%d: %w", maxSegmentBytes, err)
	}
	s, decoder := &segment{bodyBytes: len(body)}, codec.NewDecoder(body)
	s.Code(decoder)
	s.decodeTransactions(decoder)
	if decoder.Err() != nil {
		return nil, decoder.Err()
	}
	return s, s.validate()
}

func (s *segment) decodeTransactions(c *codec.Codec) {
	for len(c.Buffer()) > 0 {
		var transaction client.ChangeEvent
		var changeCount uint64
		codeTransactionHeader(c, &transaction, &changeCount)
		if changeCount == 0 || changeCount > uint64(min(maxChangeCount-s.changeCount, len(c.Buffer()))) {
			c.Fail("a transaction has change_count=%d, expected at least 1 and max_change_count=%d in the segment", changeCount, maxChangeCount)
			return
		}
		transaction.Changes = make([]client.Change, changeCount)
		for index := range transaction.Changes {
			codeChange(c, &transaction.Changes[index])
		}
		s.transactions, s.changeCount = append(s.transactions, transaction), s.changeCount+int(changeCount)
	}
}

// validate checks what a replay relies on.
func (s *segment) validate() error {
	if s.through <= s.after {
		return fmt.Errorf("its interval after=%d through=%d is empty", s.after, s.through)
	}
	previous := s.after
	for _, transaction := range s.transactions {
		if transaction.Timestamp <= previous || transaction.Timestamp > s.through {
			return fmt.Errorf("commit_timestamp=%d is out of order, expected above %d and at most %d", transaction.Timestamp, previous, s.through)
		}
		previous = transaction.Timestamp
	}
	return nil
}
