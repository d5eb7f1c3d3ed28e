package hlc

import "time"

// Step says that cluster time has skipped Duration, at or before End.
type Step struct {
	End      Timestamp
	Duration time.Duration
	// These are from MarkEarlierPart. No format has them, and without them that part counts until End.
	earlierEnd      Timestamp
	earlierDuration time.Duration
}

// MarkEarlierPart returns s with the knowledge that it includes part, which has ended earlier.
func (s Step) MarkEarlierPart(part Step) Step {
	if part.End < s.End {
		s.earlierEnd, s.earlierDuration = part.End, part.Duration
	}
	return s
}

// Merge combines two views of the same steps. It drops the earlier one if maxAge had passed before the later began.
func (s Step) Merge(other Step, maxAge time.Duration) Step {
	if s.End < other.End {
		s, other = other, s
	}
	if s.End.Sub(other.End)-s.Duration <= maxAge {
		s.Duration = max(s.Duration, other.Duration)
	}
	return s
}

// DiscountTime returns now without the skipped time, until retention has passed since the step.
// An age of up to retention thereby counts only elapsed time.
func (s Step) DiscountTime(now Timestamp, retention time.Duration) Timestamp {
	if now.Sub(s.End) >= retention {
		return now
	}
	if later := s.Duration - s.earlierDuration; now.Sub(s.earlierEnd)-later >= retention {
		s.Duration = later
	}
	return now.Add(-min(max(s.Duration, 0), now.Sub(0)))
}
