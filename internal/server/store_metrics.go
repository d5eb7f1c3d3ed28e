package server

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

type storeStatus = parakvv1.StoreStatus

type storeMetric struct {
	description *prometheus.Desc
	valueType   prometheus.ValueType
	read        func(*storeStatus) float64
}

func defineStoreMetric[Value uint32 | uint64 | float64](valueType prometheus.ValueType, name, help string, read func(*storeStatus) Value) storeMetric {
	return storeMetric{prometheus.NewDesc("parakv_store_"+name, help, nil, nil), valueType, func(s *storeStatus) float64 { return float64(read(s)) }}
}

var levelBytesDescription = prometheus.NewDesc("parakv_store_level_bytes", "Size of the tables of a level; 0 is the newest.", []string{"level"}, nil)

var storeMetrics = []storeMetric{
	defineStoreMetric(prometheus.GaugeValue, "sorted_runs", "The most tables that the read of one key may consult.", (*storeStatus).GetSortedRunCount),
	defineStoreMetric(prometheus.CounterValue, "flushed_bytes_total", "Tables that flushes wrote.", (*storeStatus).GetFlushedBytes),
	defineStoreMetric(prometheus.CounterValue, "compacted_bytes_total", "Tables that compactions wrote.", (*storeStatus).GetCompactedBytes),
	defineStoreMetric(prometheus.GaugeValue, "compaction_debt_bytes", "Estimate of the pending compactions.", (*storeStatus).GetCompactionDebtBytes),
	defineStoreMetric(prometheus.GaugeValue, "garbage_bytes", "Estimate of the expired rows that are still stored.", (*storeStatus).GetGarbageBytes),
	defineStoreMetric(prometheus.GaugeValue, "backlog", "0 while flushes and compactions keep up, and 1 when writes wait for them.", (*storeStatus).GetBacklog),
	defineStoreMetric(prometheus.CounterValue, "write_stalls_total", "Batches that waited for a flush.", (*storeStatus).GetWriteStallCount),
	defineStoreMetric(prometheus.CounterValue, "write_stall_seconds_total", "Time for which batches waited for a flush.",
		func(s *storeStatus) float64 { return float64(s.GetWriteStallMicroseconds()) / 1e6 }),
	defineStoreMetric(prometheus.CounterValue, "filter_negatives_total", "Reads for which the key filter excluded the tables.", (*storeStatus).GetFilterNegativeCount),
	defineStoreMetric(prometheus.CounterValue, "filter_false_positives_total", "Reads of absent keys that reached the tables.", (*storeStatus).GetFilterFalsePositiveCount),
	defineStoreMetric(prometheus.CounterValue, "table_reads_total", "Reads of tables that reached the file system.", (*storeStatus).GetTableReadCount),
	defineStoreMetric(prometheus.GaugeValue, "key_filter_bytes", "Memory of the key filter.", (*storeStatus).GetKeyFilterBytes),
}

func describeStoreMetrics(descriptions chan<- *prometheus.Desc) {
	descriptions <- levelBytesDescription
	for _, metric := range storeMetrics {
		descriptions <- metric.description
	}
}

func collectStoreMetrics(status *storeStatus, samples chan<- prometheus.Metric) {
	for level, byteCount := range status.GetLevelBytes() {
		samples <- prometheus.MustNewConstMetric(levelBytesDescription, prometheus.GaugeValue, float64(byteCount), strconv.Itoa(level))
	}
	for _, metric := range storeMetrics {
		samples <- prometheus.MustNewConstMetric(metric.description, metric.valueType, metric.read(status))
	}
}
