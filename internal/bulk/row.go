package bulk

import (
	"cmp"
	"errors"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// Row is a key and value to write.
type Row struct {
	Key, Value []byte
	// Line is the row's line in an input file, or zero.
	Line int
}

// CountBytes returns the size of the key and the value.
func (r *Row) CountBytes() int { return len(r.Key) + len(r.Value) }

// ValidateRow checks the size limits of a key and a value.
func ValidateRow(row *Row) error {
	if failure := cmp.Or(parakvv1.ValidateKey(row.Key), parakvv1.CheckLimit("value_bytes", len(row.Value), parakvv1.MaxValueBytes)); failure != nil {
		return errors.New(failure.Message)
	}
	return nil
}
