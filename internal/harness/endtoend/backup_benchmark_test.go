package endtoend

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/admin/bulk"
	"github.com/lemonfield-pay/parakv/internal/admin/objectstore/s3test"
	"github.com/lemonfield-pay/parakv/internal/harness/localcluster"
)

var (
	backupValueBytes = flag.Int("backup-value-bytes", 100, "size of the values in BenchmarkBackup")
	backupRangeCount = flag.Int("backup-ranges", 20_000, "ranges of the clusters in BenchmarkBackup")
	restoreFlags     = flag.String("restore-flags", "", "further flags of the restores in BenchmarkBackup")
)

// BenchmarkBackup backs up -bulk-megabytes of random rows from 9 nodes, and restores them into 9 new ones, which
// includes the comparison with the backup. Run it with -benchtime 1x, and with PARAKV_TEST_WEED for a real S3 server.
func BenchmarkBackup(b *testing.B) {
	directory := makeDiskDirectory(b)
	inputPath := filepath.Join(directory, "rows.jsonl")
	size := writeRandomRows(b, inputPath, *bulkMegabytes*1_000_000/(bulkKeyBytes+*backupValueBytes), *backupValueBytes)
	options := localcluster.GetDefaultOptions()
	options.ShareCores, options.RangeCount = true, *backupRangeCount
	source := startClusterWithOptions(b, options)
	checkNoError(b, newCommand(b, "import", inputPath, "--encoding=base64", "--queue-delay=200ms", formatEndpoints(source.ListNodes()...)).Run())
	checkNoError(b, os.Remove(inputPath))
	for _, store := range []string{"directory", "s3"} {
		for _, partCount := range []int{1, 4} {
			b.Run(fmt.Sprintf("%s-%d", store, partCount), func(b *testing.B) {
				for b.Loop() {
					location := []string{filepath.Join(makeDiskDirectory(b), "backup")}
					if store == "s3" {
						location = append(s3test.StartServer(b).WriteCredentialsFile(b), s3test.GetLocation("backup"))
					}
					measureParts(b, source, size, partCount, "backup", location)
					measureParts(b, startClusterWithOptions(b, options), size, partCount, "restore", slices.Concat(location, strings.Fields(*restoreFlags)))
				}
			})
		}
	}
}

// measureParts reports the rate of keys and values, from the start of the first process to the end of the last.
func measureParts(b *testing.B, cluster *localcluster.Cluster, size bulk.Totals, partCount int, name string, arguments []string) {
	var parts []string
	for index := range partCount {
		parts = append(parts, fmt.Sprintf("%d/%d", index+1, partCount))
	}
	syscall.Sync()
	fixture := &operationFixture{cluster: cluster}
	before, writtenBefore, startedAt := fixture.readUsage(b), countWrittenBytes(), time.Now()
	runParts(b, parts, slices.Concat([]string{name, formatEndpoints(cluster.ListNodes()...)}, arguments)...)
	b.ReportMetric(float64(size.ByteCount)/1e6/time.Since(startedAt).Seconds(), name+"-MB/s")
	b.ReportMetric(float64(fixture.readUsage(b).cpuMicroseconds-before.cpuMicroseconds)/float64(size.RowCount), name+"-node-µs/row")
	b.ReportMetric(float64(countWrittenBytes()-writtenBefore)/float64(size.ByteCount), name+"-disk-writes")
}
