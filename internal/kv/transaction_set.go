package kv

import (
	"cmp"
	"slices"

	"github.com/lemonfield-pay/parakv/internal/codec"
	"github.com/lemonfield-pay/parakv/internal/hlc"
)

const (
	// bucketShift groups deadlines into periods of about one second.
	bucketShift = 32
	// maxUnindexedCount is the bucket size up to which a lookup scans linearly.
	maxUnindexedCount = 32
)

// TransactionSet holds transaction IDs until their deadlines pass. Add only
// appends, so a follower, which never calls Contains, builds no hash index.
type TransactionSet struct {
	buckets []transactionBucket // sorted by period
}

type transactionBucket struct {
	period uint64
	ids    []TransactionID
	// index holds ids[:indexedCount].
	index        map[TransactionID]struct{}
	indexedCount int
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
		s.buckets = slices.Insert(s.buckets, index, transactionBucket{period: uint64(id.Deadline >> bucketShift)})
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
	if len(bucket.ids) <= maxUnindexedCount {
		return slices.Contains(bucket.ids, id)
	}
	if bucket.index == nil {
		bucket.index = make(map[TransactionID]struct{}, len(bucket.ids))
	}
	for _, added := range bucket.ids[bucket.indexedCount:] {
		bucket.index[added] = struct{}{}
	}
	bucket.indexedCount = len(bucket.ids)
	_, found = bucket.index[id]
	return found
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
		codec.Slice(c, &bucket.ids, (*TransactionID).Code)
	})
}
