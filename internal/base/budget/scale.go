package budget

const (
	// FullMemoryBytes is the memory from which a node has its budgets in full.
	FullMemoryBytes = 8 << 30
	// minMemoryBytes is the memory below which the budgets stop shrinking, because requests of the maximum size would fill them.
	minMemoryBytes = 1 << 30
)

// Scale reduces the budgets of a node in proportion to its memory. The zero value reduces nothing.
type Scale struct{ missingMemoryBytes uint64 }

// MakeScale returns the Scale of a node with memoryBytes.
func MakeScale(memoryBytes uint64) Scale {
	return Scale{missingMemoryBytes: FullMemoryBytes - min(max(memoryBytes, minMemoryBytes), FullMemoryBytes)}
}

// ReduceBytes returns the node's part of a budget of fullBytes, which is at most 1 GiB.
func (s Scale) ReduceBytes(fullBytes int) int {
	return int(uint64(fullBytes) * (FullMemoryBytes - s.missingMemoryBytes) / FullMemoryBytes)
}
