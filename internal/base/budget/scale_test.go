package budget

import (
	"math"
	"testing"
)

func TestBudgetsFollowTheMemoryWithinBounds(t *testing.T) {
	const fullBytes = 512 << 20
	for memoryBytes, expectedBytes := range map[uint64]int{1: 64 << 20, 1 << 30: 64 << 20, 3 << 30: 192 << 20, 8 << 30: fullBytes, math.MaxUint64: fullBytes} {
		if actual := MakeScale(memoryBytes).ReduceBytes(fullBytes); actual != expectedBytes {
			t.Errorf("budget_bytes=%d for memory_bytes=%d, expected %d", actual, memoryBytes, expectedBytes)
		}
	}
	if actual := (Scale{}).ReduceBytes(fullBytes); actual != fullBytes {
		t.Errorf("budget_bytes=%d for the zero Scale, expected %d", actual, fullBytes)
	}
}
