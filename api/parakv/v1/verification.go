package parakvv1

// HasDifference reports whether the verification has found a difference, repaired or not.
func (x *VerificationReport) HasDifference() bool {
	return x.RepairedRowCount > 0 || x.UnresolvedRowCount > 0 || len(x.MisroutedGroupIds) > 0 || x.HasDivergentDirectories
}
