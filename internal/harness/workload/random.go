package workload

import (
	"encoding/binary"
	"math"
	"slices"
)

// randomStream is the SplitMix64 generator. Seeding it costs a few
// multiplications and no allocation, so each transfer and row has its own.
type randomStream uint64

// streamPurpose separates the streams that one seed yields.
type streamPurpose uint64

const (
	streamTransfers streamPurpose = iota + 1
	streamValues
	streamReads
	streamArrivals
	streamStatements
	streamRepeats
)

func newRandomStream(seed uint64, purpose streamPurpose, index uint64) randomStream {
	return randomStream(mixBits(mixBits(seed^mixBits(uint64(purpose))) ^ index))
}

func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

func (s *randomStream) sampleBits() uint64 {
	*s += 0x9e3779b97f4a7c15
	return mixBits(uint64(*s))
}

// sampleInteger returns a uniform value in [0, limit).
func (s *randomStream) sampleInteger(limit int) int { return int(s.sampleBits() % uint64(limit)) }

// sampleFraction returns a uniform value in [0, 1).
func (s *randomStream) sampleFraction() float64 { return float64(s.sampleBits()>>11) / (1 << 53) }

func (s *randomStream) appendBytes(buffer []byte, byteCount int) []byte {
	end := len(buffer) + byteCount
	for len(buffer) < end {
		buffer = binary.LittleEndian.AppendUint64(buffer, s.sampleBits())
	}
	return buffer[:end]
}

// zipfDistribution holds the cumulative probability of each of the first exactRankCount ranks, and
// then of each bucket of ranksPerBucket. The standard library's generator does not support exponents up to 1.
type zipfDistribution struct {
	rankCount  int
	cumulative []float64
	// guide[i] is the index in cumulative of the fraction i/guideCount. It saves most cache misses of a search.
	guide []uint32
}

// guideCount is a power of two, so that multiplying a fraction by it is exact.
const guideCount = 1 << 16

// The ranks of a bucket are drawn uniformly. Their true probabilities differ by at most 0.1% times the exponent.
const (
	exactRankCount = 1 << 20
	ranksPerBucket = 1 << 10
)

// getBucket returns the ranks of an element of cumulative.
func getBucket(index, totalRankCount int) (firstRank, rankCount int) {
	if index < exactRankCount {
		return index, 1
	}
	firstRank = exactRankCount + (index-exactRankCount)*ranksPerBucket
	return firstRank, min(ranksPerBucket, totalRankCount-firstRank)
}

func newZipfDistribution(rankCount int, exponent float64) zipfDistribution {
	cumulative := make([]float64, min(rankCount, exactRankCount)+(max(rankCount-exactRankCount, 0)+ranksPerBucket-1)/ranksPerBucket)
	total := 0.0
	for index := range cumulative {
		firstRank, bucketRankCount := getBucket(index, rankCount)
		total += float64(bucketRankCount) * math.Pow(float64(firstRank)+float64(bucketRankCount+1)/2, -exponent)
		cumulative[index] = total
	}
	for index := range cumulative {
		cumulative[index] /= total
	}
	guide := make([]uint32, guideCount+1)
	for index := range guide {
		rank, _ := slices.BinarySearch(cumulative, float64(index)/guideCount)
		guide[index] = uint32(rank)
	}
	return zipfDistribution{rankCount, cumulative, guide}
}

// sampleRank returns a rank from 0, which is the most probable.
func (z zipfDistribution) sampleRank(stream *randomStream) int {
	fraction := stream.sampleFraction()
	bounds := z.guide[int(fraction*guideCount):]
	offset, _ := slices.BinarySearch(z.cumulative[bounds[0]:bounds[1]], fraction)
	firstRank, bucketRankCount := getBucket(int(bounds[0])+offset, z.rankCount)
	if bucketRankCount == 1 {
		return firstRank
	}
	return firstRank + stream.sampleInteger(bucketRankCount)
}
