package workload

import (
	"context"
	"errors"
	"time"

	"github.com/lemonfield-pay/parakv/client"
)

// getStaleAge returns the wait from which a request gives way to newer ones.
func getStaleAge(timeout time.Duration) time.Duration { return timeout / 5 }

// getMaxAge returns the wait after which a request has too little time left to be sent.
func getMaxAge(timeout time.Duration) time.Duration { return timeout * 3 / 5 }

// Arrival is one request of an OpenLoop.
type Arrival struct {
	// Index counts from 0.
	Index int
	// IntendedStart is an offset from OpenLoop.Origin.
	IntendedStart time.Duration
}

// OpenLoop sends other requests than the ledger's with the same arrivals and limits.
type OpenLoop struct {
	Rate      float64
	Seed      uint64
	Origin    time.Time
	Timeout   time.Duration
	ZoneCount int
	IsOver    func(offset time.Duration) bool
	// Each arrival gets one call of Send or of Shed, on any goroutine.
	Send func(Arrival) error
	Shed func(Arrival)
}

// Run returns when IsOver is true and every request has ended.
func (o OpenLoop) Run(ctx context.Context) error {
	getAge := func(arrival Arrival) time.Duration { return time.Since(o.Origin) - arrival.IntendedStart }
	var workers *workerPool[Arrival]
	workers = newWorkerPool(workerPolicy[Arrival]{
		maxWorkerCount: requestsPerZone * o.ZoneCount, shed: o.Shed, getAge: getAge, staleAge: getStaleAge(o.Timeout), maxAge: getMaxAge(o.Timeout),
		run: func(arrival Arrival) {
			if errors.Is(o.Send(arrival), client.ErrOverloaded) {
				workers.recordRejection()
			}
		},
	})
	defer workers.drainJobs()
	schedule, arrivalCount := newArrivalSchedule(o.Rate, o.Seed, o.Origin, o.IsOver), 0
	schedule.hasBacklog = workers.hasBacklog.Load
	return schedule.dispatchArrivals(ctx, func(intendedStart time.Duration) {
		arrival := Arrival{arrivalCount, intendedStart}
		if arrivalCount++; getAge(arrival) > workers.maxAge {
			o.Shed(arrival)
		} else {
			workers.startJob(arrival)
		}
	})
}
