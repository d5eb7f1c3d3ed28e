package history

import "slices"

// graph is a directed graph on the vertices 0 to len(successors)-1.
type graph struct {
	successors, predecessors [][]int32
}

func newGraph(vertexCount int) *graph {
	return &graph{make([][]int32, vertexCount), make([][]int32, vertexCount)}
}

func (g *graph) addEdge(from, to int) {
	g.successors[from] = append(g.successors[from], int32(to))
	g.predecessors[to] = append(g.predecessors[to], int32(from))
}

// findCycles returns one cycle from each strongly connected component that has
// two vertices below firstAuxiliary. A cycle lists only such vertices.
func (g *graph) findCycles(firstAuxiliary int) [][]int {
	components := g.labelComponents()
	firstMembers := make([]int, len(components))
	memberCounts := make([]int, len(components))
	var cycles [][]int
	for vertex, component := range components[:firstAuxiliary] {
		switch memberCounts[component]++; memberCounts[component] {
		case 1:
			firstMembers[component] = vertex
		case 2:
			first := firstMembers[component]
			cycle := append(g.findPath(first, vertex, components), g.findPath(vertex, first, components)...)
			cycles = append(cycles, slices.DeleteFunc(cycle, func(member int) bool { return member >= firstAuxiliary }))
		}
	}
	return cycles
}

// labelComponents maps each vertex to one member of its strongly connected
// component, by Kosaraju's algorithm. It is iterative because a path can have
// millions of vertices.
func (g *graph) labelComponents() []int32 {
	vertexCount := len(g.successors)
	visited := make([]bool, vertexCount)
	nextEdges := make([]int32, vertexCount)
	var postorder, stack []int32
	for root := range int32(vertexCount) {
		if !visited[root] {
			visited[root], stack = true, append(stack, root)
		}
		for len(stack) > 0 {
			vertex := stack[len(stack)-1]
			if int(nextEdges[vertex]) == len(g.successors[vertex]) {
				postorder, stack = append(postorder, vertex), stack[:len(stack)-1]
				continue
			}
			next := g.successors[vertex][nextEdges[vertex]]
			nextEdges[vertex]++
			if !visited[next] {
				visited[next], stack = true, append(stack, next)
			}
		}
	}
	components := make([]int32, vertexCount)
	labelled := make([]bool, vertexCount)
	for _, root := range slices.Backward(postorder) {
		for stack = append(stack, root); len(stack) > 0; {
			vertex := stack[len(stack)-1]
			stack = stack[:len(stack)-1]
			if !labelled[vertex] {
				labelled[vertex], components[vertex] = true, root
				stack = append(stack, g.predecessors[vertex]...)
			}
		}
	}
	return components
}

// findPath returns a shortest path between two vertices of one component,
// without its last vertex.
func (g *graph) findPath(from, to int, components []int32) []int {
	nextHops := map[int]int{to: to}
	for queue := []int{to}; len(queue) > 0; queue = queue[1:] {
		for _, previous := range g.predecessors[queue[0]] {
			if _, reached := nextHops[int(previous)]; !reached && components[previous] == components[to] {
				nextHops[int(previous)] = queue[0]
				queue = append(queue, int(previous))
			}
		}
	}
	var path []int
	for vertex := from; vertex != to; vertex = nextHops[vertex] {
		path = append(path, vertex)
	}
	return path
}
