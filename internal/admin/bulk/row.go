package bulk

import (
	"cmp"
	"errors"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
)

// Row is a key and value to write.
type Row struct {
	Key, Value []byte
	// CommitTimestamp is set in the rows of a backup. Zero selects that of the new commit.
	CommitTimestamp client.Timestamp
	// Line is the row's line in an input file, or zero.
	Line int
	// IsDeleted is for Cluster.ReplaceRows, which then deletes the key.
	IsDeleted bool
}

// CountBytes returns the size of the key and the value.
func (r *Row) CountBytes() int { return len(r.Key) + len(r.Value) }

func (r *Row) makeInsertion() client.Operation {
	return client.PutIfAbsent(r.Key, r.Value).WithOriginalTimestamp(r.CommitTimestamp)
}

// ValidateRow checks the size limits of a key and a value.
func ValidateRow(row *Row) error {
	if failure := cmp.Or(parakvv1.ValidateKey(row.Key), parakvv1.CheckLimit("value_bytes", len(row.Value), parakvv1.MaxValueBytes)); failure != nil {
		return errors.New(failure.Message)
	}
	return nil
}
