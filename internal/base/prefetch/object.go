package prefetch

import "unsafe"

const lineBytes = 64

// LoadObject is LoadLine for every cache line of *object.
func LoadObject[T any](object *T) {
	for offset := uintptr(0); offset < unsafe.Sizeof(*object); offset += lineBytes {
		loadLine(unsafe.Add(unsafe.Pointer(object), offset))
	}
	loadLine(unsafe.Add(unsafe.Pointer(object), unsafe.Sizeof(*object)-1))
}
