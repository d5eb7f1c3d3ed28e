package endtoend

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/backup"
	"github.com/lemonfield-pay/parakv/internal/admin/objectstore"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

const runbookPage = "docs/guide/continuous-backup.md"

// runbookShell runs the sh blocks of the manual in a directory, where parakv is the test binary.
type runbookShell struct {
	t         *testing.T
	directory string
	variables map[string]string
}

func newRunbookShell(t *testing.T, variables map[string]string) runbookShell {
	executable, err := os.Executable()
	checkNoError(t, err)
	s := runbookShell{t, t.TempDir(), maps.Clone(variables)}
	checkNoError(t, os.Symlink(executable, filepath.Join(s.directory, "parakv")))
	return s
}

// runBlock returns the output of the sh block with blockIndex below heading.
func (s runbookShell) runBlock(page, heading string, blockIndex int) string {
	s.t.Helper()
	markdown, err := os.ReadFile(filepath.Join(repositoryRoot, page))
	checkNoError(s.t, err)
	_, section, _ := strings.Cut(string(markdown), "# "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n##")
	blocks := regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(section, -1)
	if blockIndex >= len(blocks) {
		s.t.Fatalf("heading=%q of page=%s has block_count=%d, expected block_index=%d", heading, page, len(blocks), blockIndex)
	}
	shell := exec.CommandContext(newTestContext(s.t), "bash", "-euc", blocks[blockIndex][1])
	shell.Dir, shell.Env = s.directory, append(os.Environ(), "PATH="+s.directory+string(os.PathListSeparator)+os.Getenv("PATH"))
	for name, value := range s.variables {
		shell.Env = append(shell.Env, name+"="+value)
	}
	output, err := shell.CombinedOutput()
	if err != nil {
		s.t.Fatalf("commands=%q have error=%v and output:\n%s", blocks[blockIndex][1], err, output)
	}
	return string(output)
}

// noteRestoredThrough takes the output of `promote` or `restore`.
func (s runbookShell) noteRestoredThrough(output string) {
	s.t.Helper()
	match := regexp.MustCompile(`restored_through=(\d+).*history_start=\d+`).FindStringSubmatch(output)
	if match == nil {
		s.t.Fatalf("output=%q lacks restored_through or history_start", output)
	}
	s.variables["RESTORED_THROUGH"] = match[1]
}

// repeatTransfers returns results.txt once a run has left it unchanged.
func (s runbookShell) repeatTransfers() (results string) {
	for previous := "none"; results != previous; {
		s.runBlock(runbookPage, "Repeat the lost transfers", 0)
		text, err := os.ReadFile(filepath.Join(s.directory, "results.txt"))
		checkNoError(s.t, err)
		previous, results = results, string(text)
	}
	return results
}

// transferRecorder is the callers of a ledger, with their records in the format of the runbook.
type transferRecorder struct {
	t     *testing.T
	db    *client.DB
	lines []string
}

// recordTransfer commits the transfer unless isSent is false, and requires the result that the scenario expects.
func (r *transferRecorder) recordTransfer(result, id, payer, payee string, amount int64, isSent bool) client.Timestamp {
	r.t.Helper()
	var committed client.CommitResult
	var err error
	if isSent {
		committed, err = r.db.CommitBatch(r.t.Context(), client.PutIfAbsent([]byte("transfer/"+id), nil),
			client.Add([]byte("balance/"+payer), -amount), client.Add([]byte("balance/"+payee), amount).CreateIfAbsent())
	}
	if isDeclined := errors.Is(err, client.ErrConditionFailed); isDeclined != (result == "declined") || (err != nil && !isDeclined) {
		r.t.Fatalf("transfer=%s has error=%v, expected result=%s", id, err, result)
	}
	knownTimestamp := committed.CommitTimestamp
	if result == "ambiguous" {
		knownTimestamp = 0
	}
	// The records are in reverse order, which the runbook must not depend on.
	r.lines = append([]string{fmt.Sprintf("%s %d transfer/%s balance/%s balance/%s %d\n", result, knownTimestamp, id, payer, payee, amount)}, r.lines...)
	return committed.CommitTimestamp
}

func waitUntilAbsent(t *testing.T, db *client.DB, key string) {
	waitUntil(t, key+" had expired", func() bool {
		row, err := db.Get(t.Context(), []byte(key))
		checkNoError(t, err)
		return !row.Exists
	})
}

func TestRunbooksGiveEachAcknowledgedTransferExactlyOnce(t *testing.T) {
	const keyAge = 30 * time.Second
	primary, directory := startTestCluster(t, 3, 0), t.TempDir()
	db, old := connectToCluster(t, primary, 0), formatEndpoints(primary.ListNodes()...)
	runParakv(t, "settings", "set", "--change-retention=1h", old)
	runParakv(t, "expiry", "set", "--prefix=transfer/", "--after="+keyAge.String(), "--confirm", old)
	for account, balance := range map[string]string{"alice": "10", "carol": "100", "employer": "1000"} {
		runParakv(t, "put", "balance/"+account, balance, old)
	}
	stopped, running, single := filepath.Join(directory, "stopped"), filepath.Join(directory, "running"), filepath.Join(directory, "single")
	archiver := startDaemon(t, "backup", stopped, "--continuous", old)
	startDaemon(t, "backup", running, "--continuous", old)
	waitUntilRestorable(t, objectstore.Directory(stopped), 0)
	waitUntilRestorable(t, objectstore.Directory(running), 0)
	standby := formatEndpoints(startTestCluster(t, 3, 0).ListNodes()...)
	follower := startDaemon(t, "restore", stopped, "--follow", standby)

	callers := &transferRecorder{t: t, db: db}
	callers.recordTransfer("declined", "1", "alice", "shop", 30, true)
	callers.recordTransfer("committed", "2", "employer", "alice", 100, true)
	callers.recordTransfer("committed", "3", "alice", "shop", 30, true)
	survivedAt := callers.recordTransfer("ambiguous", "survived", "employer", "bob", 7, true)
	saved := runForJSON[backup.Manifest](t, "backup", single, old)
	waitUntilRestorable(t, objectstore.Directory(stopped), survivedAt)
	checkNoError(t, archiver.Process.Signal(syscall.SIGTERM))
	archiver.requireSuccess(t, "Recovery point:")
	firstBad, err := db.CommitBatch(t.Context(), client.Put([]byte("balance/faulty"), []byte("999")))
	checkNoError(t, err)
	callers.recordTransfer("committed", "4", "carol", "landlord", 100, true)
	callers.recordTransfer("declined", "5", "dave", "shop", 50, true)
	// Each of these spends the money of the one before.
	callers.recordTransfer("ambiguous", "6", "employer", "dave", 200, true)
	callers.recordTransfer("committed", "7", "dave", "erin", 150, true)
	callers.recordTransfer("ambiguous", "8", "dave", "frank", 20, true)
	lastAt := callers.recordTransfer("committed", "9", "erin", "shop", 5, true)
	callers.recordTransfer("ambiguous", "unsent", "employer", "grace", 1, false)
	callers.recordTransfer("ambiguous", "unfunded", "carol", "shop", 60, false)
	expectedBalances := map[string]string{
		"alice": "80", "bob": "7", "carol": "0", "dave": "30", "employer": "692", "erin": "145", "frank": "20", "grace": "1", "landlord": "100", "shop": "35",
	}
	variables := map[string]string{"OLD": old, "TRANSFERS": filepath.Join(directory, "transfers.txt")}
	checkNoError(t, os.WriteFile(variables["TRANSFERS"], []byte(strings.Join(callers.lines, "")), 0o600))
	waitUntilRestorable(t, objectstore.Directory(running), lastAt)
	waitUntil(t, "the standby was healthy", func() bool { return strings.Contains(runParakv(t, "status", "--window=0", standby), "Standby:") })
	runParakv(t, "status", "--window=0", "--wait-healthy=1m", standby)
	// Each recovery begins after the source has expired the key of the transfer that survived.
	waitUntilAbsent(t, db, "transfer/survived")

	recoveries := map[string]func(*testing.T, runbookShell){
		"lost region": func(t *testing.T, s runbookShell) {
			s.variables["NEW"], s.variables["BACKUP"] = standby, stopped
			s.noteRestoredThrough(s.runBlock(runbookPage, "A lost region", 0))
			follower.requireSuccess(t, "The cluster is open")
			if lost := s.runBlock(runbookPage, "A lost region", 1); !strings.Contains(lost, fmt.Sprint(uint64(lastAt))) || strings.Contains(lost, fmt.Sprint(uint64(survivedAt))) {
				t.Errorf("the old primary lists changes=%s, expected only the lost ones", lost)
			}
		},
		"bad deploy": func(t *testing.T, s runbookShell) {
			s.variables["NEW"], s.variables["BACKUP"] = formatEndpoints(startTestCluster(t, 3, 0).ListNodes()...), running
			s.variables["FIRST_BAD"] = fmt.Sprint(uint64(firstBad.CommitTimestamp))
			s.noteRestoredThrough(s.runBlock(runbookPage, "A bad deploy", 0))
		},
		"plain restore": func(t *testing.T, s runbookShell) {
			endpoints := "--endpoints=" + strings.Join(servertest.StartCluster(t, servertest.Options{Uninitialized: true, ToleratesStalls: true}).Endpoints, ",")
			s.variables["NEW"], s.variables["CLUSTER"], s.variables["CLUSTER_SIZE"], s.variables["BACKUP"] = endpoints, endpoints, "3", single
			s.variables["RESTORED_THROUGH"] = fmt.Sprint(uint64(saved.SnapshotTimestamp))
			s.runBlock("docs/guide/operations.md", "Restore", 0)
		},
	}
	for name, recoverCluster := range recoveries {
		t.Run(name, func(t *testing.T) {
			s := newRunbookShell(t, variables)
			recoverCluster(t, s)
			results := s.repeatTransfers()
			if strings.Count(results, "committed") != 7 || strings.Count(results, "declined") != 1 || !strings.Contains(results, "declined transfer/unfunded") {
				t.Errorf("results=%q, expected all but transfer/unfunded to be committed", results)
			}
			balances := map[string]string{}
			for _, match := range regexp.MustCompile(`"key":"balance/(\w+)","value":"(.*?)"`).FindAllStringSubmatch(runParakv(t, "export", s.variables["NEW"]), -1) {
				balances[match[1]] = match[2]
			}
			if !maps.Equal(balances, expectedBalances) {
				t.Errorf("balances=%v, expected %v", balances, expectedBalances)
			}
		})
	}
}
