package transport

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestReleaseHeapRemovesTheEarliest(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var heap releaseHeap
		var model []time.Duration
		add := func(t *rapid.T) {
			due := time.Duration(rapid.IntRange(0, 50).Draw(t, "due"))
			heap.add(release{due: due})
			model = append(model, due)
		}
		t.Repeat(map[string]func(*rapid.T){"add": add, "add and remove": func(t *rapid.T) {
			add(t)
			slices.Sort(model)
			if actual := heap.removeEarliest().due; actual != model[0] {
				t.Fatalf("due=%d, expected %d", actual, model[0])
			}
			model = model[1:]
		}})
	})
}
