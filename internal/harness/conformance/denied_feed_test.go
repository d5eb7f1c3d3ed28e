package conformance

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/harness/localcluster"
	"github.com/lemonfield-pay/parakv/internal/network/certs"
)

// A client retries an unavailable feed without a timeout, so it would hide a denial for ever.
func TestDeniedChangeFeedEndsWithItsCause(t *testing.T) {
	cluster := startCluster(t, func(options *localcluster.Options) { options.TLS = true })
	config := makeConfig(cluster)
	authority, err := certs.LoadAuthority(filepath.Join(filepath.Dir(config.TLSDirectory), "ca"))
	checkNoError(t, err)
	config.TLSDirectory = t.TempDir()
	_, err = authority.IssueCertificate(config.TLSDirectory, certs.Request{Role: certs.RoleMonitor, ExpiresAt: time.Now().Add(time.Hour)})
	checkNoError(t, err)
	for _, subject := range implementations {
		t.Run(subject.name, func(t *testing.T) {
			e := environment{t, cluster, subject, binary(subject.name)}
			position := e.runRequest(e.connectDirectly(), makeBatch(makePut(e.prefix, "admin"))).Timestamp
			received := subject.startDriver(t, config)(request{Call: "changes", Timestamp: position - 1, Until: position})
			e.checkEqual("a monitor's feed", received.Error, callError{Kind: "permission_denied"})
		})
	}
}
