package rangestatistics

import (
	"bytes"
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// Time-ordered keys have a frontier, at which new keys appear. The keys just behind it may be updated for
// a while. In one sample that load looks stationary, but it follows the frontier out of any part that
// a split creates. So a range with a frontier is split by load only ahead of it, and otherwise by size.

const (
	// A frontier has at least minFrontierKeyCount keys, and one in frontierShareDivisor, of the newer half of a sample.
	// Under stationary load, the chance that so many fall between two adjacent older keys is 2^-minFrontierKeyCount.
	minFrontierKeyCount  = 16
	frontierShareDivisor = 10
)

// findFrontier takes keys in arrival order. isFound is false if they have no frontier, or several of similar load, as a sharded
// prefix does. splitKey separates the frontier from the keys ahead of it. It is nil if those have less than a fifth of the load.
func findFrontier(keys [][]byte) (splitKey []byte, isFound bool) {
	older, newer := slices.SortedFunc(slices.Values(keys[:len(keys)/2]), bytes.Compare), keys[len(keys)/2:]
	// gaps[index] has the newer keys between older[index-1] and older[index].
	gaps := make([]keyGap, len(older)+1)
	for _, key := range newer {
		if index, isRepeated := slices.BinarySearchFunc(older, key, bytes.Compare); !isRepeated {
			gaps[index].addKey(key)
		}
	}
	index, secondCount := 0, 0
	for candidate := 1; candidate < len(gaps); candidate++ {
		secondCount = max(secondCount, min(gaps[candidate].keyCount, gaps[index].keyCount))
		if gaps[candidate].keyCount > gaps[index].keyCount {
			index = candidate
		}
	}
	switch frontier := gaps[index]; {
	case frontier.keyCount < max(minFrontierKeyCount, len(newer)/frontierShareDivisor, 2*secondCount):
		return nil, false
	case frontier.ascentCount >= frontier.descentCount && len(older)-index >= len(older)/5:
		return older[index], true
	case frontier.ascentCount < frontier.descentCount && index >= len(older)/5:
		return kv.NextKey(older[index-1]), true
	default:
		return nil, true
	}
}

// keyGap counts keys, and how often one was above or below all earlier ones.
type keyGap struct {
	keyCount, ascentCount, descentCount int
	lowest, highest                     []byte
}

func (g *keyGap) addKey(key []byte) {
	g.keyCount++
	if g.highest == nil || bytes.Compare(key, g.highest) > 0 {
		g.highest = key
		g.ascentCount++
	}
	if g.lowest == nil || bytes.Compare(key, g.lowest) < 0 {
		g.lowest = key
		g.descentCount++
	}
}
