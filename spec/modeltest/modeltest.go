package modeltest

import (
	"flag"
	"testing"

	"github.com/lemonfield-pay/parakv/spec/search"
)

// The state limits bound memory, at up to 400 bytes per state.
const (
	maxStateCount      = 4_000_000
	maxLargeStateCount = 60_000_000
)

var isLarge = flag.Bool("large", false, "also search the models with large bounds, which takes minutes and gigabytes")

// SkipUnlessLarge skips the test unless the -large flag is set.
func SkipUnlessLarge(t *testing.T) {
	t.Helper()
	if !*isLarge {
		t.Skip("large bounds need the -large flag")
	}
}

// RequireNoViolation fails the test unless every property holds in every state.
func RequireNoViolation[S comparable](t *testing.T, model search.Model[S]) {
	t.Helper()
	if found := exploreModel(t, model); found != nil {
		t.Fatal(found)
	}
}

// RequireViolation fails the test unless the shortest counterexample violates expected.
func RequireViolation[S comparable](t *testing.T, model search.Model[S], expected search.Property) {
	t.Helper()
	found := exploreModel(t, model)
	if found == nil || found.Property != expected {
		t.Fatalf("expected a violation of %q, found %v", expected, found)
	}
	t.Log(found)
}

func exploreModel[S comparable](t *testing.T, model search.Model[S]) *search.Counterexample {
	t.Helper()
	stateLimit := maxStateCount
	if *isLarge {
		stateLimit = maxLargeStateCount
	}
	result, err := search.Explore(model, stateLimit)
	if err != nil {
		t.Fatal(err)
	}
	t.Logf("state_count=%d step_count=%d", result.StateCount, result.StepCount)
	return result.Counterexample
}
