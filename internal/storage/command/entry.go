package command

import (
	"fmt"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
)

// Version 1 differs only in its Lock, which has a kind of its own (lock_v1.go).
// A new version also needs a new format version of the store, which makes earlier builds reject the data.
const minEntryFormatVersion, entryFormatVersion = 1, 2

// An entry is its format version, a threshold and then commands. The threshold
// is the leader's clock after it evaluated the commands: a transaction whose
// deadline is below it cannot write in any later entry.
func codeEntryHeader(c *codec.Codec, threshold *hlc.Timestamp) {
	version := uint8(entryFormatVersion)
	if c.Byte(&version); version < minEntryFormatVersion || version > entryFormatVersion {
		c.Fail("log entry has version=%d, expected %d to %d", version, minEntryFormatVersion, entryFormatVersion)
	}
	codec.Fixed(c, threshold)
}

// EntryBuilder encodes the data of one Raft entry. The zero value is empty.
type EntryBuilder struct {
	encoder      codec.Codec
	threshold    hlc.Timestamp
	commandCount int
}

// AddCommand encodes command at once, so the caller may reuse it.
func (b *EntryBuilder) AddCommand(command Command) {
	if b.commandCount == 0 {
		b.writeHeader()
	}
	b.commandCount++
	encodeCommand(command, &b.encoder)
}

func (b *EntryBuilder) writeHeader() {
	b.encoder.Reset(b.encoder.Buffer()[:0])
	codeEntryHeader(&b.encoder, &b.threshold)
}

// IsEmpty reports whether no command was added since the last Finish.
func (b *EntryBuilder) IsEmpty() bool { return b.commandCount == 0 }

// CountBytes returns the size of the entry after an AddCommand.
func (b *EntryBuilder) CountBytes() int { return len(b.encoder.Buffer()) }

// Finish returns the entry, which is valid until the next call, and starts another.
func (b *EntryBuilder) Finish(threshold hlc.Timestamp) []byte {
	data := b.encoder.Buffer()
	b.threshold = threshold
	b.writeHeader()
	if b.commandCount == 0 {
		return b.encoder.Buffer()
	}
	b.commandCount = 0
	return data
}

// Encode returns a command as DecodeCommand reads it.
func Encode(command Command) []byte {
	var c codec.Codec
	encodeCommand(command, &c)
	return c.Buffer()
}

// Decoder decodes commands without allocating. A command that it returns
// is valid until its next call; the byte slices in it alias the input.
type Decoder struct {
	decoder codec.Codec
	lock    Lock
	record  Record
	decide  Decide
	resolve Resolve
	cleanup Cleanup
	fence   Fence
	update  UpdateDirectory
}

// DecodeHeader returns the threshold of an entry and its encoded commands.
func DecodeHeader(entry []byte) (threshold hlc.Timestamp, commands []byte, err error) {
	c := codec.MakeDecoder(entry)
	codeEntryHeader(&c, &threshold)
	return threshold, c.Buffer(), c.Err()
}

// DecodeCommand returns the first command in data and its size.
func (d *Decoder) DecodeCommand(data []byte) (command Command, byteCount int, err error) {
	d.decoder = codec.MakeDecoder(data)
	var kind Kind
	switch codec.Uint(&d.decoder, &kind); kind {
	case KindLock:
		d.lock.Prepare.Staging, command = &d.record, &d.lock
	case kindLockV1:
		d.lock = decodeLockV1(&d.decoder)
		return &d.lock, len(data) - len(d.decoder.Buffer()), d.decoder.Err()
	case KindDecide:
		command = &d.decide
	case KindResolve:
		command = &d.resolve
	case KindCleanup:
		command = &d.cleanup
	case KindFence:
		command = &d.fence
	case KindUpdateDirectory:
		command = &d.update
	case KindFreeze:
		command = &Freeze{}
	case KindAdopt:
		command = &Adopt{}
	case KindUnfreeze:
		command = &Unfreeze{}
	default:
		return nil, 0, fmt.Errorf("%w: kind=%d is not a command", codec.ErrMalformed, kind)
	}
	command.Code(&d.decoder)
	return command, len(data) - len(d.decoder.Buffer()), d.decoder.Err()
}
