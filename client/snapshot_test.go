package client

import (
	"errors"
	"fmt"
	"testing"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

func makeSpan(start, end string) Span { return Span{Start: []byte(start), End: []byte(end)} }

func TestSnapshotRejectsReadsOutsideItsSpans(t *testing.T) {
	db := startFakeCluster(t, "a").connect(t, Config{})
	spans := []Span{makeSpan("x", ""), makeSpan("d", "f"), makeSpan("b", "d"), makeSpan("c", "cc"), makeSpan("y", "z")}
	snapshot, err := db.OpenSnapshot(t.Context(), spans)
	testcheck.RequireNoError(t, err)
	clear(spans[0].Start)
	for key, rejected := range map[string]bool{"a": true, "b": false, "ez": false, "f": true, "w": true, "zz": false} {
		_, err := snapshot.Get(t.Context(), []byte(key))
		requireEqual(t, "refused key "+key, errors.Is(err, ErrInvalidArgument), rejected)
	}
	for bounds, rejected := range map[[2]string]bool{
		{"b", "f"}: false, {"x", ""}: false, {"", "c"}: true, {"b", "ff"}: true, {"b", ""}: true, {"e", "c"}: true,
	} {
		_, err := snapshot.ScanPage(t.Context(), makeSpan(bounds[0], bounds[1]), ScanOptions{})
		requireEqual(t, fmt.Sprint("refused span ", bounds), errors.Is(err, ErrInvalidArgument), rejected)
	}
	requireErrorIs(t, dropValue(db.OpenSnapshotAt(0)), ErrInvalidArgument)
}

func TestMakePrefixSpan(t *testing.T) {
	for prefix, expectedEnd := range map[string]string{"": "", "ab": "ac", "a\xff\xff": "b", "\xff": ""} {
		span := MakePrefixSpan([]byte(prefix))
		requireEqual(t, "span", [2]string{string(span.Start), string(span.End)}, [2]string{prefix, expectedEnd})
	}
}

func TestSnapshotWithTooManySpansIsRejectedWithoutARequest(t *testing.T) {
	cluster := startFakeCluster(t, "a")
	spans := make([]Span, parakvv1.MaxReadKeyCount+1)
	for index := range spans {
		spans[index] = MakePrefixSpan(fmt.Appendf(nil, "account/%06d/", index))
	}
	_, err := cluster.connect(t, Config{}).OpenSnapshot(t.Context(), spans)
	requireEqual(t, "span count", requireErrorAs[*LimitExceededError](t, err).Actual, uint64(len(spans)))
	requireEqual(t, "request count", len(cluster.listRequests(isAnyRequest)), 0)
}
