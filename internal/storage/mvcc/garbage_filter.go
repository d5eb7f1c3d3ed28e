package mvcc

import (
	"bytes"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

// maxVisitedGarbageRows is the garbage of one key after which a merge seeks to the next key.
const maxVisitedGarbageRows = 1024

// garbageFilter decides which versions a merge drops: those below the one that a read at
// the key's limit selects, and that one too if it is a deletion. It gets them in key order.
type garbageFilter struct {
	// plan is nil if nothing may be dropped.
	plan *collectionPlan
	// retainedPrefix is nil, or a key of which nothing may be dropped.
	retainedPrefix []byte
	// otherTiers has the versions that the merge does not read.
	otherTiers tableLookup

	// newer and current are the timestamps of the previous version of the key, or zero, and of this one.
	newer, current hlc.Timestamp
	// limit is valid if hasLimit is set. Most keys have one version and need none.
	limit        hlc.Timestamp
	hasLimit     bool
	garbageCount int
	// hasDroppedDeletion covers all keys so far.
	hasDroppedDeletion bool
}

func (f *garbageFilter) startPrefix() { f.current, f.hasLimit, f.garbageCount = 0, false, 0 }

func (f *garbageFilter) isGarbage(key, value []byte) (isGarbage bool, err error) {
	f.newer, f.current = f.current, rowcodec.GetVersionTimestamp(key)
	if isGarbage = f.newer != 0 && f.isWithinLimit(key, f.newer); !isGarbage && len(value) == 0 && f.isWithinLimit(key, f.current) {
		// The deletion hides the older versions of the other tiers until they are gone.
		var hidesVersion bool
		hidesVersion, err = f.hasOtherVersion(key)
		isGarbage = err == nil && !hidesVersion
		f.hasDroppedDeletion = f.hasDroppedDeletion || isGarbage
	}
	if isGarbage {
		f.garbageCount++
	}
	return isGarbage, err
}

func (f *garbageFilter) hasLongGarbage() bool { return f.garbageCount >= maxVisitedGarbageRows }

func (f *garbageFilter) isWithinLimit(key []byte, timestamp hlc.Timestamp) bool {
	if f.plan == nil || timestamp > f.plan.horizons.History {
		return false
	}
	if prefix := rowcodec.GetPrefix(key); !f.hasLimit {
		if f.limit, f.hasLimit = 0, true; !bytes.Equal(prefix, f.retainedPrefix) {
			f.limit = f.plan.findLimit(rowcodec.TrimPrefix(prefix))
		}
	}
	return timestamp <= f.limit
}

// hasOtherVersion reports whether another tier has the version key, or an older one.
func (f *garbageFilter) hasOtherVersion(key []byte) (isFound bool, err error) {
	found, err := f.otherTiers.findRow(key)
	return found != nil, err
}

// summarizeRetainedRow follows an isGarbage that returned false. Garbage that was held
// back is due with the next plan, so that merges do not repeat without effect.
func (f *garbageFilter) summarizeRetainedRow(summary *garbageSummary, key, value []byte) {
	var earliest hlc.Timestamp
	if f.plan != nil {
		earliest = f.plan.horizons.History + 1
	}
	if f.newer != 0 {
		summary.addRows(1, max(f.newer, earliest), max(f.newer, earliest))
		summary.overwrites.addRow(key, value)
	}
	if len(value) == 0 {
		summary.addRows(1, max(f.current, earliest), max(f.current, earliest))
	}
}
