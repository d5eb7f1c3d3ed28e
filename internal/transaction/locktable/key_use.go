package locktable

// IsKeyInUse reports whether any transaction has a lock or a claim on key, or on a span that contains it.
// That includes a committed lock whose version is not stored yet, which FindLockBlocker may ignore.
func (t *Table) IsKeyInUse(key []byte) bool {
	return t.findKey(key) != nil || t.spans.findOtherLock(nil, key) != nil || t.spanClaims.findOtherLock(nil, key) != nil
}
