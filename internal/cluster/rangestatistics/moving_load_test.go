package rangestatistics

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
)

func TestRangeIsSplitByLoadOnlyAheadOfAMovingHotSpot(t *testing.T) {
	const commitCount, windowKeyCount, firstNumber = 2000, 100_000, 500_000
	random := rand.New(rand.NewPCG(1, 1))
	// makeWindow returns a new key and a recent one.
	makeWindow := func(prefix string, number, direction int) []string {
		return []string{fmt.Sprint(prefix, firstNumber+direction*number), fmt.Sprint(prefix, firstNumber+direction*(number-random.IntN(windowKeyCount)))}
	}
	makeStationary := func(prefix string) string { return fmt.Sprint(prefix, firstNumber+random.IntN(windowKeyCount)) }
	for name, test := range map[string]struct {
		makeKeys      func(number int) []string
		isInitial     bool
		expectedStart string
		hasQuantiles  bool
	}{
		"ascending":        {makeKeys: func(n int) []string { return makeWindow("p/", n, 1) }},
		"descending":       {makeKeys: func(n int) []string { return makeWindow("p/", n, -1) }},
		"below other keys": {makeKeys: func(n int) []string { return append(makeWindow("p/", n, 1), makeStationary("q/")) }, expectedStart: "q/500"},
		"above other keys": {makeKeys: func(n int) []string { return append(makeWindow("p/", n, -1), makeStationary("o/")) }, expectedStart: "o/599"},
		"initial range":    {makeKeys: func(n int) []string { return makeWindow("p/", n, 1) }, isInitial: true, expectedStart: "p/", hasQuantiles: true},
		"sharded":          {makeKeys: func(n int) []string { return makeWindow(fmt.Sprint("p/", n%4, "/"), n, 1) }, expectedStart: "p/", hasQuantiles: true},
		"stationary":       {makeKeys: func(int) []string { return []string{makeStationary("p/"), makeStationary("p/"), "p/6"} }, expectedStart: "p/", hasQuantiles: true},
	} {
		d := buildDirectory(t, directory.Layout{RangeCount: 1})
		if !test.isInitial {
			d = d.MakeSuccessor()
			if _, err := d.SplitRanges([]byte("z")); err != nil {
				t.Fatal(err)
			}
		}
		var sampler Sampler
		for number := range commitCount {
			for _, key := range test.makeKeys(number) {
				sampler.ObserveKey([]byte(key), random)
			}
		}
		statistics, err := new(Estimator).Update(&fakeStore{}, d, []kv.GroupID{1}, []Sample{sampler.TakeSample()}, time.Second)
		if err != nil {
			t.Fatal(err)
		}
		splitKey, hasQuantiles := string(statistics[0].LoadSplitKey), statistics[0].LoadQuantiles != nil
		if !strings.HasPrefix(splitKey, test.expectedStart) || (splitKey == "") != (test.expectedStart == "") || hasQuantiles != test.hasQuantiles {
			t.Errorf("%s: load_split_key=%q has_quantiles=%t, expected %q... and %t", name, splitKey, hasQuantiles, test.expectedStart, test.hasQuantiles)
		}
	}
}
