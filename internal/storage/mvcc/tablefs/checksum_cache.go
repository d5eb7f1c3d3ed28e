package tablefs

import (
	"container/list"
	"sync"
)

// checksumCache bounds the memory of the open tables' checksum lists, which is about 1/1,000 of their size.
// It evicts by the CLOCK algorithm, so a hit takes no lock. A table reads an evicted list again on its next use.
type checksumCache struct {
	maxBytes int

	// mutex guards the fields below, and CheckedTable.element and all changes of CheckedTable.list.
	mutex     sync.Mutex
	usedBytes int
	// tables has the *CheckedTable of each list in memory. The clock's hand is at the first one.
	tables list.List
}

// insertList keeps the list of table even if that alone exceeds maxBytes.
func (c *checksumCache) insertList(table *CheckedTable, checksums ChecksumList) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if table.element != nil {
		return
	}
	for c.usedBytes+len(checksums) > c.maxBytes && c.tables.Len() > 0 {
		oldest := c.tables.Front().Value.(*CheckedTable)
		if oldest.isReferenced.Swap(false) {
			c.tables.MoveToBack(oldest.element)
		} else {
			c.evictList(oldest)
		}
	}
	table.list.Store(&checksums)
	table.element = c.tables.PushBack(table)
	c.usedBytes += len(checksums)
}

func (c *checksumCache) removeList(table *CheckedTable) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if table.element != nil {
		c.evictList(table)
	}
}

func (c *checksumCache) evictList(table *CheckedTable) {
	c.usedBytes -= len(*table.list.Swap(nil))
	c.tables.Remove(table.element)
	table.element = nil
}
