package history

// maximumTree is a segment tree of one timestamp per key index. It finds the
// keys of an interval that are above a threshold in logarithmic time per key.
type maximumTree struct {
	leafCount int
	// nodes[1] is the root, and the children of nodes[i] are nodes[2i] and nodes[2i+1].
	nodes []Timestamp
}

func newMaximumTree(keyCount int) *maximumTree {
	leafCount := 1
	for leafCount < keyCount {
		leafCount *= 2
	}
	return &maximumTree{leafCount, make([]Timestamp, 2*leafCount)}
}

func (m *maximumTree) getTimestamp(key int) Timestamp { return m.nodes[m.leafCount+key] }

func (m *maximumTree) setTimestamp(key int, timestamp Timestamp) {
	for node := m.leafCount + key; node > 0 && m.nodes[node] != timestamp; node /= 2 {
		m.nodes[node] = timestamp
		timestamp = max(timestamp, m.nodes[node^1])
	}
}

// appendKeysAbove appends, in order, the keys whose timestamp exceeds threshold.
func (m *maximumTree) appendKeysAbove(found []int, keys interval, threshold Timestamp) []int {
	var visitNode func(node, first, end int)
	visitNode = func(node, first, end int) {
		switch {
		case m.nodes[node] <= threshold || end <= keys.first || keys.end <= first:
		case node >= m.leafCount:
			found = append(found, first)
		default:
			visitNode(2*node, first, (first+end)/2)
			visitNode(2*node+1, (first+end)/2, end)
		}
	}
	visitNode(1, 0, m.leafCount)
	return found
}
