package endtoend

import (
	"bufio"
	"cmp"
	"encoding/base64"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/lemonfield-pay/parakv/internal/admin/bulk"
	"github.com/lemonfield-pay/parakv/internal/harness/localcluster"
)

var (
	bulkMegabytes  = flag.Int("bulk-megabytes", 1000, "MB of keys and values in BenchmarkBulk, which needs about 10 times as much disk space")
	bulkQueueDelay = flag.Duration("bulk-queue-delay", bulk.DefaultQueueDelay, "--queue-delay of the commands in BenchmarkBulk")
)

const bulkKeyBytes = 20

// BenchmarkBulk imports rows of random bytes into 9 nodes with 20,000 ranges, backs
// them up, exports them, and restores them into 9 other nodes. Run it with
// -benchtime 1x. For each command it prints:
//
//   - MB/s: keys and values, over the whole run of the command's process.
//   - disk writes: bytes that the machine wrote, as a multiple of the keys and values.
//   - the CPU time per row of all nodes and of the command, and the command's peak memory.
//   - the slowest transfer of another client meanwhile, and the elections, which should be none.
func BenchmarkBulk(b *testing.B) {
	for _, valueBytes := range []int{100, 1000, 16_000} {
		b.Run(fmt.Sprintf("value_bytes=%d", valueBytes), func(b *testing.B) {
			for b.Loop() {
				benchmarkBulk(b, valueBytes)
			}
		})
	}
}

func benchmarkBulk(b *testing.B, valueBytes int) {
	directory := makeDiskDirectory(b)
	inputPath, backupPath := filepath.Join(directory, "rows.jsonl"), filepath.Join(directory, "backup")
	expected := writeRandomRows(b, inputPath, *bulkMegabytes*1_000_000/(bulkKeyBytes+valueBytes), valueBytes)
	// The input's own writeback would take the disk from the import.
	syscall.Sync()
	b.ReportMetric(measureDiskRate(b, directory), "disk-MB/s")

	// Much of the work is outside the event loops, so those get no cores of their own.
	options := localcluster.GetDefaultOptions()
	options.ShareCores = true
	cluster, err := localcluster.StartTemporary(newTestContext(b), "", options)
	checkNoError(b, err)
	defer cluster.Close()
	source := &operationFixture{cluster: cluster, probe: startTransferProbe(b, cluster.ListNodes()[0].Address)}
	if imported := source.measureBulkCommand(b, "import", expected, "import", inputPath, "--encoding=base64", "--json"); imported != expected {
		b.Fatalf("imported %+v, expected %+v", imported, expected)
	}
	checkNoError(b, os.Remove(inputPath))
	// The transfers add a few rows.
	saved := source.measureBulkCommand(b, "backup", expected, "backup", backupPath, "--json")
	if addedCount := saved.RowCount - expected.RowCount; addedCount < 0 || addedCount > int64(accountTable.rowCount) {
		b.Fatalf("the backup has %+v, expected %+v", saved, expected)
	}
	source.measureBulkCommand(b, "export", expected, "export", "--encoding=base64")
	checkNoError(b, source.probe.stop())
	checkNoError(b, cluster.Close())

	// The restore compares the cluster with the backup, and admits no transfers.
	target := &operationFixture{cluster: startClusterWithOptions(b, options)}
	target.measureBulkCommand(b, "restore", expected, "restore", backupPath, "--json")
}

func writeRandomRows(b *testing.B, path string, rowCount, valueBytes int) bulk.Totals {
	file, err := os.Create(path)
	checkNoError(b, err)
	output, random, row := bufio.NewWriterSize(file, 1<<20), rand.NewChaCha8([32]byte{}), make([]byte, bulkKeyBytes+valueBytes)
	var line []byte
	for range rowCount {
		_, _ = random.Read(row)
		line = base64.StdEncoding.AppendEncode(append(line[:0], `{"key":"`...), row[:bulkKeyBytes])
		line = base64.StdEncoding.AppendEncode(append(line, `","value":"`...), row[bulkKeyBytes:])
		// Flush returns the error.
		_, _ = output.Write(append(line, "\"}\n"...))
	}
	checkNoError(b, output.Flush())
	checkNoError(b, file.Close())
	return bulk.Totals{RowCount: int64(rowCount), ByteCount: int64(rowCount * len(row))}
}

// measureBulkCommand returns the totals that a command prints with --json. Any
// other output is discarded.
func (f *operationFixture) measureBulkCommand(b *testing.B, name string, size bulk.Totals, arguments ...string) (printed bulk.Totals) {
	command := newCommand(b, append(arguments, "--queue-delay="+bulkQueueDelay.String(), formatEndpoints(f.cluster.ListNodes()...))...)
	var stdout, stderr strings.Builder
	isJSON := arguments[len(arguments)-1] == "--json"
	if command.Stderr = &stderr; isJSON {
		command.Stdout = &stdout
	}
	takeMaxLatency := func(*testing.B) time.Duration { return 0 }
	if f.probe != nil {
		takeMaxLatency = f.probe.takeMaxLatency
	}
	takeMaxLatency(b)
	before, writtenBefore, startedAt := f.readUsage(b), countWrittenBytes(), time.Now()
	peakBytes, err := runWithPeakMemory(command)
	elapsed := time.Since(startedAt)
	if err != nil {
		b.Fatalf("%s: %v: %s", name, err, &stderr)
	}
	maxTransferLatency, after := takeMaxLatency(b), f.readUsage(b)
	rate := float64(size.ByteCount) / 1e6 / elapsed.Seconds()
	b.ReportMetric(rate, name+"-MB/s")
	b.Logf("%-7s %4.0f MB/s, disk writes %.1fx, CPU per row %.1f µs on nodes and %.1f µs in the command, %d MiB, slowest transfer %v, elections %d",
		name, rate, float64(countWrittenBytes()-writtenBefore)/float64(size.ByteCount),
		float64(after.cpuMicroseconds-before.cpuMicroseconds)/float64(size.RowCount),
		float64((command.ProcessState.UserTime()+command.ProcessState.SystemTime()).Microseconds())/float64(size.RowCount),
		peakBytes>>20, maxTransferLatency.Round(time.Millisecond), after.electionCount-before.electionCount)
	if isJSON {
		checkNoError(b, json.Unmarshal([]byte(stdout.String()), &printed))
	}
	return printed
}

// runWithPeakMemory samples /proc, because the maximum in a child's rusage starts
// at its parent's. The result is zero on other systems.
func runWithPeakMemory(command *exec.Cmd) (peakBytes uint64, err error) {
	if err := command.Start(); err != nil {
		return 0, err
	}
	exited := make(chan error, 1)
	go func() { exited <- command.Wait() }()
	process, findErr := procfs.NewProc(command.Process.Pid)
	for ticks := time.Tick(20 * time.Millisecond); findErr == nil; {
		select {
		case err := <-exited:
			return peakBytes, err
		case <-ticks:
			if status, err := process.NewStatus(); err == nil {
				peakBytes = max(peakBytes, status.VmHWM)
			}
		}
	}
	return 0, <-exited
}

// countWrittenBytes returns what the whole machine has written to its disks, or
// zero on a system without /proc. The counts of single processes are too high,
// because they include a whole large page for each write to it.
func countWrittenBytes() (byteCount int64) {
	counters, _ := os.ReadFile("/proc/vmstat")
	_, kibibytes, _ := strings.Cut(string(counters), "\npgpgout ")
	_, _ = fmt.Sscan(kibibytes, &byteCount)
	return byteCount << 10
}

// measureDiskRate returns the MB/s at which 9 writers fill and sync new files.
func measureDiskRate(b *testing.B, directory string) float64 {
	const writerCount, pieceBytes = 9, 4_000_000
	pieceCount, piece, startedAt := max(*bulkMegabytes*2_000_000/writerCount/pieceBytes, 1), make([]byte, pieceBytes), time.Now()
	var writers errgroup.Group
	for range writerCount {
		file, err := os.CreateTemp(directory, "")
		checkNoError(b, err)
		defer os.Remove(file.Name())
		defer file.Close()
		writers.Go(func() (err error) {
			for index := 0; index < pieceCount && err == nil; index++ {
				_, err = file.Write(piece)
				err = cmp.Or(err, file.Sync())
			}
			return err
		})
	}
	checkNoError(b, writers.Wait())
	return float64(writerCount*pieceCount*pieceBytes) / 1e6 / time.Since(startedAt).Seconds()
}
