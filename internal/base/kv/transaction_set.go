package kv

import (
	"iter"
	"math/bits"
	"slices"
	"sort"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/invariants"
	"github.com/lemonfield-pay/parakv/internal/base/prefetch"
)

const (
	// bucketShift groups deadlines into periods of about one second.
	bucketShift = 32
	// maxUnfilteredCount is the bucket size up to which a lookup only scans.
	maxUnfilteredCount = 16
	// maxIDsPerFilterWord keeps false positives, which cost a scan, below 0.1%.
	maxIDsPerFilterWord = 2
	// maxBucketIDCount bounds the duration of a scan, a copy and the rebuild of a filter.
	maxBucketIDCount = 16 << 10
)

// TransactionSet holds transaction IDs until their deadlines pass. Add only
// appends, so a follower, which never calls Contains, builds no filter.
type TransactionSet struct {
	buckets []transactionBucket // sorted by period; a busy period has several
	// expired holds the most recently expired buckets for reuse.
	expired []transactionBucket
	// viewCount views share the IDs, so no bucket may be reused.
	viewCount int
}

type transactionBucket struct {
	period uint64
	ids    []TransactionID
	// filter is a Bloom filter of ids[:filteredCount]. Each ID's bits are in one word.
	filter        []uint64
	filteredCount int
}

func getPeriod(timestamp hlc.Timestamp) uint64 { return uint64(timestamp >> bucketShift) }

// countBucketsThrough returns the number of buckets of period and earlier ones.
func (s *TransactionSet) countBucketsThrough(period uint64) int {
	if count := len(s.buckets); count == 0 || s.buckets[count-1].period <= period {
		return count
	}
	return sort.Search(len(s.buckets), func(index int) bool { return s.buckets[index].period > period })
}

// Add inserts id.
func (s *TransactionSet) Add(id TransactionID) {
	period := getPeriod(id.Deadline)
	index := s.countBucketsThrough(period) - 1
	if index < 0 || s.buckets[index].period != period || len(s.buckets[index].ids) >= maxBucketIDCount {
		bucket := transactionBucket{period: period}
		if len(s.expired) > 0 {
			bucket.ids, bucket.filter = s.expired[0].ids[:0], s.expired[0].filter
			clear(bucket.filter)
			s.expired = slices.Delete(s.expired, 0, 1)
		} else if index >= 0 {
			// The previous period predicts the size, which saves growing the slice. Its last bucket may be a small remainder.
			idCount := max(len(s.buckets[index].ids), len(s.buckets[max(index-1, 0)].ids))
			bucket.ids = make([]TransactionID, 0, min(idCount*9/8, maxBucketIDCount))
		}
		index++
		s.buckets = slices.Insert(s.buckets, index, bucket)
	}
	s.buckets[index].ids = append(s.buckets[index].ids, id)
}

// Contains reports whether id was added and has not been expired.
func (s *TransactionSet) Contains(id TransactionID) bool {
	period := getPeriod(id.Deadline)
	for index := s.countBucketsThrough(period) - 1; index >= 0 && s.buckets[index].period == period; index-- {
		if s.buckets[index].containsID(id) {
			return true
		}
	}
	return false
}

// PrefetchID starts the cache misses of a following Contains.
func (s *TransactionSet) PrefetchID(id TransactionID) {
	period := getPeriod(id.Deadline)
	for index := s.countBucketsThrough(period) - 1; index >= 0 && s.buckets[index].period == period; index-- {
		if bucket := &s.buckets[index]; len(bucket.filter) > 0 {
			word, _ := bucket.findFilterBits(id)
			prefetch.LoadLine(word)
		}
	}
}

func (b *transactionBucket) containsID(id TransactionID) bool {
	if len(b.ids) > maxUnfilteredCount {
		b.updateFilter()
		if word, mask := b.findFilterBits(id); *word&mask != mask {
			return false
		}
	}
	// A re-sent request is usually recent.
	for _, added := range slices.Backward(b.ids) {
		if added == id {
			return true
		}
	}
	return false
}

func (b *transactionBucket) updateFilter() {
	if len(b.ids) > maxIDsPerFilterWord*len(b.filter) {
		b.filter, b.filteredCount = make([]uint64, max(len(b.ids), cap(b.ids)/maxIDsPerFilterWord)), 0
	}
	for _, id := range b.ids[b.filteredCount:] {
		word, mask := b.findFilterBits(id)
		*word |= mask
	}
	b.filteredCount = len(b.ids)
}

func (b *transactionBucket) findFilterBits(id TransactionID) (word *uint64, mask uint64) {
	hash := id.Hash()
	index, _ := bits.Mul64(hash, uint64(len(b.filter)))
	for shift := 6; shift <= 36; shift += 6 {
		mask |= 1 << (hash >> shift & 63)
	}
	return &b.filter[index], mask
}

// Expire may drop IDs whose deadline is below threshold, and no others.
func (s *TransactionSet) Expire(threshold hlc.Timestamp) {
	expiredCount := 0
	for expiredCount < len(s.buckets) && s.buckets[expiredCount].period < getPeriod(threshold) {
		expiredCount++
	}
	if expiredCount == 0 {
		return
	}
	if s.viewCount == 0 {
		for index := 0; invariants.Enabled && index < expiredCount; index++ {
			clear(s.buckets[index].ids)
		}
		// One further bucket is kept for a load at which periods differ in their number of buckets.
		s.expired = slices.Delete(s.expired, 0, max(len(s.expired)-1, 0))
		s.expired = append(s.expired, s.buckets[:expiredCount]...)
	}
	s.buckets = slices.Delete(s.buckets, 0, expiredCount)
}

// AcquireView returns the present IDs without copying them. Any goroutine may encode
// the view until ReleaseView, while s changes.
func (s *TransactionSet) AcquireView() TransactionSet {
	s.viewCount++
	return TransactionSet{buckets: slices.Clone(s.buckets)}
}

// ReleaseView ends the use of a view of s.
func (s *TransactionSet) ReleaseView() { s.viewCount-- }

// Code implements codec.Value. The encoding has one bucket per period.
func (s *TransactionSet) Code(c *codec.Codec) {
	if c.IsDecoding() {
		codec.Slice(c, &s.buckets, func(bucket *transactionBucket, c *codec.Codec) {
			codec.Uint(c, &bucket.period)
			codec.Words(c, &bucket.ids)
		})
		return
	}
	type periodIDs struct {
		period uint64
		parts  [][]TransactionID
	}
	var periods []periodIDs
	for index, bucket := range s.buckets {
		if index == 0 || bucket.period != s.buckets[index-1].period {
			periods = append(periods, periodIDs{period: bucket.period})
		}
		last := &periods[len(periods)-1]
		last.parts = append(last.parts, bucket.ids)
	}
	codec.Slice(c, &periods, func(ids *periodIDs, c *codec.Codec) {
		codec.Uint(c, &ids.period)
		codec.EncodeWords(c, ids.parts...)
	})
}

// IterateIDs yields the IDs that have not been expired, an added duplicate twice.
func (s *TransactionSet) IterateIDs() iter.Seq[TransactionID] {
	return func(yield func(TransactionID) bool) {
		for _, bucket := range s.buckets {
			for _, id := range bucket.ids {
				if !yield(id) {
					return
				}
			}
		}
	}
}
