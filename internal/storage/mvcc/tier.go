package mvcc

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

// tier is one of the two stacks of sorted runs in which versions are stored. Pebble
// can replace only all tables of a key range, so each tier has its own keyspace. All
// code outside the tables uses logical keys, which are those of the lower tier.
//
// Both tiers may have any version of a key. For equal keys, the upper tier has the later write.
type tier int

const (
	// upperTier receives the versions of flushes.
	upperTier tier = iota
	// lowerTier receives those of the upper tier, and holds all other keyspaces.
	lowerTier
	tierCount
)

const upperTierOffset = byte(rowcodec.KeyspaceUpperVersion - rowcodec.KeyspaceVersion)

func (t tier) getOther() tier { return lowerTier - t }

// appendStoredKey takes a logical key, which for the upper tier is within AllVersions or its end.
func (t tier) appendStoredKey(buffer, key []byte) []byte {
	start := len(buffer)
	if buffer = append(buffer, key...); t == upperTier {
		buffer[start] += upperTierOffset
	}
	return buffer
}

func (t tier) makeStoredBounds(keys rowcodec.Bounds) rowcodec.Bounds {
	return rowcodec.Bounds{Lower: t.appendStoredKey(nil, keys.Lower), Upper: t.appendStoredKey(nil, keys.Upper)}
}

func getTier(storedKey []byte) tier {
	if rowcodec.Keyspace(storedKey[0]) >= rowcodec.KeyspaceUpperVersion {
		return upperTier
	}
	return lowerTier
}

func appendLogicalKey(buffer, storedKey []byte) []byte {
	start := len(buffer)
	if buffer = append(buffer, storedKey...); getTier(storedKey) == upperTier {
		buffer[start] -= upperTierOffset
	}
	return buffer
}

// tierIterator is an iterator over one tier that takes and returns logical keys.
type tierIterator struct {
	*pebble.Iterator
	tier tier
	// hasSuffixedBound is set if the upper bound is within a prefix.
	hasSuffixedBound      bool
	seekBuffer, keyBuffer []byte
}

func (i *tierIterator) convertSeekKey(key []byte) []byte {
	i.seekBuffer = i.tier.appendStoredKey(i.seekBuffer[:0], key)
	return i.seekBuffer
}

func (i *tierIterator) SeekGE(key []byte) bool { return i.Iterator.SeekGE(i.convertSeekKey(key)) }

func (i *tierIterator) SeekLT(key []byte) bool { return i.Iterator.SeekLT(i.convertSeekKey(key)) }

func (i *tierIterator) SeekPrefixGE(key []byte) bool {
	return i.Iterator.SeekPrefixGE(i.convertSeekKey(key))
}

// NextPrefix seeks if the upper bound has a suffix, because Pebble's NextPrefix fails then.
func (i *tierIterator) NextPrefix() bool {
	if i.hasSuffixedBound {
		return i.Iterator.SeekGE(rowcodec.MakePrefixSuccessor(rowcodec.GetPrefix(i.Iterator.Key())))
	}
	return i.Iterator.NextPrefix()
}

// Key returns bytes that are valid until the iterator moves.
func (i *tierIterator) Key() []byte {
	if i.tier == lowerTier {
		return i.Iterator.Key()
	}
	i.keyBuffer = appendLogicalKey(i.keyBuffer[:0], i.Iterator.Key())
	return i.keyBuffer
}
