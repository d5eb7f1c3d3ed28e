// Package locktable owns a leaseholder's locks, both proposed and replicated,
// and the requests that wait for them. A Table belongs to one event loop.
//
// invariants.go checks these:
//
//   - T1. The locks on a key are compatible with each other, except that an exclusive one may follow committed or revoked ones.
//   - T2. Their lock timestamps ascend in the order of acquisition, on which reads rely.
//   - T3. The bounds of a key span all its pending adds, and enforce the limits of each.
//   - T4. The table lists each key of an owner.
//   - T5. A request waits for a transaction other than its own, or behind an older claim. Only one in a transaction claims a key.
package locktable
