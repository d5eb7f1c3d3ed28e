package command

import (
	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// Packing codes each field of a command as its difference from an earlier one in the same entry
// (journal/storage/packed-entries.md). Unpacking restores the commands as Encode returns them. A group keeps
// those beyond their entry, so no state depends on this format, and an entry depends on nothing but itself.

// A packed command starts with a varint. If that is even, it is one of these kinds and the flags below.
const (
	// packedPadding ends the commands.
	packedPadding = iota << 1
	// packedVerbatim is followed by an encoded command and its length.
	packedVerbatim
	packedResolve
	packedDecide
	packedCleanup
	packedKindMask = 7 << 1
)

// The flags of a Resolve or a Decide.
const (
	packedIsCommit = 1 << (4 + iota)
	packedIsRecovery
	// packedHasSuffix is set for a Resolve with another Generation than the previous one, and for a Decide with a Record.
	packedHasSuffix
)

// packer converts the commands of one entry at a time, in either direction.
type packer struct {
	// packed is the encoder or the decoder of the packed commands.
	packed codec.Codec
	// decoder holds the command that is being converted.
	decoder Decoder
	keys    keyPacker
	previousFields
}

// previousFields has the last value of each field in the entry, which predicts the next one.
type previousFields struct {
	// Locks are of later transactions than the other commands, so each class has its deadline.
	lockDeadline, outcomeDeadline hlc.Timestamp
	lockTimestamp                 hlc.Timestamp
	// These are the distances from a deadline down to the priority and to the commit timestamp.
	priorityDistance, commitDistance hlc.Timestamp
	incarnation                      uint32
	generation                       kv.HandoverID
}

func (p *packer) startEntry(packed codec.Codec, threshold hlc.Timestamp, maxCommandBytes int) {
	p.packed = packed
	p.keys = keyPacker{decoded: p.keys.decoded[:0], maxDecodedBytes: maxCommandBytes}
	p.previousFields = previousFields{lockDeadline: threshold, outcomeDeadline: threshold, lockTimestamp: threshold}
}

// packCommands appends the packed form of commands to buffer. version and threshold are those of their entry.
func (p *packer) packCommands(buffer, commands []byte, version clusterversion.Version, threshold hlc.Timestamp) ([]byte, error) {
	p.startEntry(codec.Codec{}, threshold, 0)
	p.packed.Reset(buffer)
	for len(commands) > 0 {
		decoded, byteCount, err := p.decoder.DecodeCommand(commands)
		if err != nil {
			return nil, err
		}
		if commandVersion, _ := SplitVersion(commands); commandVersion != version {
			decoded = nil // It was added before a finalization.
		}
		p.packCommand(decoded, commands[:byteCount])
		commands = commands[byteCount:]
	}
	return p.packed.Buffer(), nil
}

func (p *packer) packCommand(decoded Command, encoded []byte) {
	switch decoded := decoded.(type) {
	case *Lock:
		p.codeLock(decoded, p.writeHeader(p.makeLockHeader(decoded)))
	case *Resolve:
		p.codeResolve(decoded, p.writeHeader(packedResolve|makeOutcomeFlags(decoded.Decision, decoded.IsRecovery, decoded.Generation != p.generation)))
	case *Decide:
		p.codeDecide(decoded, p.writeHeader(packedDecide|makeOutcomeFlags(decoded.Decision, decoded.IsRecovery, decoded.Record != nil)))
	case *Cleanup:
		p.writeHeader(packedCleanup)
		p.codeID(&decoded.ID, &p.outcomeDeadline)
	default:
		p.writeHeader(packedVerbatim)
		p.packed.Bytes(&encoded)
	}
}

func (p *packer) writeHeader(header uint32) uint32 {
	codec.Uint(&p.packed, &header)
	return header
}

// unpackCommands is the inverse of packCommands. It fails if the commands exceed maxCommandBytes.
func (p *packer) unpackCommands(output *codec.Codec, packed []byte, threshold hlc.Timestamp, maxCommandBytes int) error {
	p.startEntry(codec.MakeDecoder(packed), threshold, maxCommandBytes)
	for c := &p.packed; len(c.Buffer()) > 0; {
		var header uint32
		if codec.Uint(c, &header); header == packedPadding {
			break
		}
		if header == packedVerbatim {
			var encoded []byte
			c.Bytes(&encoded)
			copy(output.Block(len(encoded)), encoded)
		} else if decoded := p.unpackCommand(header); c.Err() == nil {
			encodeCommand(decoded, output)
		}
		if commandBytes := len(output.Buffer()); commandBytes > maxCommandBytes {
			c.Fail("command_bytes=%d exceeds max_command_bytes=%d", commandBytes, maxCommandBytes)
		}
	}
	return p.packed.Err()
}

func (p *packer) unpackCommand(header uint32) Command {
	switch d := &p.decoder; {
	case header&packedIsLock != 0:
		d.lock.Prepare.Staging = &d.record
		p.codeLock(&d.lock, header)
		return &d.lock
	case header&packedKindMask == packedResolve:
		p.codeResolve(&d.resolve, header)
		return &d.resolve
	case header&packedKindMask == packedDecide:
		if d.decide.Record = nil; header&packedHasSuffix != 0 {
			d.decide.Record = &d.record
		}
		p.codeDecide(&d.decide, header)
		return &d.decide
	case header&packedKindMask == packedCleanup:
		p.codeID(&d.cleanup.ID, &p.outcomeDeadline)
		return &d.cleanup
	default:
		p.packed.Fail("header=%#x is not a packed command", header)
		return nil
	}
}

// selectFlag returns flag if isSet, and otherwise zero.
func selectFlag(isSet bool, flag uint32) uint32 {
	if isSet {
		return flag
	}
	return 0
}

func makeOutcomeFlags(decision Decision, isRecovery, hasSuffix bool) uint32 {
	return selectFlag(decision.IsCommit(), packedIsCommit) | selectFlag(isRecovery, packedIsRecovery) | selectFlag(hasSuffix, packedHasSuffix)
}

// The methods that code fields work in both directions. Their commands belong to
// p.decoder, so they may assign a field its own value while they encode.

func (p *packer) codeResolve(m *Resolve, header uint32) {
	p.codeOutcome(&m.ID, &m.Decision, header)
	if header&packedHasSuffix != 0 {
		p.codeGeneration(&m.Generation)
	}
	m.Generation, m.IsRecovery = p.generation, header&packedIsRecovery != 0
}

func (p *packer) codeDecide(m *Decide, header uint32) {
	p.codeOutcome(&m.ID, &m.Decision, header)
	p.keys.codeKey(&p.packed, &m.RecordKey)
	if header&packedHasSuffix != 0 {
		p.codeRecord(m.Record)
	}
	m.IsRecovery = header&packedIsRecovery != 0
}

func (p *packer) codeOutcome(id *kv.TransactionID, decision *Decision, header uint32) {
	p.codeID(id, &p.outcomeDeadline)
	if header&packedIsCommit == 0 {
		*decision = MakeAbort()
		return
	}
	p.codeBelowDeadline(&decision.CommitTimestamp, id.Deadline, &p.commitDistance)
	if decision.Outcome = OutcomeCommitted; decision.CommitTimestamp == 0 {
		p.packed.Fail("transaction %v has commit_timestamp=0", *id)
	}
}

func (p *packer) codeGeneration(generation *kv.HandoverID) {
	codec.Uint(&p.packed, generation)
	p.generation = *generation
}

func (p *packer) codeID(id *kv.TransactionID, previousDeadline *hlc.Timestamp) {
	p.codeTimestamp(&id.Deadline, *previousDeadline)
	*previousDeadline = id.Deadline
	codec.Fixed(&p.packed, &id.Nonce)
}

// codeBelowDeadline predicts that the transaction has the timeout of the previous one.
func (p *packer) codeBelowDeadline(timestamp *hlc.Timestamp, deadline hlc.Timestamp, previousDistance *hlc.Timestamp) {
	p.codeTimestamp(timestamp, deadline-*previousDistance)
	*previousDistance = deadline - *timestamp
}

// codeTimestamp codes twice the microseconds from prediction, plus 1 if the difference of the node IDs follows.
func (p *packer) codeTimestamp(timestamp *hlc.Timestamp, prediction hlc.Timestamp) {
	nodeDifference := int64(timestamp.NodeID()) - int64(prediction.NodeID())
	first := int64(timestamp.Microseconds()-prediction.Microseconds())<<1 | int64(selectFlag(nodeDifference != 0, 1))
	if codec.Int(&p.packed, &first); first&1 != 0 {
		codec.Int(&p.packed, &nodeDifference)
	} else {
		nodeDifference = 0
	}
	*timestamp = hlc.MakeTimestamp(prediction.Microseconds()+uint64(first>>1), (prediction.NodeID()+uint32(nodeDifference))&hlc.MaxNodeID)
}
