// Package bulk is the client side of the path that backup, restore, import and
// export share. It reads pages of a snapshot and writes small transactions, many
// at a time, through the public client. Every request is routed by key and takes
// the ordinary locks, so ranges may split and move meanwhile, and concurrent
// transactions keep every guarantee.
//
// All exported methods are safe for concurrent use.
package bulk
