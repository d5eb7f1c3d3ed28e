package continuous

import (
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/objectstore"
	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/server"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

var auditRule = client.ExpiryRule{Prefix: []byte("audit/"), Age: time.Hour}

// startUnfinalizedStandby returns a standby at cluster version 1, whose primary has an expiry rule.
func startUnfinalizedStandby(t *testing.T) (primary, *testCluster) {
	p := startPrimary(t, ArchiveOptions{})
	standby := connectToCluster(t, servertest.StartCluster(t, servertest.Options{
		ToleratesStalls: true, Configure: func(_ int, config *server.Config) { config.InitialVersion = clusterversion.Initial },
	}))
	standby.loadStandby(p.store)
	testcheck.RequireNoError(t, p.DB.SetExpiryRule(t.Context(), auditRule))
	waitUntil(t, "the rule was archived", func() bool { return len(openSource(t, p.store).manifest.Configuration.ExpiryRules) > 0 })
	return p, standby
}

func (c *testCluster) requireStandby(store objectstore.Store) {
	c.t.Helper()
	if row := c.openReplay(store).row; !row.exists() || row.Limit != 0 {
		c.t.Fatalf("has_progress_row=%t limit=%d, expected a standby without a limit", row.exists(), row.Limit)
	}
}

func TestOpeningThatTheClusterVersionRefusesLeavesAStandby(t *testing.T) {
	p, standby := startUnfinalizedStandby(t)
	_, err := standby.promote(p.store)
	testcheck.CheckErrorText(t, err, "need cluster version 2")
	standby.requireStandby(p.store)
	testcheck.CheckErrorText(t, standby.restoreUntil(p.store, p.commitAndArchive()), "need cluster version 2")
	standby.requireStandby(p.store)
	standby.startFollower(p.store).waitForPosition(t, p.commitAndArchive())
	_, err = standby.promote(nil)
	testcheck.CheckErrorText(t, err, "need cluster version 2")
	standby.requireStandby(p.store)

	_, err = standby.NewPlacement().FinalizeUpgrade(t.Context())
	testcheck.RequireNoError(t, err)
	at := p.commitAndArchive()
	_, err = standby.promote(p.store)
	testcheck.RequireNoError(t, err)
	standby.checkEqualsSource(p.testCluster, at)
}

// A follower of v0.1.2 writes the rules of its backup at cluster version 1 too.
func TestUnfinalizedStandbyOpensAfterTheRemovalOfItsOwnRule(t *testing.T) {
	p, standby := startUnfinalizedStandby(t)
	testcheck.RequireNoError(t, standby.DB.SetExpiryRule(t.Context(), auditRule))
	options := PromoteOptions{SkipsSettings: true, OpenStore: func(Origin) (objectstore.Store, error) { return p.store, nil }}
	_, err := Promote(t.Context(), standby.Cluster, options)
	testcheck.CheckErrorText(t, err, "parakv expiry remove")
	standby.requireStandby(p.store)

	testcheck.RequireNoError(t, standby.DB.RemoveExpiryRule(t.Context(), auditRule.Prefix))
	at := p.commitAndArchive()
	_, err = Promote(t.Context(), standby.Cluster, options)
	testcheck.RequireNoError(t, err)
	standby.checkEqualsSource(p.testCluster, at)
}

func TestUnfinalizedStandbyWithAnOwnRuleIsNotOpenedByAbandoningItsRestore(t *testing.T) {
	p, standby := startUnfinalizedStandby(t)
	testcheck.RequireNoError(t, standby.DB.SetExpiryRule(t.Context(), auditRule))
	_, err := AbandonRestore(t.Context(), standby.Cluster)
	testcheck.CheckErrorText(t, err, "parakv expiry remove")
	standby.requireStandby(p.store)

	testcheck.RequireNoError(t, standby.DB.RemoveExpiryRule(t.Context(), auditRule.Prefix))
	_, err = AbandonRestore(t.Context(), standby.Cluster)
	testcheck.RequireNoError(t, err)
}
