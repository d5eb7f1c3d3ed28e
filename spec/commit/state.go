package commit

import (
	"fmt"
	"iter"
)

// Capacities of the arrays in a state. A model may use fewer.
const (
	maxGroupCount   = 3
	maxWriteCount   = 3
	maxEntryCount   = 3
	maxProcessCount = 3
)

// timestamp is a lock's stamp or a commit timestamp. Zero means an absent lock
// or an abort. Two values suffice to make any write the latest.
type timestamp uint8

const maxTimestamp timestamp = 2

type groupID uint8

const recordGroup groupID = 0

// writeID names one Prepare.
type writeID uint8

// recordWrite is the Prepare that carries the STAGING record.
const recordWrite writeID = 0

// processID names the coordinator or a recovery. It is 1 + the index in state.processes.
type processID uint8

const (
	// noCaller marks a request whose response is lost or matches no call.
	noCaller processID = iota
	coordinator
	firstRecovery
)

func (p processID) String() string {
	if p == coordinator {
		return "the coordinator"
	}
	return fmt.Sprintf("recovery %d", uint8(p-coordinator))
}

// set holds values below 8.
type set[T ~uint8] uint8

func (s set[T]) contains(value T) bool { return s&(1<<value) != 0 }
func (s *set[T]) add(value T)          { *s |= 1 << value }
func (s *set[T]) remove(value T)       { *s &^= 1 << value }

func (s set[T]) iterateValues() iter.Seq[T] {
	return func(yield func(T) bool) {
		for value := T(0); s>>value != 0; value++ {
			if s.contains(value) && !yield(value) {
				return
			}
		}
	}
}

// period is where a group's replicated threshold is, relative to the transaction.
type period uint8

const (
	beforeDeadline period = iota
	pastDeadline
	pastRetention
)

type status uint8

const (
	statusUnknown status = iota
	statusStaging
	statusCommitted
	statusAborted
	statusExpired
)

// outcome mirrors wire.Outcome.
type outcome struct {
	status    status
	timestamp timestamp
}

type group struct {
	threshold           period
	hasResolutionMarker bool
	// committedCount is how many of the proposed entries can no longer be lost.
	committedCount uint8
	// proposed has the entries that are not applied, in log order, and then zero values.
	proposed [maxEntryCount]entry
}

// entry is a proposed command and the response that waits for it.
type entry struct {
	request
	caller processID
	// isAcknowledged is set once a follower has responded to the Prepare.
	isAcknowledged bool
}

// stagingRecord is the immutable content of the STAGING record.
type stagingRecord struct {
	inFlight     set[writeID]
	minTimestamp timestamp
}

type state struct {
	groups [maxGroupCount]group
	// lockTimestamps has the lock timestamp of each write whose lock is applied and not resolved.
	lockTimestamps [maxWriteCount]timestamp
	// record is the zero value while the record's group has no record.
	record outcome
	// storedOutcome is the commit timestamp in the store of the record's group.
	storedOutcome timestamp
	staging       stagingRecord
	processes     [maxProcessCount]process
	network       network
	history       history
}
