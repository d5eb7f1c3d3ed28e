package hashtable

// maxFreeCount bounds the memory that a FreeList keeps after a burst.
const maxFreeCount = 4096

// FreeList recycles the objects that a Table points to. It returns the most
// recently freed one, which is likely still in the cache.
type FreeList[T any] struct {
	items []*T
}

// Take returns a new object, or a freed one as it was left.
func (f *FreeList[T]) Take() *T {
	last := len(f.items) - 1
	if last < 0 {
		return new(T)
	}
	item := f.items[last]
	f.items[last], f.items = nil, f.items[:last]
	return item
}

// Free takes an object that nothing uses any more.
func (f *FreeList[T]) Free(item *T) {
	if len(f.items) < maxFreeCount {
		f.items = append(f.items, item)
	}
}
