package simulation

import (
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/limits"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

func TestOversizedFrameFailsTheRun(t *testing.T) {
	c, err := NewCluster(Config{})
	testcheck.RequireNoError(t, err)
	defer c.Close()
	c.Hosts[0].process.SendFrame(0, c.Hosts[1].GetID(), make([]byte, limits.MaxFrameBytes+1))
	testcheck.CheckErrorText(t, c.failure, "exceeds max_frame_bytes")
}
