package kv

import (
	"cmp"
	"iter"
	"math/bits"
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
)

const (
	// bucketShift groups deadlines into periods of about one second.
	bucketShift = 32
	// maxUnfilteredCount is the bucket size up to which a lookup only scans.
	maxUnfilteredCount = 16
	// maxIDsPerFilterWord keeps false positives, which cost a scan, below 0.1%.
	maxIDsPerFilterWord = 2
)

// TransactionSet holds transaction IDs until their deadlines pass. Add only
// appends, so a follower, which never calls Contains, builds no filter.
type TransactionSet struct {
	buckets []transactionBucket // sorted by period
}

type transactionBucket struct {
	period uint64
	ids    []TransactionID
	// filter is a Bloom filter of ids[:filteredCount]. Each ID's bits are in one word.
	filter        []uint64
	filteredCount int
}

func (s *TransactionSet) findBucket(id TransactionID) (int, bool) {
	return slices.BinarySearchFunc(s.buckets, uint64(id.Deadline>>bucketShift), func(bucket transactionBucket, period uint64) int {
		return cmp.Compare(bucket.period, period)
	})
}

// Add inserts id.
func (s *TransactionSet) Add(id TransactionID) {
	index, found := s.findBucket(id)
	if !found {
		bucket := transactionBucket{period: uint64(id.Deadline >> bucketShift)}
		if index > 0 {
			// The previous period predicts the size, which saves growing the slice.
			bucket.ids = make([]TransactionID, 0, len(s.buckets[index-1].ids)*9/8)
		}
		s.buckets = slices.Insert(s.buckets, index, bucket)
	}
	s.buckets[index].ids = append(s.buckets[index].ids, id)
}

// Contains reports whether id was added and has not been expired.
func (s *TransactionSet) Contains(id TransactionID) bool {
	index, found := s.findBucket(id)
	if !found {
		return false
	}
	bucket := &s.buckets[index]
	if len(bucket.ids) > maxUnfilteredCount {
		bucket.updateFilter()
		if word, mask := bucket.findFilterBits(id); *word&mask != mask {
			return false
		}
	}
	// A re-sent request is usually recent.
	for _, added := range slices.Backward(bucket.ids) {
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
	for expiredCount < len(s.buckets) && s.buckets[expiredCount].period < uint64(threshold>>bucketShift) {
		expiredCount++
	}
	s.buckets = slices.Delete(s.buckets, 0, expiredCount)
}

// Code implements codec.Value.
func (s *TransactionSet) Code(c *codec.Codec) {
	codec.Slice(c, &s.buckets, func(bucket *transactionBucket, c *codec.Codec) {
		codec.Uint(c, &bucket.period)
		// A busy group has 100,000 IDs, and its event loop waits for their encoding.
		codec.Words(c, &bucket.ids)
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
