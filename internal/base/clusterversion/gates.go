package clusterversion

// A release that changes a peer message, a log entry or a stored format sets Earliest to the Latest
// of its predecessor, and increments Latest. It deletes the gates up to Earliest, and adds one
// with the value Latest for each change. Decoders of stored data keep all earlier versions.
const (
	// Earliest is the lowest version that this release can write.
	Earliest Version = 1
	// Latest is the highest version of this release.
	Latest Version = 2
)

// HistoryTimes excludes v0.1.1, which ignores the time of an abandonment and the ages of restored rows. It changes no format.
const HistoryTimes Gate = 2

// DisputedRows lets verification record the rows that differ between replicas, and leaseholders refuse the requests for them.
const DisputedRows Gate = 2

// PackedEntries lets a log entry code the fields of its commands as differences from earlier ones.
const PackedEntries Gate = 2

// StampWaivers lets a new leaseholder pass an undecided inherited add, once its coordinator has taken over the ordering.
const StampWaivers Gate = 2

// Rehearsal is the gate of a version that no release supports. Tests upgrade to it, so that
// the procedure is exercised before a release depends on it.
const Rehearsal = Gate(Latest + 1)
