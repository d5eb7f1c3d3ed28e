package workload

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestSharedDeadlineIsEarlyByLessThanItsResolution(t *testing.T) {
	const timeout = time.Second
	cache, start := newDeadlineCache(timeout), time.Now()
	for offset := timeout; offset < 4*timeout; offset += 300 * time.Microsecond {
		deadline, _ := cache.getOrCreateContext(start.Add(offset)).Deadline()
		if earliness := start.Add(offset).Sub(deadline); earliness < 0 || earliness > timeout/1000 {
			t.Fatalf("offset=%v: earliness=%v, expected 0 to %v", offset, earliness, timeout/1000)
		}
	}
}

func TestZipfGuideGivesTheRanksOfAFullSearch(t *testing.T) {
	for _, rankCount := range []int{2, 1000, 3 * guideCount} {
		for _, exponent := range []float64{0, 0.99, maxSkew} {
			distribution, stream := newZipfDistribution(rankCount, exponent), newRandomStream(1, streamReads, 0)
			for range 10_000 {
				copied := stream
				expected, _ := slices.BinarySearch(distribution.cumulative, copied.sampleFraction())
				if rank := distribution.sampleRank(&stream); rank != expected {
					t.Fatalf("rank_count=%d exponent=%v: rank=%d, expected %d", rankCount, exponent, rank, expected)
				}
			}
		}
	}
}

func TestDrainWaitsForJobsThatAJobStarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pool *workerPool[int]
		var jobCount atomic.Int64
		pool = newWorkerPool(workerPolicy[int]{maxWorkerCount: 2, getAge: func(int) time.Duration { return 0 }, run: func(successorCount int) {
			time.Sleep(time.Duration(successorCount) * time.Second)
			if jobCount.Add(1); successorCount > 0 {
				pool.startJob(successorCount - 1)
			}
		}})
		pool.startJob(2)
		pool.startJob(0)
		synctest.Wait()
		if pool.drainJobs(); jobCount.Load() != 4 {
			t.Fatalf("job_count=%d, expected 4", jobCount.Load())
		}
	})
}

// The single worker is busy for the first 4 s, and then takes 1 s per job. A job is its arrival time.
func TestBacklogStartsNewestJobWhileOldestIsStale(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		origin := time.Now()
		var started, shed []float64
		pool := newWorkerPool(workerPolicy[float64]{
			maxWorkerCount: 1, staleAge: 2 * time.Second, maxAge: 3500 * time.Millisecond,
			getAge: func(job float64) time.Duration { return time.Since(origin) - time.Duration(job*float64(time.Second)) },
			shed:   func(job float64) { shed = append(shed, job) },
			run: func(job float64) {
				started = append(started, job)
				time.Sleep(max(time.Second, 4*time.Second-time.Since(origin)))
			},
		})
		for _, job := range []float64{0, 0.25, 1, 3.25, 3.5, 3.75} {
			time.Sleep(-pool.getAge(job))
			pool.startJob(job)
		}
		pool.drainJobs()
		if !slices.Equal(started, []float64{0, 3.75, 3.25, 3.5}) || !slices.Equal(shed, []float64{0.25, 1}) {
			t.Errorf("started=%v and shed=%v, expected [0 3.75 3.25 3.5] and [0.25 1]", started, shed)
		}
	})
}

// The simulated cluster serves 100 jobs at a time and rejects the others. It gets ten times its capacity.
func TestRejectionsLimitTheJobsThatStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacity, jobTime, arrivalCount = 100, 10 * time.Millisecond, 100_000
		var pool *workerPool[time.Time]
		var servingCount, servedCount, rejectedCount, shedCount atomic.Int64
		pool = newWorkerPool(workerPolicy[time.Time]{
			maxWorkerCount: 1000, staleAge: 10 * time.Millisecond, maxAge: 30 * time.Millisecond,
			getAge: time.Since, shed: func(time.Time) { shedCount.Add(1) },
			run: func(time.Time) {
				if servingCount.Add(1) > capacity {
					servingCount.Add(-1)
					rejectedCount.Add(1)
					pool.recordRejection()
					return
				}
				time.Sleep(jobTime)
				servingCount.Add(-1)
				servedCount.Add(1)
			},
		})
		for range arrivalCount {
			pool.startJob(time.Now())
			time.Sleep(jobTime / capacity / 10)
		}
		pool.drainJobs()
		served, rejected, shed := servedCount.Load(), rejectedCount.Load(), shedCount.Load()
		if served < arrivalCount/10*95/100 || rejected > served/3 || served+rejected+shed != arrivalCount {
			t.Errorf("served_count=%d rejected_count=%d shed_count=%d of arrival_count=%d, expected a tenth served and few rejected", served, rejected, shed, arrivalCount)
		}
	})
}
