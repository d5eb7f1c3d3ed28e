package verification

import (
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/codec/codectest"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/replication/replica"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
	"github.com/lemonfield-pay/parakv/internal/transaction/dispute"
)

func FuzzDecodeRequest(f *testing.F) {
	for _, seed := range []request{
		{group: 3, generation: 7, page: &mvcc.PageRequest{Start: mvcc.StartOfRows, MaxBytes: listingPageBytes, ListsRows: true}},
		{group: 3, repair: &repairRequest{rows: make([]mvcc.StoredRow, 2), floor: 9}},
		{group: 3, needsFlush: true, verdict: &replica.Verdict{HasDifference: true, IncompleteReplicas: []kv.ReplicaID{5}}},
		{group: 3, page: &mvcc.PageRequest{Since: 4, SelectsOutcomesByCommit: true}, copyCheck: &copyCheckRequest{gaps: make([]wire.RowGap, 1)}},
		{group: 3, disputes: &disputeRequest{update: dispute.Update{Compared: []rowcodec.Bounds{rowcodec.AllVersions}, Ceiling: 9}, listedKeys: &rowcodec.AllRows}},
		{routes: &routeRequest{listedGroups: []kv.GroupID{1, 2}}},
	} {
		f.Add(codec.Append(nil, &seed))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		codectest.CheckDecoder(t, input, func() *request { return new(request) })
	})
}

func FuzzDecodeResponse(f *testing.F) {
	owner := ownerReport{OwnedSpans: directory.OwnedSpans{Group: 2, Spans: []kv.Span{kv.MakePrefixSpan([]byte("account/"))}}, spanDigest: computeDigest(nil)}
	for _, seed := range []response{
		{incarnation: 1, isServed: true, page: &mvcc.Page{Rows: make([]mvcc.StoredRow, 2), Digest: computeDigest(nil)}},
		{page: &mvcc.Page{FirstKeyTimestamp: 4}, isExtended: true},
		{hasDisputes: true},
		{routes: &routeReport{directoryVersion: 4, owners: []ownerReport{owner}}},
	} {
		f.Add(codec.Append(nil, &seed))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		codectest.CheckDecoder(t, input, func() *response { return new(response) })
	})
}
