package groupstate

import (
	"bytes"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
)

func TestCaptureEncodesTheStateOfItsInstant(t *testing.T) {
	state, expected := openState(t), map[*Capture][]byte{}
	for _, step := range generateLog(1) {
		state.applyEntry(step.entry)
		expected[state.CaptureState()] = codec.Append(nil, state)
	}
	for capture, encoded := range expected {
		if !bytes.Equal(codec.Append(nil, capture), encoded) {
			t.Fatalf("the capture at threshold=%d differs from the state at that time", capture.threshold)
		}
	}
}

func TestFoundTransactionOutlivesItsBuffers(t *testing.T) {
	state := openState(t)
	applyCommands(state, makePutLock(1, "first", &command.Record{LockKeys: [][]byte{[]byte("first")}}))
	found := state.FindTransaction(testID)
	applyCommands(state, &command.Decide{ID: testID, Decision: command.MakeAbort()}, makePutLock(1, "other", &command.Record{LockKeys: [][]byte{[]byte("other")}}))
	if value, key := found.Locks[0].Prepare.Writes[0].Value, found.Record.LockKeys[0]; string(value) != "first" || string(key) != "first" {
		t.Errorf("value=%q lock_key=%q, expected \"first\" for both", value, key)
	}
}
