package localcluster

import (
	"slices"
	"testing"
)

func TestAddedNodeGetsNoCoreOfARunningNode(t *testing.T) {
	cores := make([]int, 32)
	for index := range cores {
		cores[index] = index
	}
	initial, grown := Options{NodeCount: 9}, Options{NodeCount: 18, AddedPorts: make([]int, 9)}
	var dedicated []string
	for number := 1; number <= initial.NodeCount; number++ {
		dedicated = append(dedicated, initial.divideCores(cores, len(cores)).listArguments(Node{Number: number})...)
	}
	if len(dedicated) != 18 {
		t.Fatalf("arguments=%q, expected two cores for each initial node", dedicated)
	}
	for number := initial.NodeCount + 1; number <= grown.NodeCount; number++ {
		for _, argument := range grown.divideCores(cores, len(cores)).listArguments(Node{Number: number}) {
			if slices.Contains(dedicated, argument) {
				t.Errorf("node %d has argument=%q, which a running node has too", number, argument)
			}
		}
	}
}
