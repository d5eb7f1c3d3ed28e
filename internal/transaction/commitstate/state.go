package commitstate

// State is the progress of a transaction toward its outcome.
type State uint8

const (
	// Open accepts steps.
	Open State = iota
	// Committing has sent nothing that can commit the transaction, and waits for a route.
	Committing
	// Preparing waits for the Prepares of the two-round protocol, which cannot commit the transaction.
	Preparing
	// Staged has sent the STAGING record or a one-entry commit, and waits for the Prepares.
	Staged
	// Deciding waits for the record's outcome.
	Deciding
	// Aborting is certain not to commit. It may still read to confirm a failed condition.
	Aborting
	// Committed has responded, or only waits for clocks to do so. In it and the remaining states, every further step fails.
	Committed
	// Aborted has responded with a definite error.
	Aborted
	// Ambiguous has responded without an outcome, because the record's group did not.
	Ambiguous
)

var stateNames = [...]string{"open", "committing", "preparing", "staged", "deciding", "aborting", "committed", "aborted", "ambiguous"}

func (s State) String() string { return stateNames[s] }

// CanAbort reports whether the state accepts AbortRequested.
func (s State) CanAbort() bool { return s <= Staged }

// CanRaiseTimestamp reports whether nothing that determines the commit timestamp was sent.
func (s State) CanRaiseTimestamp() bool { return s < Staged }

// HasEnded reports whether the client's response is determined.
func (s State) HasEnded() bool { return s >= Committed }
