package pointread

import (
	"container/list"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Cache is the memory that the tables of one store share.
type Cache struct {
	fs vfs.FS
	// blockOptions has the handle of the block cache.
	blockOptions block.ReaderOptions
	pages        pageCache
}

// NewCache keeps index and data blocks in blocks, and up to filterBytes of filter pages by itself.
func NewCache(fs vfs.FS, blocks *pebble.Cache, filterBytes int64) *Cache {
	c := &Cache{fs: fs, pages: pageCache{maxPageCount: max(int(filterBytes/filterPageBytes), 1)}}
	c.blockOptions.CacheOpts.CacheHandle = blocks.NewHandle()
	return c
}

// Close follows the last use of all tables.
func (c *Cache) Close() { c.blockOptions.CacheOpts.CacheHandle.Close() }

// pageCache evicts filter pages by the CLOCK algorithm. A lookup tests one page in each sorted run, so the
// pages of small runs are used far more often than those of the largest one. A hit takes no lock.
type pageCache struct {
	maxPageCount int

	// mutex guards the fields below, and all changes of filterPage.data.
	mutex     sync.Mutex
	pageCount int
	// filters has the []filterPage of each open table. The clock's hand is at handIndex of the first one.
	filters   list.List
	handIndex int
}

func (c *pageCache) addFilter(pages []filterPage) *list.Element {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.filters.PushBack(pages)
}

func (c *pageCache) removeFilter(element *list.Element) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	pages := c.filters.Remove(element).([]filterPage)
	for index := range pages {
		c.evictPage(&pages[index])
	}
}

// insertPage takes a page of a filter that was added.
func (c *pageCache) insertPage(page *filterPage, data *pageData) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if page.data.Load() != nil {
		return
	}
	for c.pageCount >= c.maxPageCount {
		c.advanceHand()
	}
	page.data.Store(data)
	c.pageCount++
}

func (c *pageCache) advanceHand() {
	pages := c.filters.Front().Value.([]filterPage)
	if c.handIndex >= len(pages) {
		c.filters.MoveToBack(c.filters.Front())
		c.handIndex = 0
		return
	}
	page := &pages[c.handIndex]
	c.handIndex++
	if page.isReferenced.Load() {
		page.isReferenced.Store(false)
	} else {
		c.evictPage(page)
	}
}

func (c *pageCache) evictPage(page *filterPage) {
	if page.data.Load() != nil {
		page.data.Store(nil)
		c.pageCount--
	}
}
