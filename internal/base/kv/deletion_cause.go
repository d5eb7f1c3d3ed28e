package kv

import "github.com/lemonfield-pay/parakv/internal/base/codec"

// DeletionCause marks a transaction that the cluster itself has committed, and that has only
// deletions. It is zero for a transaction of a client. The values are part of the stored formats,
// and equal those of parakvv1.DeletionCause.
type DeletionCause uint8

// The causes of a deletion.
const (
	DeletedByExpiry DeletionCause = iota + 1
	DeletedBySpanDeletion
)

// Code implements codec.Value.
func (cause *DeletionCause) Code(c *codec.Codec) { codec.Uint(c, cause) }
