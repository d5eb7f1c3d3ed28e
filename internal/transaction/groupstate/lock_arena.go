package groupstate

import (
	"github.com/lemonfield-pay/parakv/internal/base/hashtable"
	"github.com/lemonfield-pay/parakv/internal/base/invariants"
	"github.com/lemonfield-pay/parakv/internal/base/prefetch"
)

const (
	statesPerChunk    = 32
	chunkLockBytes    = 5 << 10
	maxArenaLockBytes = 1 << 10
)

// lockArena allocates the states and first locks of transactions that are about to be resolved.
// They are resolved in about the order of their arrival, so both passes read adjacent memory.
type lockArena struct {
	current    *lockChunk
	freeChunks hashtable.FreeList[lockChunk]
}

type lockChunk struct {
	stateCount, liveCount, usedBytes int
	states                           [statesPerChunk]transactionState
	locks                            [chunkLockBytes]byte
}

// allocateState returns a zero state, its chunk, and a copy of encoded.
func (a *lockArena) allocateState(encoded []byte) (*transactionState, *lockChunk, []byte) {
	c := a.current
	if c == nil || c.stateCount == statesPerChunk || c.usedBytes+len(encoded) >= chunkLockBytes {
		if c != nil {
			a.releaseChunk(c)
		}
		c = a.freeChunks.Take()
		c.stateCount, c.liveCount, c.usedBytes, a.current = 0, 1, 0, c
	}
	// An odd capacity keeps the buffer pool from taking the copy.
	e, lock := &c.states[c.stateCount], append(c.locks[c.usedBytes:][:0:len(encoded)|1], encoded...)
	c.stateCount, c.liveCount, c.usedBytes = c.stateCount+1, c.liveCount+1, c.usedBytes+cap(lock)
	prefetch.LoadBytes(c.locks[c.usedBytes:min(c.usedBytes+192, chunkLockBytes)])
	return e, c, lock
}

func (a *lockArena) releaseChunk(c *lockChunk) {
	if c.liveCount--; c.liveCount == 0 {
		invariants.PoisonBytes(c.locks[:])
		a.freeChunks.Free(c)
	}
}
