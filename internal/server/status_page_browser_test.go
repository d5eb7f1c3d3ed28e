//go:build browser

package server_test

import (
	"cmp"
	"flag"
	"fmt"
	"html"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/admin/clusterstatus"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

var screenshotDirectory = flag.String("screenshot-directory", "", "directory in which to keep the screenshots of the status page")

// renderPage returns the document that Chromium builds from the page of node 0.
func (o observer) renderPage(screenshotName string) string {
	o.t.Helper()
	arguments := []string{
		"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking", "--disable-component-update", "--disable-sync",
		"--user-data-dir=" + o.t.TempDir(), "--window-size=1280,1400", "--dump-dom",
		"--screenshot=" + filepath.Join(cmp.Or(*screenshotDirectory, o.t.TempDir()), screenshotName),
	}
	if os.Geteuid() == 0 {
		arguments = append(arguments, "--no-sandbox")
	}
	document, err := exec.CommandContext(o.t.Context(), "chromium", append(arguments, "http://"+o.cluster.GetHTTPAddress(0))...).Output()
	requireNoError(o.t, err)
	return string(document)
}

func TestBrowserShowsAHealthyAndADegradedCluster(t *testing.T) {
	o := startObserver(t, servertest.Options{NodeCount: 9, RangeCount: 180})
	o.holdLock(markupKey)
	o.startAdds("fees/card")
	var document string
	waitUntil(t, func() error {
		document = o.renderPage("healthy.png")
		if !strings.Contains(document, "<title>parakv: healthy</title>") || !strings.Contains(document, `"fees/card"`) {
			return fmt.Errorf("document=%s, expected a healthy cluster with a hot key", document)
		}
		return nil
	})
	if strings.Contains(document, "<script") || !strings.Contains(html.UnescapeString(document), clusterstatus.Key(markupKey).String()) {
		t.Errorf("document=%s, expected the key as text", document)
	}

	// All of zone b and one node of zone c: some groups keep a majority.
	for _, index := range []int{1, 4, 7, 2} {
		requireNoError(t, o.cluster.StopNode(index))
	}
	o.waitForReport("only some ranges are unavailable", 0, func(r *clusterstatus.Report) bool {
		return r.UnleasedRangeCount > 0 && r.UnderReplicatedRangeCount > r.UnleasedRangeCount
	})
	document = o.renderPage("degraded.png")
	for _, expected := range []string{"ranges unavailable", "ranges under-replicated", "4 of 9 nodes down", "0 of 3 up", "Degraded groups"} {
		if !strings.Contains(document, expected) {
			t.Errorf("document=%s, expected %q", document, expected)
		}
	}
}
