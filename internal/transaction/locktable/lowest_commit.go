package locktable

import (
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// FindLowestCommit returns a key within spans that the owner writes, and the lowest timestamp at which the owner
// may commit. Without such a key it returns nil and hlc.MaxTimestamp. The key is valid until the table changes.
func (o *Owner) FindLowestCommit(spans kv.SpanSet) ([]byte, hlc.Timestamp) {
	for _, l := range o.locks {
		if l.writeLockTimestamp != 0 && spans.Contains(l.state.key) {
			return l.state.key, l.getMinCommitTimestamp()
		}
	}
	return nil, hlc.MaxTimestamp
}
