package replica

// tickVersion reports whether the leaseholder's group is still below the loop's cluster version.
func (r *Replica) tickVersion() bool {
	if r.leaseholder == nil || r.state.GetVersion() >= r.context.Version {
		return false
	}
	if r.isServing() {
		r.leaseholder.ProposeVersion()
	}
	return true
}
