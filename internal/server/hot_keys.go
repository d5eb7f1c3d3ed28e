package server

import (
	"bytes"
	"cmp"
	"slices"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// hotKeyCounter finds the keys that recur in samples of a node's locks.
type hotKeyCounter map[string]*keyUsage

type keyUsage struct {
	// transactionIDs keeps one long-lived lock from counting in every sample.
	transactionIDs map[string]bool
	maxWaiterCount uint32
}

func (c hotKeyCounter) addUse(key, transactionID []byte) *keyUsage {
	usage := c[string(key)]
	if usage == nil {
		usage = &keyUsage{transactionIDs: map[string]bool{}}
		c[string(key)] = usage
	}
	if len(transactionID) > 0 {
		usage.transactionIDs[string(transactionID)] = true
	}
	return usage
}

func (c hotKeyCounter) addSample(sample *parakvv1.ListLocksResponse) {
	for _, holder := range sample.Holders {
		for _, lock := range holder.Locks {
			c.addUse(lock.Key, holder.TransactionId)
		}
	}
	waiterCounts := map[*keyUsage]uint32{}
	for _, wait := range sample.Waits {
		usage := c.addUse(wait.Key, wait.TransactionId)
		waiterCounts[usage]++
		usage.maxWaiterCount = max(usage.maxWaiterCount, waiterCounts[usage])
	}
}

// listHottest returns up to limit keys that had several transactions or a waiter.
func (c hotKeyCounter) listHottest(limit int) (hotKeys []*parakvv1.HotKey) {
	for key, usage := range c {
		if len(usage.transactionIDs) > 1 || usage.maxWaiterCount > 0 {
			hotKeys = append(hotKeys, &parakvv1.HotKey{Key: []byte(key), TransactionCount: uint32(len(usage.transactionIDs)), MaxWaiterCount: usage.maxWaiterCount})
		}
	}
	slices.SortFunc(hotKeys, func(left, right *parakvv1.HotKey) int {
		return cmp.Or(cmp.Compare(right.TransactionCount+right.MaxWaiterCount, left.TransactionCount+left.MaxWaiterCount), bytes.Compare(left.Key, right.Key))
	})
	return hotKeys[:min(len(hotKeys), limit)]
}
