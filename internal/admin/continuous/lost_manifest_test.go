package continuous

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

func TestStandbyContinuesAfterTheLocationHasLostItsLastManifests(t *testing.T) {
	p, standby := startPrimary(t, ArchiveOptions{}), startCluster(t, 0)
	p.setRule("audit/", time.Hour)
	waitUntil(t, "the rule was archived", func() bool { return len(openSource(t, p.store).manifest.Configuration.ExpiryRules) > 0 })
	path := filepath.Join(string(p.store), manifestName)
	durable, err := os.ReadFile(path)
	testcheck.RequireNoError(t, err)
	following := standby.startFollower(p.store)
	following.waitForPosition(t, p.commitAndArchive())
	_ = following.stop() // It reports the cancellation.
	testcheck.RequireNoError(t, p.archive.stop())
	testcheck.RequireNoError(t, os.WriteFile(path, durable, 0o600))
	p.setRule("audit/", 0)
	p.archive = p.startArchive(p.store, ArchiveOptions{})
	at := p.commitAndArchive()
	_, err = standby.promote(p.store)
	testcheck.RequireNoError(t, err)
	standby.checkEqualsSource(p.testCluster, at)
	standby.checkRules(map[string]time.Duration{})
}
