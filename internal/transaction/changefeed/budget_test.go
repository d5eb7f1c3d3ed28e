package changefeed

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

const (
	budgetPieceBytes = 500
	budgetGroupCount = 100
	budgetUntil      = 3000
	// A transaction has up to maxWriteCount values of up to maxValueBytes.
	maxWriteCount = 4
	maxValueBytes = piecesPerRead * budgetPieceBytes
)

// changeHistory has all changes in the order of the feed, and those of each group.
type changeHistory struct {
	all     []kv.Change
	byGroup map[kv.GroupID][]kv.Change
}

func generateHistory(random *rand.Rand) changeHistory {
	history := changeHistory{byGroup: map[kv.GroupID][]kv.Change{}}
	for timestamp := hlc.Timestamp(testPosition + 1); timestamp <= budgetUntil; timestamp += hlc.Timestamp(1 + random.IntN(8)) {
		firstGroup := random.IntN(budgetGroupCount - 1)
		for index := range 1 + random.IntN(maxWriteCount) {
			valueBytes := []int{1, 1, 50, maxValueBytes}[random.IntN(4)]
			change := kv.Change{Timestamp: timestamp, Key: []byte{byte(index)}, Value: bytes.Repeat([]byte{byte(timestamp)}, valueBytes)}
			group := kv.GroupID(1 + firstGroup + random.IntN(2))
			history.all, history.byGroup[group] = append(history.all, change), append(history.byGroup[group], change)
		}
	}
	return history
}

// readPage ends a page as a leaseholder does, after the change that reaches MaxBytes.
func (h *changeHistory) readPage(read *Read) *wire.ChangesResult {
	result, request := &wire.ChangesResult{Resolved: budgetUntil}, &read.Request
	var last kv.Change
	for _, change := range h.byGroup[read.Group] {
		if compareChanges(&change, &kv.Change{Timestamp: request.After + 1, Key: request.AfterKey}) <= 0 {
			continue
		}
		if len(result.Changes) >= int(request.MaxBytes) {
			result.Resolved, result.HasMore = change.Timestamp-1, true
			if last.Timestamp == change.Timestamp {
				result.PartialKey = last.Key
			}
			break
		}
		result.Changes, last = codec.Append(result.Changes, &change), change
	}
	return result
}

func countRetainedBytes(merger *Merger) (byteCount int) {
	for _, c := range merger.cursors {
		byteCount += len(c.head.Value)
		for _, page := range c.pages {
			byteCount += len(page)
		}
	}
	return byteCount
}

func buildBudgetRoutes(t *testing.T) *directory.Directory {
	routes, err := directory.Build(directory.Layout{
		ClusterID: 1, Nodes: buildRoutes(t).Nodes, RangeCount: budgetGroupCount, GroupCount: budgetGroupCount, Settings: directory.Settings{ChangeRetention: time.Hour},
	})
	testcheck.RequireNoError(t, err)
	return routes
}

// runBudgetedFeed completes the reads in a random order. It returns the delivered changes, and the bytes that it has read.
func runBudgetedFeed(t *testing.T, random *rand.Rand, history *changeHistory, feedCount int) (delivered []kv.Change, readBytes int) {
	routes := buildBudgetRoutes(t)
	options := Options{Spans: kv.MakeSpanSet([]kv.Span{{}}), After: testPosition, Until: budgetUntil, PieceBytes: budgetPieceBytes, CountFeeds: func() int { return feedCount }}
	merger, shareBytes := NewMerger(options, 0), min(nodePieceCount/feedCount, maxFeedPieceCount)*budgetPieceBytes
	var reads []*Read
	for now := time.Duration(0); !merger.IsFinished(); now += time.Millisecond {
		reads = append(reads, merger.StartReads(routes, now)...)
		// Each group of the next transaction keeps a page, which may end with a later value.
		if retainedBytes := countRetainedBytes(merger); len(reads)*maxValueBytes > shareBytes || retainedBytes > max(shareBytes, 2*maxWriteCount*maxValueBytes) || now > time.Minute {
			t.Fatalf("read_count=%d retained_bytes=%d position=%d at time=%v, with share_bytes=%d", len(reads), retainedBytes, merger.position, now, shareBytes)
		}
		if len(reads) > 0 {
			index := random.IntN(len(reads))
			result := history.readPage(reads[index])
			merger.HandleResult(reads[index], result, now)
			reads, readBytes = slices.Delete(reads, index, index+1), readBytes+len(result.Changes)
		}
		for _, response := range merger.TakeResponses(now) {
			for _, transaction := range response.Transactions {
				for _, change := range transaction.Changes {
					delivered = append(delivered, kv.Change{Timestamp: hlc.Timestamp(transaction.CommitTimestamp), Key: change.Key, Value: change.Value})
				}
			}
		}
	}
	if failure := merger.GetFailure(); failure != nil {
		t.Fatal(failure)
	}
	return delivered, readBytes
}

func TestFeedOverLargeValuesDeliversEachChangeWithinItsShareOfTheBudget(t *testing.T) {
	const maxReadAmplification = 3
	for seed := range uint64(4) {
		for _, feedCount := range []int{1, 8, 32} {
			t.Run(fmt.Sprintf("seed=%d,feed_count=%d", seed, feedCount), func(t *testing.T) {
				random := rand.New(rand.NewPCG(seed, 0))
				history := generateHistory(random)
				delivered, readBytes := runBudgetedFeed(t, random, &history, feedCount)
				var expected, actual []byte
				for _, change := range history.all {
					expected = codec.Append(expected, &change)
				}
				for _, change := range delivered {
					actual = codec.Append(actual, &change)
				}
				if !bytes.Equal(actual, expected) {
					t.Fatalf("the change_count=%d delivered changes differ from the change_count=%d committed ones", len(delivered), len(history.all))
				}
				if readBytes > maxReadAmplification*len(expected) {
					t.Errorf("read_bytes=%d for change_bytes=%d, expected a factor of at most %d", readBytes, len(expected), maxReadAmplification)
				}
			})
		}
	}
}
