package pacing

import "time"

const (
	// The batch interval is the time between the batches of a busy coordinator. It is
	// minInterval times a power of two, so that all intervals end at common instants.
	minInterval = 250 * time.Microsecond
	// MaxInterval keeps a busy link's frames less than BusyLinkGap apart.
	MaxInterval = 32 * minInterval
	// ResolutionInterval is how long a busy coordinator collects the resolutions of
	// committed adds and insertions, so that one call carries many.
	ResolutionInterval = 2 * time.Millisecond
	// BusyLinkGap is the longest pause between the frames of a busy link, and the longest
	// that a message waits there for a frame that is sent anyway.
	BusyLinkGap = 10 * time.Millisecond
	// MaxDeferral is that wait, on any link, if only the deletion of a record depends on the message.
	MaxDeferral = 2 * BusyLinkGap
	// SweepInterval is the period of a leaseholder's timers, and so the longest that a
	// resolution waits for an entry that is proposed anyway.
	SweepInterval = 20 * time.Millisecond

	// WatchDelay is the age at which a call or a lock is no longer explained by batching.
	WatchDelay = 2*BusyLinkGap + responseAllowance
	// DeferredWatchDelay is that age for a resolution, and RecordWatchDelay for a record
	// that waits for the confirmations of its resolutions and then for its deletion.
	DeferredWatchDelay = 4 * (BusyLinkGap + SweepInterval + MaxDeferral)
	RecordWatchDelay   = DeferredWatchDelay + 2*WatchDelay

	responseAllowance = 30 * time.Millisecond
)
