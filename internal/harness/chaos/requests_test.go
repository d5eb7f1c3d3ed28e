package chaos

import (
	"math/rand/v2"
	"strings"
	"testing"
)

// The history holds every scanned row, so it grows linearly only if a span's lists are bounded.
func TestListsPerSpanAreBoundedAtAnyRate(t *testing.T) {
	const requestCount, requestsPerAppend = 2_000_000, 20
	for _, rate := range []float64{500, 50_000} {
		r := &request{load: &load{rate: rate, ledger: ledger{keySpace: keySpace{partitions: []partition{{}}}}}, random: rand.New(rand.NewPCG(1, 2))}
		isCreated, listCounts := map[string]bool{}, map[string]int{}
		for ; r.sequence < requestCount; r.sequence += requestsPerAppend {
			key := r.sampleListKey()
			if prefix := key[:strings.LastIndex(key, "/")]; !isCreated[key] {
				isCreated[key] = true
				if listCounts[prefix]++; listCounts[prefix] > listsPerSet+activeListCount {
					t.Fatalf("rate=%v: span=%q has list_count=%d, expected at most %d", rate, prefix, listCounts[prefix], listsPerSet+activeListCount)
				}
			}
		}
	}
}
