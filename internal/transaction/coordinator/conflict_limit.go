package coordinator

import (
	"cmp"
	"hash/crc32"
	"math"
	"time"
)

const (
	// The limit changes at most once per minConflictInterval, or per conflictIntervalRoundCount rounds of consensus.
	minConflictInterval        = 25 * time.Millisecond
	conflictIntervalRoundCount = 4
	// The limit falls if a sample has conflicts on minConflictKeyCount keys, and on more keys than it has commits.
	// A key counts once, because the lock queue of a hot key limits itself.
	minConflictKeyCount = 8
	// maxSampleIntervalCount ends a sample with too few outcomes for a decision.
	maxSampleIntervalCount = 20
	minOpenCount           = 2
	// The limit rises faster after recoveryIntervalCount intervals without a conflict, so that it soon ends even from minOpenCount.
	recoveryIntervalCount = 20
	// The limit ends at unusedLimitFactor times the open transactions, of which it assumes at least minConflictKeyCount.
	unusedLimitFactor = 4
	// A key is contended for one or two generations after its last conflict.
	keyGenerationTime     = 10 * time.Second
	maxGenerationKeyCount = 1 << 15
)

// conflictLimit bounds the open transactions on contended keys while many of them conflict. More of them would
// hold locks while they wait for each other, so the rate of commits would fall as the backlog grows.
// Transactions on other keys are neither counted nor limited.
type conflictLimit struct {
	openCount int
	// maxOpenCount is zero without a limit.
	maxOpenCount int
	adjustedAt   time.Duration
	// conflictAt is the time of the latest conflict of a transaction that openCount included.
	conflictAt time.Duration

	// sampleNumber identifies the sample that began at sampleStart, which these counts cover.
	sampleNumber                  uint32
	sampleStart                   time.Duration
	conflictKeyCount, commitCount int

	// currentKeys and previousKeys map the hash of a contended key to the last sample that counted it, or to zero.
	currentKeys, previousKeys map[uint32]uint32
	generationStart           time.Duration
}

var keyHashTable = crc32.MakeTable(crc32.Castagnoli)

func hashKey(key []byte) uint32 { return crc32.Checksum(key, keyHashTable) }

func (l *conflictLimit) hasContendedKeys() bool { return len(l.currentKeys)+len(l.previousKeys) > 0 }

func (l *conflictLimit) isContended(key []byte) bool {
	hash := hashKey(key)
	_, isCurrent := l.currentKeys[hash]
	_, isPrevious := l.previousKeys[hash]
	return isCurrent || isPrevious
}

func (l *conflictLimit) isReached() bool { return l.maxOpenCount > 0 && l.openCount >= l.maxOpenCount }

// recordConflict marks key as contended. isCounted is set if openCount included the transaction that failed.
func (l *conflictLimit) recordConflict(now time.Duration, key []byte, isCounted bool) {
	if !l.hasContendedKeys() || len(l.currentKeys) >= maxGenerationKeyCount {
		l.startGeneration(now)
	}
	if isCounted {
		l.conflictAt = now
	}
	hash := hashKey(key)
	countedSample := l.currentKeys[hash]
	if isCounted && countedSample != l.sampleNumber {
		countedSample = l.sampleNumber
		l.conflictKeyCount++
	}
	l.currentKeys[hash] = countedSample
}

// adjustIfDue lowers maxOpenCount by a quarter, keeps it, or raises it by a sixteenth, or by an eighth once the conflicts have ended.
func (l *conflictLimit) adjustIfDue(now, roundTime time.Duration) {
	interval := max(minConflictInterval, conflictIntervalRoundCount*roundTime)
	if now-l.adjustedAt < interval {
		return
	}
	l.adjustedAt = now
	if l.hasContendedKeys() && now-l.generationStart >= keyGenerationTime {
		l.startGeneration(now)
	}
	hasFewCommits := l.commitCount < l.conflictKeyCount
	isThrashing := hasFewCommits && l.conflictKeyCount >= minConflictKeyCount
	switch {
	case isThrashing:
		l.maxOpenCount = max(min(cmp.Or(l.maxOpenCount, math.MaxInt), l.openCount)*3/4, minOpenCount)
	case l.maxOpenCount > unusedLimitFactor*max(l.openCount, minConflictKeyCount):
		l.maxOpenCount = 0
	case l.maxOpenCount > 0 && now-l.conflictAt >= recoveryIntervalCount*interval:
		l.maxOpenCount += l.maxOpenCount/8 + 1
	case l.maxOpenCount > 0 && !hasFewCommits:
		l.maxOpenCount += l.maxOpenCount/16 + 1
	}
	if isThrashing || l.commitCount >= minConflictKeyCount || now-l.sampleStart >= maxSampleIntervalCount*interval {
		l.sampleNumber++
		l.sampleStart, l.conflictKeyCount, l.commitCount = now, 0, 0
	}
}

func (l *conflictLimit) startGeneration(now time.Duration) {
	l.previousKeys, l.currentKeys, l.generationStart = l.currentKeys, map[uint32]uint32{}, now
}
