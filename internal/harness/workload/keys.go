package workload

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"sync"

	"github.com/lemonfield-pay/parakv/client"
)

// A binary key is a 4-byte hash, the run ID and the keyID. A text key is the name of its
// table and the same parts in hex, with 4 bytes of the run ID and 5 of the keyID. An entry has
// its account before the keyID, and the hash of that account, so that the entries of one
// account are adjacent and in transfer order. A sequential audit key has a constant instead of the hash.
const (
	// keyBytes is the size of a binary key that is not an entry.
	keyBytes    = 20
	maxKeyBytes = 48
	textIDBytes = keyIDBits / 8
	// tableBits is how many bits of a text key's sort prefix number its table.
	tableBits = 3
)

// table numbers the prefixes of KeyLayoutText in key order.
type table uint32

const (
	tableAudit table = iota
	tableBalance
	tableEntry
	tableFee
	tableRequest
	tableCount
)

var tablePrefixes = [tableCount]string{"audit/", "balance/", "entry/", "fee/", "request/"}

func (row rowIndex) getTable() table {
	switch row {
	case rowBalance:
		return tableBalance
	case rowIdempotency:
		return tableRequest
	case rowFee:
		return tableFee
	case rowSourceEntry, rowTargetEntry:
		return tableEntry
	default:
		return tableAudit
	}
}

// getEntryOwner returns the account of an entry.
func (l *ledger) getEntryOwner(id keyID) account {
	t := l.deriveTransfer(id.getTransfer())
	if id.getRow() == rowSourceEntry {
		return t.source
	}
	return t.target
}

func (l *ledger) hashEntryOwner(owner account) uint32 {
	return uint32(mixBits(l.runID^uint64(makeBalanceID(owner))) >> 32)
}

func (l *ledger) hashKey(id keyID) uint32 {
	switch keyTable := id.getRow().getTable(); {
	case keyTable == tableEntry:
		return l.hashEntryOwner(l.getEntryOwner(id))
	case keyTable == tableAudit && (l.keyLayout == KeyLayoutSequential || l.keyLayout == KeyLayoutUnsharded):
		return uint32(l.runID)
	default:
		return uint32(mixBits(l.runID ^ uint64(id)))
	}
}

// getSortPrefix returns a number that never decreases from one key to the next in key order.
// Its first byte is the index of the key's span.
func (l *ledger) getSortPrefix(id keyID) uint32 {
	if l.keyLayout == KeyLayoutText {
		return uint32(id.getRow().getTable())<<(32-tableBits) | l.hashKey(id)>>tableBits
	}
	return l.hashKey(id)
}

// getKeySpan returns one of keySpanCount spans, or the zero Span if the layout has no key in it.
func (l *ledger) getKeySpan(index int) client.Span {
	if l.keyLayout != KeyLayoutText {
		return client.MakePrefixSpan([]byte{byte(index)})
	}
	keyTable, firstByte := table(index>>(8-tableBits)), byte(index<<tableBits)
	if keyTable >= tableCount {
		return client.Span{}
	}
	makeKey := func(hashByte byte) []byte {
		return hex.AppendEncode([]byte(l.tablePrefixes[keyTable]), []byte{hashByte})
	}
	return client.Span{Start: makeKey(firstByte), End: client.MakePrefixSpan(makeKey(firstByte | (1<<tableBits - 1))).End}
}

// appendNumber appends the last byteCount bytes of value, in hex for a text key.
func (l *ledger) appendNumber(buffer []byte, value uint64, byteCount int) []byte {
	var encoded [8]byte
	binary.BigEndian.PutUint64(encoded[:], value)
	if l.keyLayout == KeyLayoutText {
		return hex.AppendEncode(buffer, encoded[8-byteCount:])
	}
	return append(buffer, encoded[8-byteCount:]...)
}

// appendKeyStart appends the table, the hash and the run ID.
func (l *ledger) appendKeyStart(buffer []byte, keyTable table, hash uint32) []byte {
	if l.keyLayout == KeyLayoutText {
		return l.appendNumber(append(buffer, l.tablePrefixes[keyTable]...), uint64(hash)<<32|l.runID>>32, 8)
	}
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(buffer, hash), l.runID)
}

// appendEntryPrefix appends what all entries of owner start with.
func (l *ledger) appendEntryPrefix(buffer []byte, owner account) []byte {
	return l.appendNumber(l.appendKeyStart(buffer, tableEntry, l.hashEntryOwner(owner)), uint64(owner), 4)
}

func (l *ledger) appendKey(buffer []byte, id keyID) []byte {
	switch keyTable := id.getRow().getTable(); {
	case keyTable == tableEntry:
		buffer = l.appendEntryPrefix(buffer, l.getEntryOwner(id))
	case keyTable == tableAudit && l.keyLayout == KeyLayoutSequential:
		var suffix [16]byte
		return l.auditPrefix.AppendKey(buffer, binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(suffix[:0], l.runID), uint64(id)))
	default:
		buffer = l.appendKeyStart(buffer, keyTable, l.hashKey(id))
	}
	if l.keyLayout == KeyLayoutText {
		return l.appendNumber(buffer, uint64(id), textIDBytes)
	}
	return binary.BigEndian.AppendUint64(buffer, uint64(id))
}

// parseKey returns the ID in key, if key has the form of this run's keys.
func (l *ledger) parseKey(key []byte) (id keyID, isOwn bool) {
	if len(key) < keyBytes {
		return 0, false
	}
	var encoded [8]byte
	if l.keyLayout != KeyLayoutText {
		copy(encoded[:], key[len(key)-8:])
	} else if _, err := hex.Decode(encoded[8-textIDBytes:], key[len(key)-2*textIDBytes:]); err != nil {
		return 0, false
	}
	id = keyID(binary.BigEndian.Uint64(encoded[:]))
	buffer := keyBuffers.Get().(*[maxKeyBytes]byte)
	defer keyBuffers.Put(buffer)
	return id, bytes.Equal(key, l.appendKey(buffer[:0], id))
}

// keyBuffers saves parseKey an allocation, because the buffer of appendKey escapes.
var keyBuffers = sync.Pool{New: func() any { return new([maxKeyBytes]byte) }}

func (l *ledger) makeKey(id keyID) []byte { return l.appendKey(make([]byte, 0, maxKeyBytes), id) }

// makeKeys returns the keys of ids, in one allocation for their bytes.
func (l *ledger) makeKeys(ids []keyID) [][]byte {
	buffer := make([]byte, 0, len(ids)*maxKeyBytes)
	keys := make([][]byte, len(ids))
	for index, id := range ids {
		start := len(buffer)
		buffer = l.appendKey(buffer, id)
		keys[index] = buffer[start:len(buffer):len(buffer)]
	}
	return keys
}
