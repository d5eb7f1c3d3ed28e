package leaseholder_test

import (
	"runtime"
	"strconv"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

func measureLiveBytes() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

func TestEndedTermsLeaveNoLocksInMemory(t *testing.T) {
	const termCount, keyCount, maxGrowthBytes = 20, 5000, 2 << 20
	g := startGroup(t)
	var writes []kv.Write
	for index := range keyCount {
		writes = append(writes, makePut(strconv.Itoa(index), "value"))
	}
	g.replicatePrepare(g.makePrepare(writes...))
	g.startTerm()
	initialBytes := measureLiveBytes()
	for range termCount {
		g.startTerm()
	}
	if growthBytes := measureLiveBytes() - initialBytes; growthBytes > maxGrowthBytes {
		t.Errorf("growth_bytes=%d after term_count=%d, expected at most %d", growthBytes, termCount, maxGrowthBytes)
	}
	g.requirePending(g.sendRequest(makeFreshRead("0")))
}
