package pointread

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"

	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/tablefs"
)

func makeRandomKeys(keyCount int) (keys [][]byte) {
	source := rand.NewChaCha8([32]byte{})
	for index := range keyCount {
		key := make([]byte, 1+index%23)
		_, _ = source.Read(key)
		keys = append(keys, key)
	}
	return keys
}

func encodeFilter(keys [][]byte) []byte {
	writer := tablefs.FilterPolicy.NewWriter(pebble.TableFilter)
	for _, key := range keys {
		writer.AddKey(key)
	}
	return writer.Finish(nil)
}

// openTestFilter also returns the bytes of the filter's file.
func openTestFilter(content []byte, cache *pageCache) (filter pagedFilter, stored []byte, err error) {
	checksummer := block.Checksummer{Type: tablefs.ChecksumType}
	trailer := block.MakeTrailer(0, checksummer.Checksum(content, 0))
	stored = append(bytes.Clone(content), trailer[:]...)
	filter, err = openFilter(bytes.NewReader(stored), block.Handle{Length: uint64(len(content))}, cache)
	return filter, stored, err
}

func TestPagedFilterMatchesPebblesWithinItsMemoryLimit(t *testing.T) {
	keys := makeRandomKeys(40_000)
	for _, keyCount := range []int{0, 1, 20_000} {
		content, cache := encodeFilter(keys[:keyCount]), &pageCache{maxPageCount: 3}
		filter, _, err := openTestFilter(content, cache)
		if err != nil {
			t.Fatal(err)
		}
		for _, key := range keys {
			actual, err := filter.mayContain(&Lookup{hash: hashPrefix(key)})
			expected := tablefs.FilterPolicy.MayContain(pebble.TableFilter, content, key)
			if err != nil || actual != expected || cache.pageCount > cache.maxPageCount {
				t.Fatalf("key=%x: may_contain=%t error=%v page_count=%d, expected %t and at most %d pages", key, actual, err, cache.pageCount, expected, cache.maxPageCount)
			}
		}
		filter.releasePages()
		if cache.pageCount != 0 {
			t.Errorf("page_count=%d after the release, expected 0", cache.pageCount)
		}
	}
}

func TestDamagedPageNeverHidesAKey(t *testing.T) {
	keys := makeRandomKeys(20_000)
	filter, stored, err := openTestFilter(encodeFilter(keys), &pageCache{maxPageCount: 1})
	if err != nil {
		t.Fatal(err)
	}
	clear(stored[:512])
	errorCount := 0
	for _, key := range keys {
		mayContain, err := filter.mayContain(&Lookup{hash: hashPrefix(key)})
		if err != nil {
			errorCount++
		} else if !mayContain {
			t.Fatalf("key=%x is absent from the filter, expected an error", key)
		}
	}
	if errorCount == 0 {
		t.Error("error_count=0, expected the damaged page to be read")
	}
}

func FuzzFilterBlock(f *testing.F) {
	f.Add(encodeFilter(makeRandomKeys(100)), uint32(7))
	f.Fuzz(func(t *testing.T, content []byte, hash uint32) {
		filter, _, err := openTestFilter(content, &pageCache{maxPageCount: 1})
		if err != nil {
			return
		}
		if _, err := filter.mayContain(&Lookup{hash: hash}); err != nil {
			t.Errorf("error=%v, expected none from a filter that opened", err)
		}
	})
}
