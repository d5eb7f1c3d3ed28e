package replica

import (
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/transaction/eventloop"
)

func TestReplayPausesOnlyAfterPreemptionAndNotForALeader(t *testing.T) {
	var now, threadTime time.Duration
	context := &eventloop.Context{ReadMonotonic: func() time.Duration { return now }}
	h := &Host{context: context, replayBytes: 1, config: Config{ReadThreadTime: func() time.Duration { return threadTime }}}
	r := &Replica{host: h, context: context}
	h.backlogged = []*Replica{r}
	for _, pass := range []struct {
		wait, expectedPause time.Duration
		leadership          *leadership
	}{
		{0, 0, nil}, {time.Millisecond, replayPauseFactor * time.Millisecond, nil}, {time.Second, maxReplayPause, nil}, {time.Second, 0, &leadership{}},
	} {
		now, r.leadership = now+time.Second, pass.leadership
		h.runReplayPass(func() { now, threadTime = now+time.Millisecond+pass.wait, threadTime+time.Millisecond })
		context.Now = now
		if pause := h.LimitToApplyTime(now+time.Hour) - now; pause != pass.expectedPause {
			t.Errorf("pause=%v after wait=%v, expected %v", pause, pass.wait, pass.expectedPause)
		}
	}
}
