package cli

import (
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

// dataShell runs data commands against one cluster.
type dataShell struct {
	t         *testing.T
	endpoints string
}

// variableFields matches the output that differs between runs.
var variableFields = regexp.MustCompile(`(commit_timestamp|transaction_id)(=|":")[0-9a-f]+`)

func startDataShell(t *testing.T) dataShell {
	return dataShell{t, strings.Join(servertest.StartCluster(t, servertest.Options{ToleratesStalls: true}).Endpoints, ",")}
}

func (s dataShell) runCommand(expected exitCode, stdin string, arguments ...string) (stdout, stderr string) {
	s.t.Helper()
	var output, errorOutput strings.Builder
	arguments = append([]string{arguments[0], "--endpoints", s.endpoints, "--timeout=2m"}, arguments[1:]...)
	if code := runCommand(s.t.Context(), arguments, strings.NewReader(stdin), &output, &errorOutput); code != expected {
		s.t.Fatalf("%q: exit code=%d stderr=%q, expected %d", arguments, code, &errorOutput, expected)
	}
	return output.String(), errorOutput.String()
}

// checkOutput runs a command line whose arguments contain no spaces.
func (s dataShell) checkOutput(commandLine, stdin string, expectedCode exitCode, expectedOutput string) {
	s.t.Helper()
	stdout, _ := s.runCommand(expectedCode, stdin, strings.Fields(commandLine)...)
	if stdout = variableFields.ReplaceAllString(stdout, "${1}${2}N"); stdout != expectedOutput {
		s.t.Errorf("%s: stdout=%.300q, expected %.300q", commandLine, stdout, expectedOutput)
	}
}

const committedText = "committed commit_timestamp=N\n"

func TestPutGetScanAndDelete(t *testing.T) {
	shell := startDataShell(t)
	for _, key := range []string{"a/1", "a/2", "a/3", "b/1"} {
		shell.checkOutput("put "+key+" -- -"+key, "", exitSuccess, committedText)
	}
	shell.checkOutput("put a/1 other --if-absent", "", exitConditionFailed, "condition_failed\n")
	shell.checkOutput("get a/1", "", exitSuccess, "-a/1\n")
	shell.checkOutput("get b/1 absent a/1", "", exitKeyNotFound, "b/1\t-b/1\na/1\t-a/1\n")
	shell.checkOutput("get a/1 absent --json", "", exitKeyNotFound,
		`{"key":"a/1","value":"-a/1","exists":true,"commit_timestamp":"N"}`+"\n"+`{"key":"absent","exists":false}`+"\n")
	shell.checkOutput("scan --prefix a/ --reverse --limit 2", "", exitSuccess, "a/3\t-a/3\na/2\t-a/2\n")
	shell.checkOutput("scan --start a/2 --end b/1 --keys-only", "", exitSuccess, "a/2\na/3\n")
	shell.checkOutput("delete a/1 a/3 absent", "", exitSuccess, committedText)
	shell.checkOutput("scan --keys-only", "", exitSuccess, "a/2\nb/1\n")
}

func TestBatchCommitsAllOrNothing(t *testing.T) {
	shell := startDataShell(t)
	const transfer = `{"type":"add","key":"bob","delta":60,"create_if_absent":true}` + "\n\n" + `{"type":"add","key":"alice","delta":-60}`
	path := filepath.Join(t.TempDir(), "transfer.jsonl")
	if err := os.WriteFile(path, []byte(transfer), 0o600); err != nil {
		t.Fatal(err)
	}
	shell.checkOutput("put alice 100", "", exitSuccess, committedText)
	shell.runCommand(exitSuccess, "", "batch", path)
	shell.checkOutput("batch --json", transfer, exitConditionFailed,
		`{"outcome":"condition_failed","condition":{"operation_index":1,"line":3,"key":"alice","failure":"below_minimum","current_value":"40","commit_timestamp":"N"}}`+"\n")
	shell.checkOutput("batch", `{"type":"delete","key":"bob"}`+"\nnot JSON", exitFailure, "")
	shell.checkOutput("scan", "", exitSuccess, "alice\t40\nbob\t60\n")
}

func TestOutcomeAndPastReadsUseTheResultOfAWrite(t *testing.T) {
	shell := startDataShell(t)
	stdout, _ := shell.runCommand(exitSuccess, "", "put", "k", "old", "--json")
	var result map[string]string
	if err := json.Unmarshal([]byte(stdout), &result); err != nil {
		t.Fatal(err)
	}
	shell.checkOutput("put k new", "", exitSuccess, committedText)
	shell.checkOutput("get k --at "+result["commit_timestamp"], "", exitSuccess, "old\n")
	shell.checkOutput("scan --at "+result["commit_timestamp"], "", exitSuccess, "k\told\n")
	shell.checkOutput("outcome "+result["transaction_id"], "", exitSuccess, committedText)

	encoded, err := client.ParseTransactionID(result["transaction_id"])
	if err != nil {
		t.Fatal(err)
	}
	unused, _ := parakvv1.DecodeTransactionID(encoded)
	unused.Nonce++
	shell.checkOutput("outcome --json "+client.TransactionID(unused.Encode()).String(), "", exitAborted, `{"outcome":"aborted"}`+"\n")
}

func TestBinaryDataIsLosslessAndNeverPrintedRaw(t *testing.T) {
	shell := startDataShell(t)
	shell.checkOutput("put --encoding hex ff00 1b5b324a0a", "", exitSuccess, committedText)
	shell.checkOutput("scan", "", exitSuccess, `"\xff\x00"`+"\t"+`"\x1b[2J\n"`+"\n")
	shell.checkOutput("get --encoding base64 /wA=", "", exitSuccess, "G1sySgo=\n")
	shell.checkOutput("scan --json", "", exitFailure, "")
	shell.checkOutput("put c1 \x7f\u009b", "", exitSuccess, committedText)
	shell.checkOutput("get c1 --json", "", exitSuccess, `{"key":"c1","value":"\u007f\u009b","exists":true,"commit_timestamp":"N"}`+"\n")
	shell.checkOutput(`put quoted "\n"`, "", exitSuccess, committedText)
	shell.checkOutput("get quoted", "", exitSuccess, `"\"\\n\""`+"\n")

	largest := strings.Repeat("\x00\xff\r\n", parakvv1.MaxValueBytes/4)
	shell.checkOutput("put large --value-file -", largest, exitSuccess, committedText)
	shell.checkOutput("put large --value-file -", largest+"x", exitFailure, "")
	shell.checkOutput("get large --raw", "", exitSuccess, largest)
}

func TestInvalidArgumentsAreNamed(t *testing.T) {
	shell := startDataShell(t)
	for commandLine, expected := range map[string]string{
		"put k":                    "exactly one of VALUE and --value-file",
		"put k v --value-file -":   "exactly one of VALUE and --value-file",
		"put --encoding hex 00 0g": "VALUE is not valid for --encoding=hex",
		"get --encoding utf7 k":    "expected text, hex or base64",
		"get a b --raw":            "key_count=2",
		"get k --at 0":             "timestamp=0",
		"scan --start b --end a":   `start="b" is after end="a"`,
		"scan --limit -1":          "Limit=-1",
		"outcome 00":               `transaction_id="00"`,
		"batch absent\x1b.jsonl":   `absent\u001b.jsonl`,
	} {
		if _, stderr := shell.runCommand(exitFailure, "", strings.Fields(commandLine)...); !strings.Contains(stderr, expected) {
			t.Errorf("%q: stderr=%q, expected it to contain %q", commandLine, stderr, expected)
		}
	}
}

func TestFailedOutputChangesTheExitCodeOfAReadButNotOfAnOutcome(t *testing.T) {
	s := startDataShell(t)
	stdout, _ := s.runCommand(exitSuccess, "", "put", "a", "1", "--json")
	id := regexp.MustCompile(`"transaction_id":"(\w+)"`).FindStringSubmatch(stdout)[1]
	_, closedOutput := io.Pipe()
	closedOutput.Close()
	for commandLine, expected := range map[string]exitCode{"outcome " + id: exitSuccess, "put b 1": exitSuccess, "get a absent": exitFailure} {
		var stderr strings.Builder
		code := runCommand(t.Context(), append(strings.Fields(commandLine), "--endpoints", s.endpoints, "--timeout=2m"), nil, closedOutput, &stderr)
		if code != expected || !strings.Contains(stderr.String(), io.ErrClosedPipe.Error()) {
			t.Errorf("%s: exit code=%d stderr=%q, expected %d and the write error", commandLine, code, &stderr, expected)
		}
	}
}
