package main

import (
	"slices"
	"testing"
	"testing/synctest"
)

func TestLanesAreDisjointAndGrantedInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := newCorePool([]int{3, 5, 8})
		granted := make(chan []int, 4)
		requestLane := func(coreCount int) {
			go func() {
				lane, _ := pool.acquireLane(t.Context(), coreCount)
				granted <- lane
			}()
			synctest.Wait()
		}
		requireGranted := func(expected ...[]int) {
			t.Helper()
			synctest.Wait()
			var lanes [][]int
			for len(granted) > 0 {
				lanes = append(lanes, <-granted)
			}
			if !slices.EqualFunc(lanes, expected, slices.Equal) {
				t.Fatalf("lanes=%v, expected %v", lanes, expected)
			}
		}
		for _, coreCount := range []int{2, 1, 100, 1} {
			requestLane(coreCount)
		}
		requireGranted([]int{3, 5}, []int{8})
		pool.releaseLane([]int{8})
		requireGranted()
		pool.releaseLane([]int{3, 5})
		requireGranted([]int{3, 5, 8})
		pool.releaseLane([]int{3, 5, 8})
		requireGranted([]int{3})
	})
}
