package writebuffer

import (
	"cmp"
	"math/bits"
	"sort"

	"github.com/lemonfield-pay/parakv/internal/base/affinity"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

// entriesPerMergeStep bounds a copy of tied entries, which the runtime cannot preempt.
const entriesPerMergeStep = 2 * rowsPerRun

// Up to maxInsertionSortCount entries are sorted faster by insertion than by merges of a few entries each.
const maxInsertionSortCount = 16

// sortEntry refers to a row of an arena. Entries with different abbreviations
// are ordered without reading their rows.
type sortEntry struct {
	abbreviation uint64
	address      rowAddress
}

// sortedRun is entries in key order, one for each key. It is immutable.
type sortedRun []sortEntry

// abbreviatedKey is a key that is compared with many entries.
type abbreviatedKey struct {
	key          []byte
	abbreviation uint64
}

// appendEntry copies r.
func (a *arena) appendEntry(r rowcodec.Row) sortEntry { return a.makeEntry(r.GetKey(), a.appendRow(r)) }

func (a *arena) makeEntry(key []byte, address rowAddress) sortEntry {
	return sortEntry{abbreviation: a.abbreviateKey(key).abbreviation, address: address}
}

func (a *arena) getKey(entry sortEntry) []byte { return a.getRow(entry.address).GetKey() }

func (a *arena) isEntryBelow(entry sortEntry, limit abbreviatedKey) bool {
	if entry.abbreviation != limit.abbreviation {
		return entry.abbreviation < limit.abbreviation
	}
	return rowcodec.CompareKeys(a.getKey(entry), limit.key) < 0
}

// countEntriesBelow returns the index of the first entry at or above key.
func (a *arena) countEntriesBelow(run sortedRun, key []byte) int {
	limit := a.abbreviateKey(key)
	return sort.Search(len(run), func(index int) bool { return !a.isEntryBelow(run[index], limit) })
}

// sliceRun returns the part of run within keys.
func (a *arena) sliceRun(run sortedRun, keys rowcodec.Bounds) sortedRun {
	run = run[a.countEntriesBelow(run, keys.Lower):]
	if len(run) == 0 || !a.isEntryBelow(run[0], a.abbreviateKey(keys.Upper)) {
		return nil
	}
	return run[:a.countEntriesBelow(run, keys.Upper)]
}

// sortEntries sorts entries, which are in the order of their writes, into a new run.
func (a *arena) sortEntries(entries []sortEntry) sortedRun {
	return a.mergeSort(entries, make([]sortEntry, len(entries)), make([]sortEntry, len(entries)))
}

// mergeSort is mergeRuns for runs of one entry.
func (a *arena) mergeSort(entries, output, scratch []sortEntry) sortedRun {
	if len(entries) <= maxInsertionSortCount {
		return a.insertionSort(entries, output)
	}
	middle := len(entries) / 2
	earlier := a.mergeSort(entries[:middle], scratch[:middle], output[:middle])
	later := a.mergeSort(entries[middle:], scratch[middle:], output[middle:])
	return a.mergeTwoRuns(earlier, later, output)
}

// insertionSort keeps the later of two entries with equal keys.
func (a *arena) insertionSort(entries, output []sortEntry) sortedRun {
	count := 0
	for _, entry := range entries {
		// order compares entry with the one before index.
		index, order := count, -1
		for ; index > 0; index-- {
			previous := output[index-1]
			order = cmp.Compare(entry.abbreviation, previous.abbreviation)
			if order == 0 {
				order = rowcodec.CompareKeys(a.getKey(entry), a.getKey(previous))
			}
			if order >= 0 {
				break
			}
		}
		if order == 0 {
			output[index-1] = entry
			continue
		}
		for moved := count; moved > index; moved-- {
			output[moved] = output[moved-1]
		}
		output[index] = entry
		count++
	}
	return output[:count]
}

func countEntries(runs []sortedRun) (count int) {
	for _, run := range runs {
		count += len(run)
	}
	return count
}

// mergeRuns merges runs, which are in the order of their writes. The result is
// one of them or lies in output. output and scratch have room for all entries.
func (a *arena) mergeRuns(runs []sortedRun, output, scratch []sortEntry) sortedRun {
	if len(runs) == 1 {
		return runs[0]
	}
	// The halves are balanced by entries, so a long run is copied few times.
	middle, earlierCount, totalCount := 1, len(runs[0]), countEntries(runs)
	for ; middle < len(runs)-1 && 2*earlierCount+len(runs[middle]) < totalCount; middle++ {
		earlierCount += len(runs[middle])
	}
	earlier := a.mergeRuns(runs[:middle], scratch[:earlierCount], output[:earlierCount])
	later := a.mergeRuns(runs[middle:], scratch[earlierCount:], output[earlierCount:])
	return a.mergeTwoRuns(earlier, later, output)
}

// mergeTwoRuns keeps the later of two entries with equal keys.
func (a *arena) mergeTwoRuns(earlier, later sortedRun, output []sortEntry) sortedRun {
	var yielder affinity.Yielder
	count := 0
	for len(earlier) > 0 && len(later) > 0 {
		if count > 0 {
			yielder.YieldIfDue()
		}
		earlierCount, laterCount, outputCount := a.mergeHeads(earlier[:min(len(earlier), entriesPerMergeStep)], later[:min(len(later), entriesPerMergeStep)], output[count:])
		earlier, later, count = earlier[earlierCount:], later[laterCount:], count+outputCount
	}
	count += copy(output[count:], earlier)
	count += copy(output[count:], later)
	return output[:count]
}

// mergeHeads merges until either run ends, and returns the entries read and written.
func (a *arena) mergeHeads(earlier, later sortedRun, output []sortEntry) (earlierIndex, laterIndex, count int) {
	for earlierIndex < len(earlier) && laterIndex < len(later) {
		first, second := earlier[earlierIndex], later[laterIndex]
		// The borrow selects the lower entry without a branch, which would be
		// mispredicted half of the time.
		difference, takesLater := bits.Sub64(second.abbreviation, first.abbreviation, 0)
		if difference == 0 {
			order := rowcodec.CompareKeys(a.getKey(second), a.getKey(first))
			if order == 0 {
				earlierIndex++
				continue
			}
			if order < 0 {
				takenCount := copy(output[count:], a.selectTiedEntriesBelow(later[laterIndex:], first))
				laterIndex, count = laterIndex+takenCount, count+takenCount
				continue
			}
		}
		output[count] = sortEntry{
			abbreviation: first.abbreviation + difference&-takesLater,
			address:      first.address + (second.address-first.address)&rowAddress(-takesLater),
		}
		count++
		laterIndex += int(takesLater)
		earlierIndex += 1 - int(takesLater)
	}
	return earlierIndex, laterIndex, count
}

// selectTiedEntriesBelow returns a prefix of run, whose first entry is below limit and
// has its abbreviation. A later run's versions of a hot key usually all precede an
// earlier run's, so one comparison saves a cache miss for each of them.
func (a *arena) selectTiedEntriesBelow(run sortedRun, limit sortEntry) sortedRun {
	const maxTiedCount = 16
	count := 1
	for count < min(len(run), maxTiedCount) && run[count].abbreviation == limit.abbreviation {
		count++
	}
	if count > 1 && rowcodec.CompareKeys(a.getKey(run[count-1]), a.getKey(limit)) >= 0 {
		count = 1
	}
	return run[:count]
}

// sampledRowsPerRun is the number of rows from which a run's mean row size is taken.
const sampledRowsPerRun = 8

func (a *arena) estimateRunBytes(run sortedRun) uint64 {
	if len(run) == 0 {
		return 0
	}
	sampledBytes := 0
	for sample := range sampledRowsPerRun {
		sampled := a.getRow(run[(2*sample+1)*len(run)/(2*sampledRowsPerRun)].address)
		if sampledBytes += len(sampled.GetKey()); !sampled.IsTombstone() {
			sampledBytes += len(sampled.GetValue())
		}
	}
	return uint64(sampledBytes * len(run) / sampledRowsPerRun)
}
