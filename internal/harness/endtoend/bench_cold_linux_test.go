package endtoend

import "testing"

// The history is larger than the write buffers and the caches, so the balances are read from tables.
func TestColdBenchReadsPreloadedTablesFromDisk(t *testing.T) {
	const preloadBytes = 16_000_000
	result := runForJSON[map[string]any](t, "bench", "--local", "--nodes=3", "--ranges=30", "--accounts=20000", "--skew=0", "--rate=200", "--duration=2s",
		"--seed=7", "--cold", "--preload-bytes=16000000", "--node-flag=--memtable-bytes=1048576", "--node-flag=--cache-bytes=1048576")
	for field, expected := range map[string]any{"cold": true, "preload_bytes": float64(preloadBytes), "violation_count": 0.0} {
		if result[field] != expected {
			t.Errorf("%s=%v, expected %v", field, result[field], expected)
		}
	}
	for field, minimum := range map[string]float64{
		"stored_bytes_per_node": preloadBytes / 2, "disk_reads_per_transfer": 1, "preload_seconds": 0.001, "committed_per_second": 1,
	} {
		if value, isNumber := result[field].(float64); !isNumber || value < minimum {
			t.Errorf("%s=%v, expected at least %v", field, result[field], minimum)
		}
	}
}
