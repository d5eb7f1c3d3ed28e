// Package pagecache makes the next read of a file reach the disk. It holds no state, and
// any goroutine other than an event loop may call it.
package pagecache
