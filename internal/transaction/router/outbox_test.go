package router

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
	"github.com/lemonfield-pay/parakv/internal/transaction/eventloop/eventlooptest"
)

func startPrepare(r *Router, group kv.GroupID, valueBytes int, handle Handler) *Call {
	prepare := &wire.Prepare{Prepare: command.Prepare{Writes: []kv.Write{{Key: []byte("key"), Effect: kv.EffectPut, Value: make([]byte, valueBytes)}}}}
	return r.Call(group, prepare, time.Hour, handle)
}

func TestRouterSendsOneBatchPerGroupWithoutCancelledCalls(t *testing.T) {
	loop := eventlooptest.New(t)
	r := New(loop.Context)
	for _, group := range []kv.GroupID{2, 1, 2, 1, 2} {
		startPrepare(r, group, 1, nil)
	}
	r.Cancel(startPrepare(r, 3, 1, nil))
	startPrepare(r, 1, maxBatchBytes, nil)
	startPrepare(r, 1, 1, nil)
	r.SendDueCalls()
	var batches []string
	for _, sent := range loop.TakeSent(t, 3) {
		batches = append(batches, fmt.Sprintf("group=%d item_count=%d", sent.Group, len(sent.Body.(*wire.PrepareBatch).Items)))
	}
	if expected := []string{"group=1 item_count=3", "group=1 item_count=1", "group=2 item_count=3"}; !slices.Equal(batches, expected) {
		t.Fatalf("batches=%q, expected %q", batches, expected)
	}
}

func TestBatchResultEndsOnlyItsCallsAndTheOthersAreResent(t *testing.T) {
	loop := eventlooptest.New(t)
	r := New(loop.Context)
	var lockTimestamps []hlc.Timestamp
	handle := func(response wire.Message) {
		lockTimestamps = append(lockTimestamps, response.(*wire.PrepareResult).LockTimestamp)
	}
	replicated, omitted := startPrepare(r, 1, 1, handle), startPrepare(r, 1, 1, handle)
	r.SendDueCalls()
	result := loop.TakeSent(t, 1)[0].MakeResponse(&wire.BatchResult{Acknowledgements: []wire.Acknowledgement{{CallID: replicated.id, LockTimestamp: 7}}})
	r.HandleResponse(result)
	// This call takes the slot of the first, and the leader's copy of the result must not end it.
	successor := startPrepare(r, 1, 1, handle)
	r.HandleResponse(result)
	if !slices.Equal(lockTimestamps, []hlc.Timestamp{7}) {
		t.Fatalf("lock_timestamps=%v, expected only 7", lockTimestamps)
	}
	r.Cancel(successor)
	loop.Now += ResendInterval
	r.Tick()
	r.SendDueCalls()
	if items := loop.TakeSent(t, 1)[0].Body.(*wire.PrepareBatch).Items; len(items) != 1 || items[0].CallID != omitted.id {
		t.Fatalf("items=%+v, expected only call_id=%d", items, omitted.id)
	}
}

func TestTickForgetsTheSlotsOfABurst(t *testing.T) {
	r := New(eventlooptest.New(t).Context)
	var calls []*Call
	for range 2 * minTrimmedSlotCount {
		calls = append(calls, startPrepare(r, 1, 1, nil))
	}
	const keptSlot = 10
	for _, call := range slices.Delete(slices.Clone(calls), keptSlot, keptSlot+1) {
		r.Cancel(call)
	}
	r.Tick()
	if slot := getSlot(startPrepare(r, 1, 1, nil).id); len(r.slots) != keptSlot+1 || slot != 0 || r.findCall(calls[keptSlot].id) == nil {
		t.Fatalf("slot_count=%d and next_slot=%d, expected %d and 0, and the remaining call", len(r.slots), slot, keptSlot+1)
	}
}
