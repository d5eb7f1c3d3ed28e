package tablefs

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

// EncodeProperty returns a user property of a table. It starts with the number of a collector, as Pebble expects.
func EncodeProperty(value codec.Value) []byte { return codec.Append([]byte{0}, value) }

// DecodeProperty leaves value unchanged if the table lacks the property.
func DecodeProperty(properties *sstable.Properties, name string, value codec.Value) (found bool, err error) {
	encoded := properties.UserProperties[name]
	if encoded == "" {
		return false, nil
	}
	if err := codec.Decode([]byte(encoded[1:]), value); err != nil {
		return true, fmt.Errorf("%w: property=%s: %w", rowcodec.ErrCorrupt, name, err)
	}
	return true, nil
}
