package hazards

import (
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
)

func TestUndatedRulesAreDatedByTheSystemGroup(t *testing.T) {
	s := startScript(t)
	n := s.observer.GetNode()
	before := n.ReadClusterTime()
	// A node of v0.1.1 records only the command.
	setRule := func(current *directory.Directory) (*directory.Directory, error) {
		next, _ := current.ReplaceExpiryRule(directory.ExpiryRule{Prefix: "bob/", Age: time.Hour})
		return next, next.RecordCommand(directory.ExpirySubject, 0)
	}
	s.requireSuccess(awaitCallback(s, func(done func(error)) {
		n.EditDirectory(setRule, func(current, _ *directory.Directory) bool { return len(current.ExpiryRules) > 0 }, done)
	}))
	s.waitUntil("the rule has a change time", func() bool {
		last, _ := n.GetDirectory().GetRuleChangeTimes()
		return last >= before
	})
}
