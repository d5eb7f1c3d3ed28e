package bufferpool

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestLiveCopiesKeepTheirContent(t *testing.T) {
	var pool Pool
	var copies, expected [32][]byte
	random := rand.New(rand.NewPCG(1, 1))
	for step := range 5000 {
		index := random.IntN(len(copies))
		if !bytes.Equal(copies[index], expected[index]) {
			t.Fatalf("step=%d: the copy of byte_count=%d has changed", step, len(expected[index]))
		}
		pool.FreeBytes(copies[index])
		expected[index] = bytes.Repeat([]byte{byte(step)}, 1<<random.IntN(maxSizeClass+2)+random.IntN(3)-1)
		copies[index] = pool.CopyBytes(expected[index])
	}
}

func TestFreedBufferIsReused(t *testing.T) {
	var pool Pool
	data := make([]byte, 300)
	if allocationCount := testing.AllocsPerRun(10, func() { pool.FreeBytes(pool.CopyBytes(data)) }); allocationCount != 0 {
		t.Errorf("allocation_count=%v, expected 0", allocationCount)
	}
}

func TestLargeBufferKeepsItsContentWhenItGrows(t *testing.T) {
	// A sync.Pool may drop any buffer, so several rounds are needed to see a reuse.
	hasGrown := false
	for range 100 {
		FreeLarge(make([]byte, 2*MinLargeBytes))
		grown := GrowLarge([]byte("header"), MinLargeBytes)
		if hasGrown = hasGrown || cap(grown) > MinLargeBytes; string(grown) != "header" {
			t.Fatalf("content=%.10q, expected the original", grown)
		}
	}
	if !hasGrown {
		t.Error("no freed buffer was reused")
	}
}
