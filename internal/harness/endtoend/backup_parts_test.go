package endtoend

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lemonfield-pay/parakv/internal/admin/backup"
	"github.com/lemonfield-pay/parakv/internal/admin/objectstore/s3test"
)

// runParts runs one process per part at the same time.
func runParts(t testing.TB, parts []string, arguments ...string) {
	t.Helper()
	var processes errgroup.Group
	for _, part := range parts {
		command := newCommand(t, append(slices.Clip(arguments), "--part="+part)...)
		processes.Go(func() error {
			output, err := command.CombinedOutput()
			if err != nil {
				return fmt.Errorf("parakv %s --part=%s: %w: %s", arguments[0], part, err, output)
			}
			return nil
		})
	}
	checkNoError(t, processes.Wait())
}

func TestKilledPartsBackUpToS3AndRestoreAnExactLedger(t *testing.T) {
	t.Setenv("AWS_PROFILE", "")
	server, source, ctx := s3test.StartServer(t), startTestCluster(t, 3, 0), newTestContext(t)
	db, expected := connectToCluster(t, source, 0), importLedger(t, source)
	var load ledgerLoad
	var clients errgroup.Group
	running, stopLoad := context.WithCancel(ctx)
	defer stopLoad()
	for clientIndex := range 4 {
		clients.Go(func() error { return load.runClient(running, ctx, db, clientIndex) })
	}
	at := load.waitForTransfers(t, 300).result.CommitTimestamp.ToTime()
	load.waitForTransfers(t, 100)

	runParakv(t, "settings", "set", "--repair-delay=7m", formatEndpoints(source.ListNodes()...))
	location := append(server.WriteCredentialsFile(t), s3test.GetLocation("ledger"))
	store := s3test.OpenStore(t, "ledger", server.GetConfig())
	create := slices.Concat([]string{"backup", "--at=" + at.Format(time.RFC3339Nano), formatEndpoints(source.ListNodes()...)}, location)
	killCommandWhen(t, "the part had whole files", func() bool {
		names, _ := store.ListObjects(ctx)
		return strings.Count(strings.Join(names, " "), ".data") >= 2
	}, slices.Concat(create, []string{"--part=1/2", "--max-rate=1", "--parallelism=2"})...)
	checkRejection(t, "unfinished_parts=[1 2]", slices.Concat([]string{"backup", "verify"}, location)...)
	runParts(t, []string{"1/2", "2/2"}, create...)
	stopLoad()
	checkNoError(t, clients.Wait())
	saved := runForJSON[backup.Manifest](t, slices.Concat([]string{"backup", "verify"}, location)...)
	if !saved.SnapshotTimestamp.ToTime().Equal(at) {
		t.Fatalf("snapshot_time=%v, expected %v", saved.SnapshotTimestamp.ToTime(), at)
	}

	target := startTestCluster(t, 3, 0)
	restore := slices.Concat([]string{"restore", "--skip-settings", formatEndpoints(target.ListNodes()...)}, location)
	restoring := connectToCluster(t, target, uint64(saved.BackupID))
	killCommandWhen(t, "the part had written rows", func() bool { return len(readAllRows(t, restoring)) > 0 },
		slices.Concat(restore, []string{"--part=2/3", "--max-rate=1"})...)
	runParts(t, []string{"1/3", "3/3"}, restore...)
	checkRejection(t, "the cluster is closed", "put", "key", "value", "--timeout=2s", formatEndpoints(target.ListNodes()...))
	runParts(t, []string{"2/3"}, restore...)
	if settings := runParakv(t, "settings", "show", formatEndpoints(target.ListNodes()...)); !strings.Contains(settings, "5m0s") {
		t.Errorf("settings=%q, expected the initial repair delay after --skip-settings", settings)
	}
	load.applyTransfers(expected, saved.SnapshotTimestamp)
	if restored := readAllRows(t, connectToCluster(t, target, 0)); !maps.Equal(restored, expected) {
		t.Errorf("the restored ledger has %d rows, expected exactly the %d rows at snapshot_timestamp=%d", len(restored), len(expected), saved.SnapshotTimestamp)
	}
}
