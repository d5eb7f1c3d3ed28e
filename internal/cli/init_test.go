package cli

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/admin/clusterstatus"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

func TestParseSplitKeysReadsEveryFileFormatAlike(t *testing.T) {
	expected := [][]byte{[]byte("b"), []byte("é m")}
	for name, content := range map[string]string{
		"clean":            "b\né m\n",
		"no final newline": "b\né m",
		"CRLF and BOM":     "\ufeffb\r\né m\r\n",
		"blank lines":      "\nb \n\t\n\né m\n\n",
		"UTF-16":           "\xff\xfeb\x00\n\x00\xe9\x00 \x00m\x00",
	} {
		if keys, err := parseSplitKeys(strings.NewReader(content), encodingText); err != nil || !slices.EqualFunc(keys, expected, bytes.Equal) {
			t.Errorf("%s: keys=%q, error=%v, expected %q", name, keys, err, expected)
		}
	}
}

func TestParseSplitKeysNamesTheInvalidLine(t *testing.T) {
	for content, expected := range map[string]string{
		"a\n\n" + strings.Repeat("k", 4097): "line 3: key_bytes=4097 exceeds max_key_bytes=4096",
		"a\rb\r":                            "line 1 contains a carriage return",
		"\n\n":                              "the file has no key",
	} {
		if _, err := parseSplitKeys(strings.NewReader(content), encodingText); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error=%v, expected %q", err, expected)
		}
	}
}

func TestInitCreatesTheClusterThatStatusReports(t *testing.T) {
	cluster := servertest.StartCluster(t, servertest.Options{Uninitialized: true})
	runOnCluster := func(expectedCode exitCode, arguments ...string) []byte {
		t.Helper()
		var output bytes.Buffer
		arguments = append(arguments, "--endpoints", strings.Join(cluster.Endpoints, ","))
		if code := runCommand(t.Context(), arguments, strings.NewReader("g\nm\nt\n"), &output, &output); code != expectedCode {
			t.Fatalf("%q has exit_code=%d, expected %d: %s", arguments, code, expectedCode, &output)
		}
		return output.Bytes()
	}
	getReport := func() (report clusterstatus.Report) {
		t.Helper()
		if err := json.Unmarshal(runOnCluster(exitSuccess, "status", "--json"), &report); err != nil {
			t.Fatal(err)
		}
		return report
	}
	if report := getReport(); report.Initialized || report.Nodes[2].State != clusterstatus.NodeStateWaiting {
		t.Fatalf("report=%+v before init, expected waiting nodes", report)
	}

	var result initResult
	if err := json.Unmarshal(runOnCluster(exitSuccess, "init", "--split-keys", "-", "--groups", "2", "--json"), &result); err != nil {
		t.Fatal(err)
	}
	if report := getReport(); result != (initResult{report.ClusterID, 3, 4, 2}) || report.RangeCount != 4 || report.ReachableNodeCount != 3 {
		t.Fatalf("result=%+v and report=%+v, expected 3 nodes, 4 ranges and 2 groups", result, report)
	}
	if output := runOnCluster(exitFailure, "init", "--ranges", "1"); !bytes.Contains(output, []byte("already belongs to cluster_id="+result.ClusterID)) {
		t.Fatalf("a second init printed %q", output)
	}

	if err := cluster.StopNode(1); err != nil {
		t.Fatal(err)
	}
	if report := getReport(); report.Nodes[1].Zone != "b" || report.Nodes[1].State != clusterstatus.NodeStateUnreachable {
		t.Fatalf("report=%+v, expected an unreachable node in zone b", report)
	}
	if output := runOnCluster(exitSuccess, "status"); !bytes.Contains(output, []byte("3, 1 unreachable")) {
		t.Fatalf("status printed %q", output)
	}
}
