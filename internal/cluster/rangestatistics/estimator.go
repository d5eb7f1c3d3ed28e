package rangestatistics

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

const (
	// One update measures the size of this many new ranges, and of this many known ones.
	maxNewRangeCount   = 1024
	maxKnownRangeCount = 64
	// It also measures one in usedRangeDivisor of the ranges that were used since their last measurement.
	usedRangeDivisor = 8
	// maxUsedRangeCount limits those, because each takes up to a millisecond.
	maxUsedRangeCount = 64
	// maxMiddleKeyCount limits the searches for a size split key in one update.
	maxMiddleKeyCount = 16
	// loadTimeConstant smooths the load over several updates.
	loadTimeConstant = 2 * time.Second
	// minLoadSampleCount is the fewest sampled keys from which a load split key is chosen.
	minLoadSampleCount = 32
)

// Store measures key spans. *mvcc.Store implements it.
type Store interface {
	EstimateSpanBytes(span kv.Span) (uint64, error)
	FindMiddleKey(span kv.Span) ([]byte, error)
}

// Estimator holds the estimates of one node. The zero value is ready.
type Estimator struct {
	ranges map[kv.RangeID]*estimate
	// spareRanges and estimates are reused by each update.
	spareRanges map[kv.RangeID]*estimate
	estimates   []*estimate
}

type estimate struct {
	wire.RangeStatistics
	span          kv.Span
	rangeIndex    int
	keysPerSecond float64
	// sampledKeys are those of the current update, in arrival order.
	sampledKeys [][]byte
	keyCount    int
	// staleness is the keys used, plus the updates, since the size was measured.
	staleness                    int
	hasLoad, isMeasured, wasUsed bool
	// isInitial is set if no split has created either bound.
	isInitial bool
}

// Update takes the samples of the last period and returns the statistics of the
// measured ranges of groups.
func (e *Estimator) Update(store Store, d *directory.Directory, groups []kv.GroupID, samples []Sample, period time.Duration) ([]wire.RangeStatistics, error) {
	estimates := e.selectRanges(d, groups)
	nodeKeyCount := 0
	for _, sample := range samples {
		nodeKeyCount += len(sample.Keys) * sample.Weight
		for _, key := range sample.Keys {
			if r := e.ranges[d.Ranges[d.FindRangeIndex(key)].ID]; r != nil {
				r.sampledKeys, r.keyCount = append(r.sampledKeys, key), r.keyCount+sample.Weight
			}
		}
	}
	for _, r := range estimates {
		r.updateLoad(period, nodeKeyCount)
	}
	if err := measureSizes(store, estimates, d.Settings.MaxRangeBytes); err != nil {
		return nil, err
	}
	statistics := make([]wire.RangeStatistics, 0, len(estimates))
	for _, r := range estimates {
		if r.isMeasured {
			r.IsMergeCandidate = d.IsMergeCandidate(r.rangeIndex, r.Bytes)
			statistics = append(statistics, r.RangeStatistics)
		}
	}
	return statistics, nil
}

// selectRanges keeps only the estimates of the ranges of groups, and returns them.
func (e *Estimator) selectRanges(d *directory.Directory, groups []kv.GroupID) []*estimate {
	if e.ranges == nil {
		e.ranges, e.spareRanges = map[kv.RangeID]*estimate{}, map[kv.RangeID]*estimate{}
	}
	clear(e.estimates)
	previous, estimates := e.ranges, e.estimates[:0]
	e.ranges, e.spareRanges = e.spareRanges, previous
	for _, group := range groups {
		for index := range d.IterateRangeIndexes(group) {
			id := d.Ranges[index].ID
			r := previous[id]
			if r == nil {
				r = &estimate{}
			}
			r.Range, r.Group, r.span, r.rangeIndex = id, group, d.GetRangeSpan(index), index
			r.isInitial = d.Ranges[index].SplitVersion == 0 && (index+1 == len(d.Ranges) || d.Ranges[index+1].SplitVersion == 0)
			e.ranges[id], estimates = r, append(estimates, r)
		}
	}
	clear(previous)
	e.estimates = estimates
	return estimates
}

func (r *estimate) updateLoad(period time.Duration, nodeKeyCount int) {
	retained := 0.0
	if r.hasLoad {
		retained = math.Exp(-period.Seconds() / loadTimeConstant.Seconds())
	}
	r.keysPerSecond = retained*r.keysPerSecond + (1-retained)*float64(r.keyCount)/period.Seconds()
	r.KeysPerSecond = uint64(math.Round(r.keysPerSecond))
	r.LoadSplitKey, r.LoadQuantiles = r.divideLoad(nodeKeyCount)
	r.staleness, r.wasUsed = r.staleness+r.keyCount+1, r.wasUsed || r.keyCount > 0
	clear(r.sampledKeys)
	if cap(r.sampledKeys) > minLoadSampleCount {
		r.sampledKeys = nil
	}
	r.sampledKeys, r.keyCount, r.hasLoad = r.sampledKeys[:0], 0, true
}

// divideLoad ignores a frontier in an initial range, which may hold all prefixes of a new cluster. That happens only once.
func (r *estimate) divideLoad(nodeKeyCount int) (splitKey []byte, quantiles [][]byte) {
	if !r.isInitial && len(r.sampledKeys) >= minLoadSampleCount {
		if aheadKey, isMoving := findFrontier(r.sampledKeys); isMoving {
			return aheadKey, nil
		}
	}
	splitKey = findLoadSplitKey(r.sampledKeys)
	if splitKey != nil && r.keyCount*quantileShareDivisor >= nodeKeyCount {
		quantiles = findLoadQuantiles(r.sampledKeys, maxQuantileCount*r.keyCount/nodeKeyCount)
	}
	return splitKey, quantiles
}

// findLoadSplitKey returns the key that divides keys most evenly. It returns nil
// if one part would get less than a fifth, or if the keys pass from one part to
// the other over time, because all later load would then stay in one part.
func findLoadSplitKey(keys [][]byte) []byte {
	if len(keys) < minLoadSampleCount {
		return nil
	}
	sorted := slices.SortedFunc(slices.Values(keys), bytes.Compare)
	lowerCount, smallerCount := 0, 0
	for index := 1; index < len(sorted); index++ {
		if count := min(index, len(sorted)-index); count > smallerCount && !bytes.Equal(sorted[index-1], sorted[index]) {
			lowerCount, smallerCount = index, count
		}
	}
	if smallerCount < len(keys)/5 {
		return nil
	}
	// The newest keys predict the load after the split.
	newest, newestLowerCount := keys[len(keys)*2/3:], 0
	for _, key := range newest {
		if bytes.Compare(key, sorted[lowerCount]) < 0 {
			newestLowerCount++
		}
	}
	if min(newestLowerCount, len(newest)-newestLowerCount) <= len(newest)/10 {
		return nil
	}
	return sorted[lowerCount]
}

// measureSizes measures new ranges, and the known ones that may have changed most.
func measureSizes(store Store, estimates []*estimate, maxRangeBytes uint64) (err error) {
	newCount, knownCount, middleKeyCount, usedCount := 0, 0, 0, 0
	for _, r := range estimates {
		if r.wasUsed {
			usedCount++
		}
	}
	byStaleness := slices.Clone(estimates)
	slices.SortStableFunc(byStaleness, func(left, right *estimate) int { return cmp.Compare(right.staleness, left.staleness) })
	for _, r := range byStaleness {
		switch {
		case !r.isMeasured && newCount < maxNewRangeCount:
			newCount++
		case r.isMeasured && knownCount < maxKnownRangeCount+min(usedCount/usedRangeDivisor, maxUsedRangeCount):
			knownCount++
		default:
			continue
		}
		if r.Bytes, err = store.EstimateSpanBytes(r.span); err != nil {
			return err
		}
		r.isMeasured, r.wasUsed, r.staleness = true, false, 0
		switch {
		case r.Bytes <= maxRangeBytes:
			r.SizeSplitKey = nil
		case middleKeyCount < maxMiddleKeyCount:
			middleKeyCount++
			if r.SizeSplitKey, err = store.FindMiddleKey(r.span); err != nil {
				return err
			}
		case r.SizeSplitKey == nil:
			r.staleness = math.MaxInt / 2 // The next update measures it first.
		}
	}
	return nil
}
