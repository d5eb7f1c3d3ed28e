package workload

import (
	"testing"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

func TestCompactionIsSteadyOnlyIfEveryNodeKeepsUp(t *testing.T) {
	for name, test := range map[string]struct {
		last     *parakvv1.StoreStatus
		expected StoreMeasurements
	}{
		"keeps up":      {&parakvv1.StoreStatus{FlushedBytes: 1100, CompactedBytes: 1300}, StoreMeasurements{IsCompactionSteady: true, WriteAmplification: 3}},
		"restarted":     {&parakvv1.StoreStatus{FlushedBytes: 100, CompactedBytes: 100}, StoreMeasurements{IsCompactionSteady: true, WriteAmplification: 2}},
		"no flush":      {&parakvv1.StoreStatus{FlushedBytes: 1000, CompactedBytes: 1000}, StoreMeasurements{WriteAmplification: 2}},
		"no compaction": {&parakvv1.StoreStatus{FlushedBytes: 1100, CompactedBytes: 1000}, StoreMeasurements{WriteAmplification: 1.5}},
		"backlog": {
			&parakvv1.StoreStatus{FlushedBytes: 1100, CompactedBytes: 1100, Backlog: 1, WriteStallCount: 2},
			StoreMeasurements{WriteAmplification: 2, MaxStoreBacklog: 1, WriteStallCount: 2},
		},
	} {
		var meter storeMeter
		meter.addStoreStatus(0, &parakvv1.StoreStatus{})
		meter.addStoreStatus(0, &parakvv1.StoreStatus{FlushedBytes: 100, CompactedBytes: 100})
		meter.addStoreStatus(1, &parakvv1.StoreStatus{FlushedBytes: 1000, CompactedBytes: 1000})
		meter.addStoreStatus(1, test.last)
		if actual := meter.summarizeStores(); actual != test.expected {
			t.Errorf("%s: %+v, expected %+v", name, actual, test.expected)
		}
	}
}
