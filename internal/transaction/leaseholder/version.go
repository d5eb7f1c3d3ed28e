package leaseholder

// ProposeVersion raises an idle group to the loop's cluster version. Any entry does that, so
// it proposes an empty one unless another is in flight. The caller has checked the lease.
func (l *Leaseholder) ProposeVersion() {
	if len(l.proposed) == 0 {
		l.next.isDue = true
		l.proposeDueEntry()
	}
}
