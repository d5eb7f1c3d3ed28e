package node

import (
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/node/verification"
)

// StartVerification is verification.Verifier.StartRun.
func (n *Node) StartVerification(spans kv.SpanSet, choice verification.Choice, done func(verification.Report)) *verification.Run {
	return n.control.verifier.StartRun(spans, choice, done)
}
