package chaos

import (
	"context"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/lemonfield-pay/parakv/internal/admin/objectstore"
	"github.com/lemonfield-pay/parakv/internal/base/timers"
	"github.com/lemonfield-pay/parakv/internal/harness/localcluster"
)

const (
	usageSampleInterval = time.Second
	// A resource that is never freed doubles from the first half of a run to the second.
	maxGrowthFactor = 1.5
	// permanentBytesPerTransfer is above the two statement entries of a transfer, which no rule expires.
	permanentBytesPerTransfer = 400
	// A backup has a snapshot from before its retention, a later one, and one in progress.
	maxSnapshotCount = 3
	replicaCount     = 3
	// minGrowthDuration lets the retentions pass several times in each half.
	minGrowthDuration = 10 * minRetention
)

// GrowthMetrics are the peaks in the two halves of a run. The nodes' figures are their sums.
type GrowthMetrics struct {
	FirstHalfDiskBytes    int64 `json:"first_half_disk_bytes"`
	SecondHalfDiskBytes   int64 `json:"second_half_disk_bytes"`
	FirstHalfMemoryBytes  int64 `json:"first_half_memory_bytes"`
	SecondHalfMemoryBytes int64 `json:"second_half_memory_bytes"`
	FirstHalfBackupBytes  int64 `json:"first_half_backup_bytes"`
	SecondHalfBackupBytes int64 `json:"second_half_backup_bytes"`
}

type usageSample struct{ diskBytes, memoryBytes, backupBytes int64 }

// startSamplingUsage returns a function that ends the sampling.
func (r *run) startSamplingUsage(ctx context.Context, backupDirectory objectstore.Directory) (stop func() []usageSample) {
	var samples []usageSample
	nodes := r.nodes
	sampler := startTask(ctx, func(ctx context.Context) error {
		for timers.SleepFor(ctx, usageSampleInterval) == nil {
			sample := usageSample{backupBytes: measureDirectory(string(backupDirectory))}
			for index, status := range r.cluster.GetAdminPool().GetStatuses(ctx, localcluster.ListAddresses(nodes)) {
				sample.memoryBytes += int64(status.GetResidentMemoryBytes())
				sample.diskBytes += measureDirectory(nodes[index].DataDirectory)
			}
			samples = append(samples, sample)
		}
		return nil
	})
	return func() []usageSample {
		_ = sampler.stop() // It has no error.
		return samples
	}
}

// measureDirectory passes over the files that vanish meanwhile.
func measureDirectory(directory string) (byteCount int64) {
	_ = filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			byteCount += info.Size()
		}
		return nil
	})
	return byteCount
}

func findPeaks(samples []usageSample) (peak usageSample) {
	for _, sample := range samples {
		peak = usageSample{max(peak.diskBytes, sample.diskBytes), max(peak.memoryBytes, sample.memoryBytes), max(peak.backupBytes, sample.backupBytes)}
	}
	return peak
}

// checkGrowth only reports the figures of a run that is too short to level off.
func (r *run) checkGrowth(samples []usageSample) {
	first, second := findPeaks(samples[:len(samples)/2]), findPeaks(samples[len(samples)/2:])
	r.report.GrowthMetrics = GrowthMetrics{first.diskBytes, second.diskBytes, first.memoryBytes, second.memoryBytes, first.backupBytes, second.backupBytes}
	if r.config.Duration < minGrowthDuration {
		return
	}
	for _, description := range listLeaks(first, second, r.config.Rate*r.config.Duration.Seconds()/2) {
		r.addViolation("%s", description)
	}
}

// listLeaks compares the peaks of two halves, each of transferCount transfers.
func listLeaks(first, second usageSample, transferCount float64) (descriptions []string) {
	checkResource := func(name string, firstBytes, secondBytes int64, permanentCopyCount float64) {
		permanentBytes := permanentCopyCount * permanentBytesPerTransfer * transferCount
		limit := max(maxGrowthFactor*float64(firstBytes), float64(firstBytes)+permanentBytes)
		if float64(secondBytes) > limit {
			descriptions = append(descriptions, fmt.Sprintf("second_half_%s_bytes=%d after first_half_%[1]s_bytes=%[3]d, expected at most %.0f", name, secondBytes, firstBytes, limit))
		}
	}
	checkResource("disk", first.diskBytes, second.diskBytes, replicaCount)
	checkResource("memory", first.memoryBytes, second.memoryBytes, 0)
	checkResource("backup", first.backupBytes, second.backupBytes, maxSnapshotCount)
	return descriptions
}
