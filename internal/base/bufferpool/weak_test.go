package bufferpool

import (
	"runtime"
	"runtime/debug"
	"testing"
	"unsafe"
)

func TestWeakPoolReusesOnlyABufferOfASimilarSize(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	const capacity = 6 * minWeakBytes
	for byteCount, isReuseExpected := range map[int]bool{capacity: true, capacity * 2 / 3: true, capacity / 2: false, capacity + 1: false} {
		var pool WeakPool
		freed, prefix := make([]byte, capacity), "header"
		pool.Free(freed)
		grown := pool.Grow([]byte(prefix), byteCount-len(prefix))
		if string(grown) != prefix || cap(grown) < byteCount {
			t.Errorf("content=%q and capacity=%d, expected %q and at least byte_count=%d", grown, cap(grown), prefix, byteCount)
		}
		if isReused := unsafe.SliceData(grown) == unsafe.SliceData(freed); isReused != isReuseExpected {
			t.Errorf("is_reused=%t for byte_count=%d, expected %t", isReused, byteCount, isReuseExpected)
		}
		if unsafe.SliceData(pool.Grow(nil, byteCount)) == unsafe.SliceData(grown) {
			t.Errorf("two calls with byte_count=%d returned one buffer", byteCount)
		}
	}
}

func TestWeakPoolRetainsNothingAfterACollection(t *testing.T) {
	var pool WeakPool
	pool.Free(make([]byte, minWeakBytes))
	runtime.GC()
	if buffer := pool.takeBuffer(minWeakBytes); buffer != nil {
		t.Errorf("the pool kept a buffer of capacity=%d", cap(buffer))
	}
}
