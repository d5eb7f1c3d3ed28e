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
		pool = newWorkerPool(func(successorCount int) {
			time.Sleep(time.Duration(successorCount) * time.Second)
			if jobCount.Add(1); successorCount > 0 {
				pool.startJob(successorCount - 1)
			}
		})
		pool.startJob(2)
		pool.startJob(0)
		synctest.Wait()
		if pool.drainJobs(); jobCount.Load() != 4 {
			t.Fatalf("job_count=%d, expected 4", jobCount.Load())
		}
	})
}
