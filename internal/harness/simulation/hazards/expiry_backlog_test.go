package hazards

import (
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
)

func TestOverdueExpiryKeepsItsPageSizeBesideCommits(t *testing.T) {
	const rowCount, fullPageRowCount = 8000, 1024
	s := startScript(t)
	s.commitBatch(makePuts(bob, rowCount, "1")...)
	s.runFor(2 * time.Second)
	runCommits := func(count int) {
		for range count {
			s.submitBatch(s.rival, makeAdd(bob, 1))
			s.runFor(100 * time.Microsecond)
		}
	}
	runCommits(1500)
	s.cluster.Hosts[0].ProposeExpiryRule(directory.ExpiryRule{Prefix: "bob/", Age: time.Second}, s.requireSuccess)
	s.waitUntil("all rows have expired", func() bool {
		runCommits(10)
		return s.countEvents("row_expired") == rowCount
	})
	requireBelow(s, "page_count", s.countEvents("expiry_page_read"), 2*rowCount/fullPageRowCount)
}
