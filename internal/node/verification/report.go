package verification

import "github.com/lemonfield-pay/parakv/internal/base/kv"

// MaxListedDifferenceCount bounds RowResult.Differences.
const MaxListedDifferenceCount = 500

// Report is the progress or the result of a verification of the cluster.
type Report struct {
	RowResult
	Routes RouteResult
	// VerifiedGroupCount of the GroupCount groups with selected keys were compared completely.
	VerifiedGroupCount, GroupCount int
	// Obstacles say what could not be verified, and why.
	Obstacles []string
}

// RowResult counts what passes have found. Each row counts once, except in RepairedRowCount.
type RowResult struct {
	RowCount, ByteCount uint64
	// RepairedRowCount counts a row for each replica to which it was sent.
	RepairedRowCount   uint64
	UnresolvedRowCount uint64
	// Differences are the first unresolved rows.
	Differences []Difference
}

// RouteResult is what route checks have found.
type RouteResult struct {
	// MisroutedGroups own other keys than the directory routed to them, or have another generation.
	MisroutedGroups []kv.GroupID
	// HasDivergentCopies is set if nodes had different directories of one version.
	HasDivergentCopies bool
	// IsUnresolved is set if the last check still found a difference.
	IsUnresolved bool
}

// HasDifference reports whether the verification has found a difference, repaired or not.
func (r *Report) HasDifference() bool {
	return r.RepairedRowCount > 0 || r.UnresolvedRowCount > 0 || len(r.Routes.MisroutedGroups) > 0 || r.Routes.HasDivergentCopies
}

func (r *RowResult) addResult(other RowResult) {
	r.RowCount += other.RowCount
	r.ByteCount += other.ByteCount
	r.RepairedRowCount += other.RepairedRowCount
	r.UnresolvedRowCount += other.UnresolvedRowCount
	listedCount := min(len(other.Differences), MaxListedDifferenceCount-len(r.Differences))
	r.Differences = append(r.Differences, other.Differences[:listedCount]...)
}

func (r *RowResult) addPlan(group kv.GroupID, plan *repairPlan) {
	for index := range plan.unresolved {
		plan.unresolved[index].Group = group
	}
	r.addResult(RowResult{RowCount: plan.rowCount, ByteCount: plan.byteCount, UnresolvedRowCount: uint64(len(plan.unresolved)), Differences: plan.unresolved})
}
