package hazards

import (
	"strings"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
)

// openWithOldRows ends the restore of a backup from a day ago.
func (s *script) openWithOldRows() *parakvv1.Error {
	n := s.coordinator.GetNode()
	request := &parakvv1.SetRestoreRequest{RestoreId: restoreID, AgeTimestamp: uint64(n.ReadClusterTime().Add(-24 * time.Hour))}
	return awaitCallback(s, func(done func(*parakvv1.Error)) { n.SetRestoreAfter(request, func() bool { return false }, done) })
}

func TestRestoredRowsGetNoRuleWhileTheClusterCanReturnToAReleaseThatIgnoresTheirAge(t *testing.T) {
	s := startScriptWith(t, simulation.Config{InitialVersion: clusterversion.Initial})
	s.setRestore(true, 0)
	s.setExpiryRule(time.Hour)
	requireEqual(s, "opening_is_refused", strings.Contains(s.openWithOldRows().GetMessage(), "upgrade finalize"), true)
	requireEqual(s, "restore_id", s.cluster.GetLatestDirectory().Maintenance.RestoreID, restoreID)

	s.setExpiryRule(0)
	requireEqual(s, "opening_failure", s.openWithOldRows(), nil)
	s.runFor(quietPeriod)
	err := s.cluster.ReplaceExpiryRule(s.observer, directory.ExpiryRule{Prefix: "bob/", Age: time.Hour})
	requireEqual(s, "rule_is_refused", err != nil && strings.Contains(err.Error(), "upgrade finalize"), true)

	// Both releases expire every restored row once the rule's age has passed since the opening.
	s.runFor(2 * time.Second)
	s.setExpiryRule(time.Second)
	s.setExpiryRule(time.Hour)
}

func TestRestoreWithARuleOpensAtTheLatestVersion(t *testing.T) {
	s := startScript(t)
	s.setRestore(true, 0)
	s.setExpiryRule(time.Hour)
	requireEqual(s, "opening_failure", s.openWithOldRows(), nil)
	s.setExpiryRule(time.Minute)
}
