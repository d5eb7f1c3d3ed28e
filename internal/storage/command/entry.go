package command

import (
	"fmt"

	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/invariants"
)

// Version 1 differs only in its Lock, which has a kind of its own (lock_v1.go), and version 2 only in HasSumBudget.
// From initialEntryFormat on, the format version stands for a cluster version.
const (
	minEntryFormatVersion = 1
	maxEntryFormatVersion = initialEntryFormat + uint8(clusterversion.Rehearsal) - uint8(clusterversion.Initial)
)

// These flags are added to the version of an entry. With both, the packed commands are compressed.
const (
	compressedFlag = 0x80
	packedFlag     = 0x40
	entryFlags     = compressedFlag | packedFlag
)

// An entry is its format version, a threshold and then commands. The threshold
// is the leader's clock after it evaluated the commands: a transaction whose
// deadline is below it cannot write in any later entry.
type entryHeader struct {
	// version is set by decoding.
	version                uint8
	isCompressed, isPacked bool
	threshold              hlc.Timestamp
}

const entryHeaderBytes = 1 + 8

func (h *entryHeader) code(c *codec.Codec) {
	version := initialEntryFormat + uint8(c.GetClusterVersion()-clusterversion.Initial)
	if h.isCompressed {
		version |= compressedFlag
	}
	if h.isPacked {
		version |= packedFlag
	}
	c.Byte(&version)
	h.isCompressed, h.isPacked, h.version = version&compressedFlag != 0, version&packedFlag != 0, version&^entryFlags
	if h.version < minEntryFormatVersion || h.version > maxEntryFormatVersion {
		c.Fail("log entry has version=%d, expected %d to %d", h.version, minEntryFormatVersion, maxEntryFormatVersion)
	}
	codec.Fixed(c, &h.threshold)
}

// HasSumBudget reports whether a valid entry may leave final sums of adds to later entries.
// The releases that wrote versions 1 and 2 stored them all, and every replica must store the same rows.
func HasSumBudget(entry []byte) bool {
	const firstVersion = 3
	header, decoder := entryHeader{}, codec.MakeDecoder(entry)
	header.code(&decoder)
	return header.version >= firstVersion
}

// EntryBuilder encodes the data of one Raft entry. The zero value is empty.
type EntryBuilder struct {
	// Version points to the cluster version to write, which may rise between two commands. Nil is clusterversion.Initial.
	Version      *clusterversion.Version
	encoder      codec.Codec
	commandCount int
	// skippedBytes is the size of the further entries that are not compressed, because the last attempt saved too little.
	skippedBytes int
}

// AddCommand encodes command at once, so the caller may reuse it.
func (b *EntryBuilder) AddCommand(command Command) {
	b.updateVersion()
	if b.commandCount == 0 {
		b.writeHeader(entryHeader{})
	}
	b.commandCount++
	encodeCommand(command, &b.encoder)
}

func (b *EntryBuilder) updateVersion() {
	if b.Version != nil {
		b.encoder.SetClusterVersion(*b.Version)
	}
}

func (b *EntryBuilder) writeHeader(header entryHeader) {
	b.encoder.Reset(b.encoder.Buffer()[:0])
	header.code(&b.encoder)
}

// IsEmpty reports whether no command was added since the last Finish.
func (b *EntryBuilder) IsEmpty() bool { return b.commandCount == 0 }

// CountBytes returns the size of the entry after an AddCommand, without compression.
func (b *EntryBuilder) CountBytes() int { return len(b.encoder.Buffer()) }

// Finish returns the entry, which is valid until the next call, and starts another.
func (b *EntryBuilder) Finish(threshold hlc.Timestamp) []byte {
	b.updateVersion()
	if b.commandCount == 0 {
		b.writeHeader(entryHeader{threshold: threshold})
		return b.encoder.Buffer()
	}
	data, header := b.encoder.Buffer(), entryHeader{threshold: threshold}
	// A restart calls FindFreeze for every entry, which thus needs no decompression.
	commands := data[entryHeaderBytes:]
	if _, first := SplitVersion(commands); Kind(first[0]) != KindFreeze {
		data = data[:entryHeaderBytes+b.compressCommands(&header, commands)]
	}
	b.writeHeader(header)
	b.commandCount = 0
	return data
}

// Encode returns a command as DecodeCommand reads it.
func Encode(command Command, version clusterversion.Version) []byte {
	var c codec.Codec
	c.SetClusterVersion(version)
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

// EntryDecoder reuses its buffers for compressed and packed entries. The zero value is ready.
type EntryDecoder struct {
	decompressed []byte
	packer       packer
}

// DecodeEntry returns the threshold of an entry and its encoded commands, which are valid
// while entry is, and until the next call.
func (d *EntryDecoder) DecodeEntry(entry []byte) (threshold hlc.Timestamp, commands []byte, err error) {
	var header entryHeader
	c := codec.MakeDecoder(entry)
	if header.code(&c); c.Err() != nil {
		return 0, nil, c.Err()
	}
	commands = c.Buffer()
	maxCommandBytes := min(maxCompressionRatio*len(commands), maxCompressedCommandBytes)
	if header.isCompressed {
		invariants.PoisonBytes(d.decompressed)
		if d.decompressed, err = decompressCommands(d.decompressed, commands, maxCommandBytes); err != nil {
			return 0, nil, err
		}
		commands = d.decompressed
	}
	if header.isPacked {
		invariants.PoisonBytes(d.packer.output)
		if commands = d.packer.unpackCommands(commands, maxCommandBytes, GetEntryVersion(entry), header.threshold); commands == nil {
			return 0, nil, fmt.Errorf("%w: packed commands are invalid or exceed max_command_bytes=%d", codec.ErrMalformed, maxCommandBytes)
		}
	}
	return header.threshold, commands, nil
}

// DecodeCommand returns the first command in data and its size.
func (d *Decoder) DecodeCommand(data []byte) (command Command, byteCount int, err error) {
	version, remainder := SplitVersion(data)
	d.decoder = codec.MakeDecoder(remainder)
	d.decoder.SelectClusterVersion(version)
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
	case KindRaiseAdds:
		command = &RaiseAdds{}
	case KindSetChangeRecording:
		command = &SetChangeRecording{}
	case KindFreeze:
		command = &Freeze{}
	case KindAdopt:
		command = &Adopt{}
	case KindUnfreeze:
		command = &Unfreeze{}
	default:
		d.decoder.Fail("kind=%d is not a command", kind)
		return nil, 0, d.decoder.Err()
	}
	command.Code(&d.decoder)
	return command, len(data) - len(d.decoder.Buffer()), d.decoder.Err()
}
