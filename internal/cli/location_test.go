package cli

import (
	"io"
	"strings"
	"testing"
)

func TestBulkCommandsRefuseURLs(t *testing.T) {
	for _, name := range []string{"backup", "backup verify", "restore", "export", "import"} {
		for location, scheme := range map[string]string{"s3://bucket/name": `"s3"`, "GS://bucket": `"GS"`, "file:///backups": `"file"`} {
			root := newRootCommand()
			root.SetOut(io.Discard)
			root.SetErr(io.Discard)
			root.SetArgs(append(strings.Fields(name), location))
			if err := root.ExecuteContext(t.Context()); err == nil || !strings.Contains(err.Error(), "scheme="+scheme) {
				t.Errorf("%s %s: error=%v, expected it to name scheme=%s", name, location, err, scheme)
			}
		}
	}
	if err := requireLocalPaths(nil, []string{"backup-2027-01-09T12:00", "/mnt/a://b", "-"}); err != nil {
		t.Error(err)
	}
}
