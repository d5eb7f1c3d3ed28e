package chaos

import (
	"errors"
	"slices"
	"sync"
	"time"
)

type requestClass uint8

const (
	classRead requestClass = iota
	classTransfer
	classInteractive
)

// stall is the time from a request's intended start to its end, with all retries.
type stall struct {
	interval
	class requestClass
	// failure is set if the request timed out, was rejected or is ambiguous.
	failure error
}

// stallLog is safe for concurrent use.
type stallLog struct {
	stallMutex sync.Mutex
	stalls     []stall
}

type stallSummary struct {
	maxRead, maxWrite        time.Duration
	servedCount, failedCount int
	// unsentCount is the part of failedCount that never left the generator.
	unsentCount int
	// firstFailed is the first stall with a failure.
	firstFailed stall
}

func (s *stallSummary) addSummary(other stallSummary) {
	s.maxRead, s.maxWrite = max(s.maxRead, other.maxRead), max(s.maxWrite, other.maxWrite)
	s.servedCount += other.servedCount
	s.failedCount += other.failedCount
	s.unsentCount += other.unsentCount
}

func (s stallSummary) getMaxStallMS() float64 {
	return convertToMilliseconds(max(s.maxRead, s.maxWrite))
}

func (l *stallLog) addStall(s stall) {
	l.stallMutex.Lock()
	defer l.stallMutex.Unlock()
	l.stalls = append(l.stalls, s)
}

// summarizeStalls covers the requests that were running at any time from start to end, and in no excluded period.
func (l *stallLog) summarizeStalls(start, end time.Duration, excluded ...interval) (summary stallSummary) {
	l.stallMutex.Lock()
	defer l.stallMutex.Unlock()
	for _, s := range l.stalls {
		if !s.overlaps(interval{start, end}) || slices.ContainsFunc(excluded, s.overlaps) {
			continue
		}
		if s.class != classRead {
			summary.maxWrite = max(summary.maxWrite, s.end-s.start)
		} else {
			summary.maxRead = max(summary.maxRead, s.end-s.start)
		}
		if errors.Is(s.failure, errNotSent) {
			summary.unsentCount++
		}
		if s.failure == nil {
			summary.servedCount++
		} else if summary.failedCount++; summary.failedCount == 1 {
			summary.firstFailed = s
		}
	}
	return summary
}

// computeTransferP99MS covers the transfers that were intended to start in one of the periods.
// A failed one counts as its timeout.
func (l *stallLog) computeTransferP99MS(periods []interval) float64 {
	l.stallMutex.Lock()
	defer l.stallMutex.Unlock()
	var latencies []time.Duration
	for _, s := range l.stalls {
		switch {
		case s.class != classTransfer || !slices.ContainsFunc(periods, interval{s.start, s.start}.overlaps):
		case s.failure != nil:
			latencies = append(latencies, requestTimeout)
		default:
			latencies = append(latencies, s.end-s.start)
		}
	}
	if len(latencies) == 0 {
		return 0
	}
	slices.Sort(latencies)
	return convertToMilliseconds(latencies[len(latencies)*99/100])
}

// computeMedianStallMS returns 0 without a request.
func (l *stallLog) computeMedianStallMS() float64 {
	l.stallMutex.Lock()
	defer l.stallMutex.Unlock()
	if len(l.stalls) == 0 {
		return 0
	}
	durations := make([]time.Duration, len(l.stalls))
	for index, s := range l.stalls {
		durations[index] = s.end - s.start
	}
	return computeMedianMS(durations)
}
