package expiry

import (
	"bytes"
	"slices"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// Selection is the rows of a span deletion: those with Prefix whose newest version is below Before.
type Selection struct {
	Prefix []byte
	// Before must not be above cluster time.
	Before hlc.Timestamp
	// IsCountOnly makes the span deletion count the rows and delete none.
	IsCountOnly bool
}

// Progress is the state of a span deletion.
type Progress struct {
	// RowCount omits the rows of a page whose response was lost.
	RowCount uint64
	// SampleKeys are sorted. Only a count has them.
	SampleKeys [][]byte
	// StallCause is text for an operator while a group makes no progress.
	StallCause string
	// Failure is set if the span deletion has ended before it covered all keys.
	Failure *parakvv1.Error
}

// SpanDeletion is one pass over a Selection. Once it has ended without a failure, no selected row
// remains. It waits for locks and outages until it is cancelled.
type SpanDeletion struct {
	pass       pass
	callBudget int
	progress   Progress
	// sampledCount counts the keys from which progress.SampleKeys were drawn.
	sampledCount int
	done         func(Progress)
}

// StartSpanDeletion calls done on the loop with the final Progress. Any goroutine may call it.
func (d *Deleter) StartSpanDeletion(selection Selection, done func(Progress)) *SpanDeletion {
	s := &SpanDeletion{done: done}
	s.pass = pass{deleter: d, request: wire.DeleteRows{Before: selection.Before}, callBudget: &s.callBudget, onPage: s.observePage}
	if !selection.IsCountOnly {
		s.pass.request.Cause = kv.DeletedBySpanDeletion
	}
	span := kv.MakePrefixSpan(bytes.Clone(selection.Prefix))
	d.loop.Post(func() {
		if len(d.spanDeletions) >= parakvv1.MaxSpanDeletionCount {
			done(Progress{Failure: parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_OVERLOADED,
				"the node already runs max_span_deletion_count=%d deletions and counts", parakvv1.MaxSpanDeletionCount)})
			return
		}
		// About one request per node is outstanding, however many groups it has.
		s.callBudget, s.pass.request.RestoreState = len(d.loop.Directory.Nodes), d.loop.Directory.Maintenance.GetRestoreState()
		s.pass.addSpans([]kv.Span{span})
		d.spanDeletions, d.nextTickAt = append(d.spanDeletions, s), 0
	})
	return s
}

// GetProgress calls done on the loop. Any goroutine may call it.
func (s *SpanDeletion) GetProgress(done func(Progress)) {
	s.pass.deleter.loop.Post(func() { done(s.copyProgress()) })
}

// Cancel ends the span deletion without a call of its done. Any goroutine may call it.
func (s *SpanDeletion) Cancel() {
	d := s.pass.deleter
	d.loop.Post(func() {
		s.pass.cancelPass()
		d.spanDeletions = slices.DeleteFunc(d.spanDeletions, func(other *SpanDeletion) bool { return other == s })
	})
}

func (s *SpanDeletion) copyProgress() Progress {
	progress := s.progress
	progress.SampleKeys, progress.StallCause = slices.SortedFunc(slices.Values(progress.SampleKeys), bytes.Compare), s.pass.describeStall()
	return progress
}

// reportIfEnded calls done, and reports whether it did.
func (s *SpanDeletion) reportIfEnded() (hasEnded bool) {
	maintenance := &s.pass.deleter.loop.Directory.Maintenance
	if maintenance.RestoreID != 0 || maintenance.GetRestoreState() != s.pass.request.RestoreState {
		s.pass.cancelPass()
		s.progress.Failure = parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "the cluster is or was closed for a restore, or an operator has abandoned a node")
	}
	if len(s.pass.cursors) > 0 {
		return false
	}
	s.done(s.copyProgress())
	return true
}

// observePage pauses a deletion for as long as its page took, so that it yields to the clients of a busy group.
func (s *SpanDeletion) observePage(result *wire.DeleteRowsResult, elapsed time.Duration) (pause time.Duration) {
	s.progress.RowCount += uint64(result.RowCount)
	for _, key := range result.SampleKeys {
		s.addSampleKey(bytes.Clone(key))
	}
	if s.pass.request.Cause == 0 {
		return 0
	}
	s.pass.deleter.loop.Metrics.Add(metrics.SpanRowDeleted, uint64(result.RowCount))
	return elapsed
}

// addSampleKey keeps a uniform random sample of the keys that it gets.
func (s *SpanDeletion) addSampleKey(key []byte) {
	s.sampledCount++
	if len(s.progress.SampleKeys) < parakvv1.MaxSampleKeyCount {
		s.progress.SampleKeys = append(s.progress.SampleKeys, key)
		return
	}
	if index := s.pass.deleter.loop.Random.IntN(s.sampledCount); index < len(s.progress.SampleKeys) {
		s.progress.SampleKeys[index] = key
	}
}
