package changefeed

import (
	"bytes"
	"cmp"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/transaction/eventloop"
)

// Options select the transactions of a feed.
type Options struct {
	Spans kv.SpanSet
	// The feed has the commits above After, up to and including Until.
	After, Until hlc.Timestamp
	// PieceBytes is the size of a response, and the most that is requested from one group at a time.
	PieceBytes int
	// CountFeeds returns the number of feeds that share the node's budget. It is nil for a feed that buffers next to nothing.
	CountFeeds func() int
	// AllowsClosedCluster is for a check that every group records. The rows of a restore are no transactions.
	AllowsClosedCluster bool
}

// maxFutureTime exceeds the difference between the clocks of connected nodes.
const maxFutureTime = time.Minute

const (
	reasonInvalid     = parakvv1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT
	reasonExpired     = parakvv1.ErrorReason_ERROR_REASON_HISTORY_EXPIRED
	reasonUnavailable = parakvv1.ErrorReason_ERROR_REASON_UNAVAILABLE
)

// ParseRequest checks the arguments and limits of a client's request.
func ParseRequest(request *parakvv1.ReadChangesRequest) (Options, *parakvv1.Error) {
	after, until := hlc.Timestamp(request.GetAfterTimestamp()), cmp.Or(hlc.Timestamp(request.GetUntilTimestamp()), hlc.MaxTimestamp)
	if after == 0 {
		return Options{}, parakvv1.NewError(reasonInvalid, "after_timestamp=0, expected a position; to start now, use the timestamp of a new snapshot")
	}
	if until < after {
		return Options{}, parakvv1.NewError(reasonInvalid, "until_timestamp=%d is below after_timestamp=%d", until, after)
	}
	spans, failure := parseSpans(request.GetSpans())
	return Options{Spans: spans, After: after, Until: until, PieceBytes: eventloop.DefaultPieceBytes}, failure
}

func parseSpans(requested []*parakvv1.Span) (kv.SpanSet, *parakvv1.Error) {
	if failure := parakvv1.CheckLimit("span_count", len(requested), parakvv1.MaxChangeSpanCount); failure != nil {
		return kv.SpanSet{}, failure
	}
	spans, byteCount := make([]kv.Span, max(len(requested), 1)), 0
	for index, span := range requested {
		start, end := span.GetStart(), span.GetEnd()
		if len(end) > 0 && bytes.Compare(start, end) > 0 {
			return kv.SpanSet{}, parakvv1.NewError(reasonInvalid, "span start %.200q is above its end %.200q", start, end)
		}
		spans[index] = kv.Span{Start: start, End: end}
		byteCount += len(start) + len(end)
	}
	set := kv.MakeSpanSet(spans)
	if set.CountSpans() == 0 {
		return set, parakvv1.NewError(reasonInvalid, "none of span_count=%d spans contains a key", len(spans))
	}
	return set, parakvv1.CheckLimit("span_bytes", byteCount, parakvv1.MaxChangeSpanBytes)
}

// CheckStart reports why a feed cannot start above after at the cluster time now, or returns nil. Each group also
// checks every read against the rows that it has, and a Merger checks the origin, so no answer depends on this check.
func CheckStart(d *directory.Directory, after, now hlc.Timestamp, step hlc.Step) *parakvv1.Error {
	switch failure := checkDirectory(d, after, false); {
	case failure != nil:
		return failure
	case after < d.GetChangeHorizon(now, step):
		return parakvv1.NewError(reasonExpired, "after_timestamp=%d is %v old, which exceeds change_retention=%v", after, now.Sub(after), d.Settings.ChangeRetention)
	case after > now.Add(maxFutureTime):
		return parakvv1.NewError(reasonInvalid, "after_timestamp=%d is %v in the future, at cluster_time=%d", after, after.Sub(now), now)
	}
	return d.CheckTimestampOrigin("after_timestamp", after)
}

func checkDirectory(d *directory.Directory, position hlc.Timestamp, allowsClosedCluster bool) *parakvv1.Error {
	switch {
	case d.Settings.ChangeRetention == 0:
		return parakvv1.NewError(reasonExpired, "the change feed is off, because change_retention=0; enable it with 'parakv settings set --change-retention'")
	case d.Maintenance.RestoreID != 0 && !allowsClosedCluster:
		return parakvv1.NewError(reasonUnavailable, "the cluster is closed for the restore of backup_id=%016x", d.Maintenance.RestoreID)
	case position < d.GetAbandonmentTime():
		return parakvv1.NewError(reasonExpired, "after_timestamp=%d is below abandoned_at=%d, when an operator abandoned a node, so commits that the feed "+
			"has delivered may be lost; start again from a snapshot, and replace a continuous backup and its standby", position, d.GetAbandonmentTime())
	case position < d.Maintenance.HistoryStart && d.Maintenance.RestoredThrough != 0:
		return parakvv1.NewError(reasonExpired, "after_timestamp=%d is below history_start=%d, when a restore or promotion ended with the source's commits through "+
			"restored_through=%d; a consumer that has processed exactly those continues at history_start, and any other must start from a snapshot",
			position, d.Maintenance.HistoryStart, d.Maintenance.RestoredThrough)
	case position < d.Maintenance.HistoryStart:
		return parakvv1.NewError(reasonExpired, "after_timestamp=%d is below history_start=%d, when a restore ended", position, d.Maintenance.HistoryStart)
	}
	return nil
}
