package pacing

import "time"

const (
	// The batch interval is the time between the batches of a busy coordinator. It is
	// minInterval times a power of two, so that all intervals end at common instants.
	minInterval = 250 * time.Microsecond
	maxInterval = 128 * minInterval
	// ResolutionInterval is how long a busy coordinator collects the resolutions of
	// committed adds and insertions, so that one call carries many.
	ResolutionInterval = 2 * time.Millisecond
	// minLinkGap is Thread.GetLinkGap for short intervals.
	minLinkGap = 10 * time.Millisecond
	// MaxDeferral is how long a message waits for a frame, on any link, if only the deletion of a record depends on it.
	MaxDeferral = 2 * minLinkGap
	// SweepInterval is the period of a leaseholder's timers, and so the longest that a
	// resolution waits for an entry that is proposed anyway.
	SweepInterval = 20 * time.Millisecond
	// BlockingReportInterval spaces a leaseholder's reports that an open transaction blocks a request.
	BlockingReportInterval = 2 * SweepInterval
	// After MaxBlockingReportGap without such a report, the transaction is taken to have blocked nobody in between.
	MaxBlockingReportGap = 5 * BlockingReportInterval
	// InitialBlockingLimit is how long the first attempt of an open transaction may block other requests.
	InitialBlockingLimit = 800 * time.Millisecond

	// WatchDelay is the age at which a call or a lock is no longer explained by batching.
	WatchDelay = 2*minLinkGap + responseAllowance
	// DeferredWatchDelay is that age for a resolution, and RecordWatchDelay for a record
	// that waits for the confirmations of its resolutions and then for its deletion.
	DeferredWatchDelay = 4 * (minLinkGap + SweepInterval + MaxDeferral)
	RecordWatchDelay   = DeferredWatchDelay + 2*WatchDelay

	responseAllowance = 30 * time.Millisecond
)
