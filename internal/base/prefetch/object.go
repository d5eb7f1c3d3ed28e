package prefetch

import "unsafe"

// LoadObject is LoadLine for every cache line of *object.
func LoadObject[T any](object *T) { loadLines(unsafe.Pointer(object), unsafe.Sizeof(*object)) }
