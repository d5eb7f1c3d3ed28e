package replica

import "testing"

func TestReplayIsAppliedInShortPassesWithoutDelayingNewEntries(t *testing.T) {
	const replayBytes, batchBytes = 128 << 20, 256 << 10
	h, backlogBytes := &Host{replayBytes: replayBytes}, replayBytes
	for range replayBytes / replayBytesPerPass {
		backlogBytes += batchBytes
		passBytes := h.takePassBytes(backlogBytes)
		if passBytes > 2*batchBytes {
			t.Fatalf("pass_bytes=%d with backlog_bytes=%d, expected at most %d", passBytes, backlogBytes, 2*batchBytes)
		}
		backlogBytes -= passBytes
	}
	if backlogBytes > backlogDivisor*batchBytes {
		t.Errorf("backlog_bytes=%d, expected at most %d", backlogBytes, backlogDivisor*batchBytes)
	}
}
