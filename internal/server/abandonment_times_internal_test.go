package server

import (
	"slices"
	"testing"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
)

func TestFinalizationKeepsTheOriginalTimesOfAbandonments(t *testing.T) {
	const oddHistoryID = 7
	makeTime := func(microseconds uint64) hlc.Timestamp { return hlc.MakeTimestamp(microseconds, hlc.MaxNodeID) }
	late, recorded, finalized, unrecorded := makeTime(10), makeTime(20), makeTime(30), makeTime(40)
	checkTimes := func(d *directory.Directory, horizon hlc.Timestamp, hasUnrecordedAbandonment bool, expected ...uint64) {
		t.Helper()
		response := &parakvv1.GetRestoreResponse{}
		addAbandonmentTimes(response, d, horizon, hasUnrecordedAbandonment)
		if response.AbandonmentTimestamp != uint64(horizon) || !slices.Equal(response.OriginalAbandonmentTimestamps, expected) {
			t.Errorf("response=%v, expected abandonment_timestamp=%d and original_abandonment_timestamps=%v", response, horizon, expected)
		}
	}

	d := &directory.Directory{Version: 1}
	checkTimes(d, 0, false)
	d = d.RecordAbandonment([]kv.NodeID{1}, oddHistoryID)
	checkTimes(d, late, false, uint64(late))
	d = d.DateAbandonments(late).RecordAbandonment([]kv.NodeID{2}, directory.MakeHistoryID(recorded, 0)).MakeSuccessor()
	d.EndPositionsOfEarlierReleases()
	checkTimes(d, finalized, false, uint64(late), uint64(recorded))
	d = d.DateAbandonments(finalized)
	checkTimes(d, finalized, false, uint64(late), uint64(recorded))
	checkTimes(d, unrecorded, true, uint64(late), uint64(recorded), uint64(unrecorded))
}
