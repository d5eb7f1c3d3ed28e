package admission

import (
	"slices"
	"strings"
	"testing"
	"time"
)

func TestRetriesStartInTheirOrderBeforeFirstAttempts(t *testing.T) {
	controller := NewController[string](minWindow)
	for _, request := range []string{"retry 1", "first 1", "first 2", "retry 2", "first 3", "retry 3"} {
		if controller.Enqueue(0, request, time.Minute); strings.HasPrefix(request, "retry") {
			controller.MarkLastAsRetry()
		}
	}
	var started []string
	for controller.CanStartNext() {
		started = append(started, controller.StartNext())
	}
	if expected := []string{"retry 1", "retry 2", "retry 3", "first 1", "first 2", "first 3"}; !slices.Equal(started, expected) {
		t.Errorf("started=%q, expected %q", started, expected)
	}
}
