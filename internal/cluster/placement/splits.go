package placement

import (
	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
)

func (r *round) hasFewRanges() bool {
	return len(r.Directory.Ranges) < rangesPerNode*len(r.Planner.members)
}

// splitRanges splits oversized ranges and those of a scatter. It halves a hot range only while the
// cluster has too few ranges or the range's leaseholder is overloaded.
func (r *round) splitRanges(s *clusterWeights) {
	d := r.Directory
	isScattering, isLoadUneven := r.scatter != nil || r.hotRangeSince != 0, r.isUneven(s, dimensionLoad)
	keys := map[directory.BoundaryOrigin][][]byte{directory.BoundaryByLoad: r.scatter.listSplitKeys()}
	for _, group := range r.next.Groups[1:] {
		report := r.groups[group.ID]
		if report == nil || group.IsRemoved() {
			continue
		}
		splitsForLoad := !isScattering && (r.hasFewRanges() || isLoadUneven && s.isOverloaded(r.getFinalSite(group.ID).leaseholder))
		for _, statistics := range report.Ranges {
			var key []byte
			origin := directory.BoundaryBySize
			if statistics.Bytes > d.Settings.MaxRangeBytes {
				key = statistics.SizeSplitKey
			}
			if key == nil && splitsForLoad && float64(statistics.KeysPerSecond) > s.hotLoad {
				key, origin = statistics.LoadSplitKey, directory.BoundaryByLoad
			}
			if key != nil && parakvv1.ValidateKey(key) == nil && d.Ranges[d.FindRangeIndex(key)].ID == statistics.Range {
				keys[origin] = append(keys[origin], key)
			}
		}
	}
	for _, origin := range []directory.BoundaryOrigin{directory.BoundaryByLoad, directory.BoundaryBySize} {
		// At the limit of ranges they grow instead, so the error needs no handling.
		addedCount, _ := r.next.AddBoundaries(origin, keys[origin]...)
		r.hasChanged = r.hasChanged || addedCount > 0
	}
}
