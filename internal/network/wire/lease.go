package wire

import (
	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

func init() {
	register[LeaseQuery]()
	register[LeaseConfirmation]()
}

// LeaseQuery asks Voter whether it is still in the Term of its leader. Sequence increases with each query of that term.
type LeaseQuery struct {
	Voter          kv.ReplicaID
	Term, Sequence uint64
}

func (*LeaseQuery) GetKind() Kind { return KindLeaseQuery }

func (m *LeaseQuery) Code(c *codec.Codec) {
	codec.Uint(c, &m.Voter)
	codec.Uint(c, &m.Term)
	codec.Uint(c, &m.Sequence)
}

// LeaseConfirmation responds to a LeaseQuery if the voter is in its term.
type LeaseConfirmation struct {
	LeaseQuery
}

func (*LeaseConfirmation) GetKind() Kind { return KindLeaseConfirmation }

// IsFreshRead reports whether the response to request must reflect every earlier commit, although no
// entry of the log precedes it. No such request is borrowed. Any other read names its timestamp,
// and the ceiling of a lease keeps the commits of all successors above that, whatever the clocks do.
func IsFreshRead(request Message) bool {
	switch request := request.(type) {
	case *Read:
		return request.Fresh
	case *Scan:
		return request.IsFresh
	case *Inspect:
		return request.IsReadOnly
	case *UpdateDirectory:
		return len(request.Change) == 0
	case *ReadClock:
		return true
	default:
		return false
	}
}
