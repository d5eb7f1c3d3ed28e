// Package int128 has the signed 128-bit integer of adds, and its decimal text. Unlike
// math/big it never allocates. It holds no state, and any goroutine may call it.
package int128
