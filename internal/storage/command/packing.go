package command

import (
	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// Packing replaces fields of encoded commands by their differences from earlier fields of the same entry, and unpacking
// restores the same bytes (journal/storage/packed-entries.md). A group keeps only unpacked commands, so no state
// depends on this format, and an entry depends on nothing but itself.
//
// The methods convert... visit the fields of a command in the order of its Code method, and work in both directions.

// A packed command starts with a header byte, which replaces its version and its Kind.
const (
	// packedPadding ends the commands.
	packedPadding = 0
	// packedVerbatim is followed by the length of an encoded command, and that command.
	packedVerbatim = 4
	packedCleanup  = 8

	// The other bits of these headers are the flags below.
	packedLock     = 1
	packedResolve  = 2
	packedDecide   = 3
	packedKindMask = 3
)

// Each flag of a header is set if its field differs from the prediction, and is therefore present.
const (
	hasGeneration = 1 << (2 + iota)
	hasLockFlags
	hasIncarnation
	hasWriteCount
	hasBaseCount
)

// A Resolve and a Decide have these flags beside hasGeneration.
const (
	hasCommitTimestamp = 1 << (3 + iota)
	hasRecord
	hasIsRecovery
)

// predictions has the last value of each field in the entry.
type predictions struct {
	// Locks are of later transactions than the other commands, so each class has its own deadline.
	lockDeadline, outcomeDeadline hlc.Timestamp
	lockTimestamp                 hlc.Timestamp
	// These are the distances from a deadline down to the priority and to the commit timestamp.
	priorityDistance, commitDistance   hlc.Timestamp
	lockFlags, incarnation, generation uint64
	keys                               keyReferences
}

// packer converts the commands of one entry at a time. The zero value is ready.
type packer struct {
	transcoder
	previous predictions
}

func (p *packer) startEntry(input []byte, maxOutputBytes int, isUnpacking bool, threshold hlc.Timestamp) {
	p.resetBuffers(input, maxOutputBytes, isUnpacking)
	p.previous = predictions{lockDeadline: threshold, outcomeDeadline: threshold, lockTimestamp: threshold}
}

// packCommands returns the packed form of commands, which is valid until the next call, or nil
// if that exceeds maxPackedBytes. version and threshold are those of their entry.
func (p *packer) packCommands(commands []byte, maxPackedBytes int, version clusterversion.Version, threshold hlc.Timestamp) []byte {
	p.startEntry(commands, maxPackedBytes, false, threshold)
	for p.checkBounds() && p.inputOffset < p.inputEnd {
		encoded := commands[p.inputOffset:]
		header := selectPackedHeader(encoded, version)
		p.header, p.headerOffset = header, p.outputOffset
		p.writeByte(header)
		if header != packedVerbatim {
			p.inputOffset += versionAndKindBytes
			p.convertCommand()
			continue
		}
		_, byteCount, err := new(Decoder).DecodeCommand(encoded)
		if err != nil {
			return nil // Apply reports it.
		}
		p.writeVarint(uint64(byteCount))
		p.copyBytes(uint64(byteCount))
	}
	return p.getOutput()
}

// versionAndKindBytes precede the fields of a command above clusterversion.Initial.
const versionAndKindBytes = 2

// packedKinds has the Kind of each header without its flags, or zero.
var packedKinds = [256]Kind{packedLock: KindLock, packedResolve: KindResolve, packedDecide: KindDecide, packedCleanup: KindCleanup}

func selectPackedHeader(encoded []byte, entryVersion clusterversion.Version) uint8 {
	version, remainder := SplitVersion(encoded)
	switch kind := Kind(remainder[0]); {
	case version != entryVersion: // The command was added before a finalization.
	case kind == KindLock && !version.HasGate(clusterversion.Rehearsal):
		return packedLock
	case kind == KindResolve:
		return packedResolve
	case kind == KindDecide:
		return packedDecide
	case kind == KindCleanup:
		return packedCleanup
	}
	return packedVerbatim
}

// unpackCommands is the inverse of packCommands. It returns nil if packed is malformed, or if the commands exceed maxCommandBytes.
func (p *packer) unpackCommands(packed []byte, maxCommandBytes int, version clusterversion.Version, threshold hlc.Timestamp) []byte {
	p.startEntry(packed, maxCommandBytes, true, threshold)
	for p.checkBounds() && p.inputOffset < p.inputEnd {
		p.header = p.readByte()
		switch kind := packedKinds[p.getPackedKind()]; {
		case kind != 0:
			p.writeByte(versionFlag | uint8(version))
			p.writeByte(uint8(kind))
			p.convertCommand()
		case p.header == packedVerbatim:
			p.copyBytes(p.readVarint())
		case p.header == packedPadding:
			return p.getOutput()
		default:
			return nil
		}
	}
	return p.getOutput()
}

func (p *packer) getPackedKind() uint8 {
	if kind := p.header & packedKindMask; kind != 0 {
		return kind
	}
	return p.header
}

func (p *packer) convertCommand() {
	switch p.getPackedKind() {
	case packedLock:
		p.convertLock()
	case packedResolve:
		p.convertDecision(p.convertID(&p.previous.outcomeDeadline))
		p.previous.generation = p.convertPredicted(hasGeneration, p.previous.generation)
		p.convertPredicted(hasIsRecovery, 0)
	case packedDecide:
		deadline := p.convertID(&p.previous.outcomeDeadline)
		p.convertKey()
		p.convertDecision(deadline)
		if p.convertPredicted(hasRecord, 0) != 0 {
			p.convertRecord()
		}
		p.convertPredicted(hasIsRecovery, 0)
	case packedCleanup:
		p.convertID(&p.previous.outcomeDeadline)
	}
}

func (p *packer) convertID(previousDeadline *hlc.Timestamp) (deadline hlc.Timestamp) {
	*previousDeadline = p.convertFixedTimestamp(*previousDeadline)
	p.copyWord()
	return *previousDeadline
}

func (p *packer) convertDecision(deadline hlc.Timestamp) {
	if p.convertZeroWord(hasCommitTimestamp) {
		return
	}
	p.previous.commitDistance = deadline - p.convertFixedTimestamp(deadline-p.previous.commitDistance)
}

func (p *packer) convertLock() {
	previous := &p.previous
	previous.lockFlags = p.convertPredicted(hasLockFlags, previous.lockFlags) // Their byte is below 0x80, and thus a varint.
	deadline := p.convertID(&previous.lockDeadline)
	previous.incarnation = p.convertPredicted(hasIncarnation, previous.incarnation)
	previous.priorityDistance = deadline - p.convertTimestampBelow(deadline, deadline-previous.priorityDistance)
	p.convertKey()
	p.copyVarint() // Sequence
	for count := p.convertPredicted(hasWriteCount, 1); count > 0 && !p.hasFailed; count-- {
		p.convertWrite()
	}
	if previous.lockFlags&flagReads != 0 {
		for count := p.copyVarint(); count > 0 && !p.hasFailed; count-- {
			p.convertKey()
			p.convertKey()
		}
		p.convertFixedTimestamp(deadline - previous.priorityDistance)
	}
	if previous.lockFlags&flagStaging != 0 {
		p.convertRecord()
	}
	if previous.lockFlags&flagGeneration != 0 {
		previous.generation = p.convertPredicted(hasGeneration, previous.generation)
	}
	if previous.lockFlags&flagDeletionCause != 0 {
		p.copyVarint()
	}
	previous.lockTimestamp = p.convertTimestampBelow(deadline, previous.lockTimestamp)
	for count := p.convertPredicted(hasBaseCount, 0); count > 0 && p.checkBounds(); count-- {
		p.copyVarint() // WriteIndex
		p.copyWideInteger()
	}
}

func (p *packer) convertWrite() {
	tag := p.readByte()
	p.writeByte(tag)
	p.convertKey()
	effect, requires, hasOriginalTimestamp := kv.SplitWriteTag(tag)
	switch effect {
	case kv.EffectPut:
		p.copyBytes(p.copyVarint())
	case kv.EffectAdd:
		p.copyWideInteger()
	case kv.EffectNone, kv.EffectDelete:
	}
	if hasOriginalTimestamp {
		p.copyWord()
	}
	if requires&kv.RequireValue != 0 {
		p.copyBytes(p.copyVarint())
	}
	if requires&kv.RequireInteger != 0 {
		p.copyWideInteger()
		p.copyWideInteger()
	}
	if requires&kv.RequireVersion != 0 {
		p.copyWord()
	}
}

func (p *packer) convertRecord() {
	for count := p.copyVarint(); count > 0 && !p.hasFailed; count-- {
		p.convertKey()
		p.copyVarint() // Sequence
	}
	for count := p.copyVarint(); count > 0 && !p.hasFailed; count-- {
		p.convertKey()
	}
	p.copyVarint()             // DirectoryVersion
	p.convertFixedTimestamp(0) // MinTimestamp is zero unless a Prepare was acknowledged before the commit.
}

func (p *packer) copyWideInteger() {
	byteCount := codec.CountWideBytes(p.input[p.inputOffset:])
	*(*[2 * blockBytes]byte)(p.output[p.outputOffset:]) = *(*[2 * blockBytes]byte)(p.input[p.inputOffset:])
	p.inputOffset += byteCount
	p.outputOffset += byteCount
}
