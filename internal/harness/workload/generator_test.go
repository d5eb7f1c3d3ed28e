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
