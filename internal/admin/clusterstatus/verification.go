package clusterstatus

import (
	"fmt"
	"slices"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
)

// Verification summarizes the comparisons of replicas and routes since each node started.
type Verification struct {
	DifferingGroupIDs  []uint32 `json:"differing_group_ids,omitempty"`
	HasRouteDifference bool     `json:"has_route_difference"`
	ReplicaCount       uint32   `json:"replica_count"`
	// VerifiedReplicaCount replicas were compared within the last MaxAgeSeconds.
	VerifiedReplicaCount uint32  `json:"verified_replica_count"`
	MaxAgeSeconds        float64 `json:"max_age_seconds"`
	RepairedRowCount     uint64  `json:"repaired_row_count"`
	RouteRepairCount     uint64  `json:"route_repair_count"`
}

func (v *Verification) addStatus(status *parakvv1.GetNodeStatusResponse) {
	reported := status.Verification
	v.DifferingGroupIDs = slices.Compact(slices.Sorted(slices.Values(append(v.DifferingGroupIDs, reported.GetDifferingGroupIds()...))))
	v.HasRouteDifference = v.HasRouteDifference || reported.GetHasRouteDifference()
	v.ReplicaCount += status.ReplicaCount
	if reported != nil {
		v.VerifiedReplicaCount += status.ReplicaCount - reported.UnverifiedReplicaCount
	}
	v.MaxAgeSeconds = max(v.MaxAgeSeconds, (time.Duration(reported.GetMaxAgeMicroseconds()) * time.Microsecond).Seconds())
	v.RepairedRowCount += status.EventCounts[metrics.RowRepaired.String()]
	v.RouteRepairCount += status.EventCounts[metrics.RouteRepaired.String()]
}

// String returns the line of `parakv status`.
func (v Verification) String() string {
	description := fmt.Sprintf("%d of %d replicas compared", v.VerifiedReplicaCount, v.ReplicaCount)
	if v.VerifiedReplicaCount > 0 {
		description += fmt.Sprintf(" in the last %v", time.Duration(v.MaxAgeSeconds+1)*time.Second)
	}
	return fmt.Sprintf("%s, %d groups differ, %d rows and %d directories repaired", description, len(v.DifferingGroupIDs), v.RepairedRowCount, v.RouteRepairCount)
}

func (b *reportBuilder) addVerificationProblems() {
	differingCount := len(b.Verification.DifferingGroupIDs)
	if differingCount > 0 {
		b.Problems = append(b.Problems, fmt.Sprintf("%d of %d groups with replicas that differ", differingCount, b.GroupCount))
	}
	if b.Verification.HasRouteDifference {
		b.Problems = append(b.Problems, "the directory has wrong routes")
	}
	if differingCount > 0 || b.Verification.HasRouteDifference {
		b.addAction("Run `parakv verify`, and empty or remove no node until it finds no difference.")
	}
}
