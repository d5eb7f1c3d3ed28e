package invariants

const (
	poisonByte = 0xdb
	// maxCopyBytes keeps the source of each copy in the L1 cache.
	maxCopyBytes = 16 << 10
)

// PoisonBytes overwrites a buffer that is about to be reused, so that a remaining
// reference to it reads garbage at once and not only under load.
func PoisonBytes(buffer []byte) {
	if !Enabled || len(buffer) == 0 {
		return
	}
	// A loop over single bytes would take over 40% of the simulation's CPU time.
	buffer[0] = poisonByte
	for filledBytes := 1; filledBytes < len(buffer); {
		filledBytes += copy(buffer[filledBytes:], buffer[:min(filledBytes, maxCopyBytes)])
	}
}
