package mvcc

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

// tier is one of the stacks of sorted runs in which versions are stored. Pebble
// can replace only all tables of a key range, so each tier has its own keyspace. All
// code outside the tables uses logical keys, which are those of the lower tier.
//
// Any tier may have any version of a key. For equal keys, the tier with the lower number has the
// later write. So a merge never moves rows past a tier that has tables within its keys.
type tier int

const middleTierCount = 3

const (
	// upperTier receives the versions of flushes.
	upperTier tier = 0
	// The middle tiers start at firstMiddleTier. Only a large store uses them (merge_policy.go).
	firstMiddleTier tier = 1
	// lowerTier has the oldest versions, and all other keyspaces.
	lowerTier = firstMiddleTier + middleTierCount
	tierCount = lowerTier + 1
)

// keyspacesPerTier is the keyspace of a tier's versions, and the next one, in which their bounds end.
const keyspacesPerTier = 2

// getKeyspaceOffset is the difference between the first bytes of a stored key and of its logical key.
func (t tier) getKeyspaceOffset() byte {
	if t == lowerTier {
		return 0
	}
	return byte(rowcodec.KeyspaceUpperVersion-rowcodec.KeyspaceVersion) + keyspacesPerTier*byte(t)
}

// appendStoredKey takes a logical key, which for all but the lower tier is within AllVersions or its end.
func (t tier) appendStoredKey(buffer, key []byte) []byte {
	start := len(buffer)
	buffer = append(buffer, key...)
	buffer[start] += t.getKeyspaceOffset()
	return buffer
}

func (t tier) makeStoredBounds(keys rowcodec.Bounds) rowcodec.Bounds {
	return rowcodec.Bounds{Lower: t.appendStoredKey(nil, keys.Lower), Upper: t.appendStoredKey(nil, keys.Upper)}
}

func getTier(storedKey []byte) tier {
	if space := rowcodec.Keyspace(storedKey[0]); space >= rowcodec.KeyspaceUpperVersion {
		return tier(space-rowcodec.KeyspaceUpperVersion) / keyspacesPerTier
	}
	return lowerTier
}

func appendLogicalKey(buffer, storedKey []byte) []byte {
	start := len(buffer)
	buffer = append(buffer, storedKey...)
	buffer[start] -= getTier(storedKey).getKeyspaceOffset()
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
