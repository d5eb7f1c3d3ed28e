package search

import "slices"

type edge struct{ from, to stateIndex }

// findStuckState returns the state nearest to the initial one from which the
// edges lead to no final state.
func (g *graph[S]) findStuckState(isFinal func(S) bool) (stateIndex, bool) {
	// The edges into each state form a linked list. Links are edge indexes plus one.
	firstLinks, nextLinks := make([]uint32, len(g.states)), make([]uint32, len(g.edges))
	for index, e := range g.edges {
		nextLinks[index], firstLinks[e.to] = firstLinks[e.to], uint32(index+1)
	}
	canFinish := make([]bool, len(g.states))
	var queue []stateIndex
	for index, state := range g.states {
		if isFinal(state) {
			canFinish[index], queue = true, append(queue, stateIndex(index))
		}
	}
	for ; len(queue) > 0; queue = queue[1:] {
		for link := firstLinks[queue[0]]; link != 0; link = nextLinks[link-1] {
			if from := g.edges[link-1].from; !canFinish[from] {
				canFinish[from], queue = true, append(queue, from)
			}
		}
	}
	stuck := slices.Index(canFinish, false)
	return stateIndex(stuck), stuck >= 0
}
