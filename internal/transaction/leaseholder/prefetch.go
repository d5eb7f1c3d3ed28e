package leaseholder

import (
	"github.com/lemonfield-pay/parakv/internal/base/prefetch"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
)

// The functions in this file start the cache misses of a whole batch before its first item
// is handled, so that they overlap. They have no other effect.

// maxPrefetchCount keeps the prefetched items within the cache.
const maxPrefetchCount = 256

func (l *Leaseholder) prefetchPrepares(batch *wire.PrepareBatch) {
	keyCount := 0
	for index := range batch.Items {
		prepare := &batch.Items[index].Prepare
		l.participants.PrefetchSlot(prepare.Transaction.ID.Hash())
		l.state.PrefetchTransaction(prepare.Transaction.ID)
		for position := 0; position < len(prepare.Writes) && keyCount < maxPrefetchCount; position++ {
			write := &prepare.Writes[position]
			keyCount++
			if l.locks.PrefetchKey(write.Key); write.Requires != 0 {
				l.state.PrefetchKey(write.Key)
			}
		}
	}
}

func (l *Leaseholder) prefetchReads(keys [][]byte) {
	if len(keys) > 1 {
		for _, key := range keys[:min(len(keys), maxPrefetchCount)] {
			l.state.PrefetchKey(key)
		}
	}
}

func (l *Leaseholder) prefetchResolutions(commands []command.Resolve) {
	for index := range commands {
		l.participants.PrefetchSlot(commands[index].ID.Hash())
	}
	for index := range commands {
		if p := l.participants.PeekValue(commands[index].ID.Hash()); p != nil {
			prefetch.LoadObject(p)
		}
	}
}

func (l *Leaseholder) prefetchApplied(commands []proposedCommand) {
	l.prefetchedOwners = l.prefetchedOwners[:0]
	for _, applied := range commands[:min(len(commands), maxPrefetchCount)] {
		if p := applied.participant; applied.releasesLocks {
			prefetch.LoadObject(p)
			l.prefetchedOwners = append(l.prefetchedOwners, &p.Owner)
		} else {
			prefetch.LoadLine(&p.useCount)
			prefetch.LoadLine(&p.commitTimestamp)
		}
	}
	l.locks.PrefetchRelease(l.prefetchedOwners)
}
