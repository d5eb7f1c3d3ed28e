package wire

import (
	"fmt"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

func init() { register[RowDisputed]() }

// RowDisputed refuses a request whose answer could depend on a row on which the replicas
// differ. A Prepare with this response has taken no lock. It needs clusterversion.DisputedRows.
type RowDisputed struct {
	// Key is within the request. It is empty if the group knows only an interval of changes.
	Key []byte
}

func (*RowDisputed) GetKind() Kind { return KindRowDisputed }

func (m *RowDisputed) Code(c *codec.Codec) { c.Bytes(&m.Key) }

// DescribeCause returns the text for a client or an operator.
func (m *RowDisputed) DescribeCause(group kv.GroupID) string {
	if len(m.Key) == 0 {
		return fmt.Sprintf("the replicas of group %d differ in the requested rows, so an answer could be wrong; run `parakv verify`", group)
	}
	return fmt.Sprintf("the replicas of group %d differ at key %.200q, so an answer could be wrong; "+
		"run `parakv verify KEY`, and decide an unresolved row with `--keep deletions` if the application has deleted it, or `--keep rows` if it never has", group, m.Key)
}
