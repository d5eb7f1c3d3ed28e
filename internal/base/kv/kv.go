package kv

import (
	"cmp"
	"fmt"
	"math/bits"
	"unsafe"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
)

// NodeID identifies one data directory. It is 1 to hlc.MaxNodeID and is never
// reused; zero is no node.
type NodeID uint32

// GroupID identifies a Raft group.
type GroupID uint32

// SystemGroupID is the group that replicates the directory. It has no ranges.
const SystemGroupID GroupID = 0

// RangeID identifies a range.
type RangeID uint32

// HandoverID is the directory version that requested a handover. A group is in one
// handover at a time, so the IDs of its handovers ascend.
type HandoverID uint64

// ReplicaID is the Raft ID of one replica. It contains the replica's node and
// the directory version that assigned it, so a node that returns to a group
// does so under a new ID.
type ReplicaID uint64

// MakeReplicaID returns the ID of a replica assigned at directoryVersion.
func MakeReplicaID(node NodeID, directoryVersion uint64) ReplicaID {
	return ReplicaID(directoryVersion*(hlc.MaxNodeID+1) + uint64(node))
}

// Node returns the node that stores the replica.
func (id ReplicaID) Node() NodeID { return NodeID(id & hlc.MaxNodeID) }

// DirectoryVersion returns the version that assigned the replica.
func (id ReplicaID) DirectoryVersion() uint64 { return uint64(id) / (hlc.MaxNodeID + 1) }

// TransactionID identifies one attempt of a transaction.
type TransactionID struct {
	// Deadline is the highest timestamp at which a write may be evaluated. Its
	// node ID is the coordinator's.
	Deadline hlc.Timestamp
	Nonce    uint64
}

// Coordinator returns the node that runs the transaction.
func (id TransactionID) Coordinator() NodeID { return NodeID(id.Deadline.NodeID()) }

// Compare orders IDs by deadline and then by nonce.
func (id TransactionID) Compare(other TransactionID) int {
	return cmp.Or(cmp.Compare(id.Deadline, other.Deadline), cmp.Compare(id.Nonce, other.Nonce))
}

// Hash returns well-mixed bits of the ID.
func (id TransactionID) Hash() uint64 {
	high, low := bits.Mul64(id.Nonce^0xa0761d6478bd642f, uint64(id.Deadline)^0xe7037ed1a0b428db)
	return (high ^ low) * 0x9e3779b97f4a7c15
}

func (id TransactionID) String() string { return fmt.Sprintf("%x-%x", uint64(id.Deadline), id.Nonce) }

// Version is the state of a key from Timestamp until its next version. A
// deletion has a Timestamp; a key that was never written has none.
type Version struct {
	Timestamp hlc.Timestamp
	Exists    bool
	Value     []byte
	// OriginalTimestamp is the commit timestamp that a restored version had in its
	// backup, or zero. It is payload: only Timestamp orders versions.
	OriginalTimestamp hlc.Timestamp
}

// GetCommitTimestamp returns the timestamp that is reported to clients.
func (v Version) GetCommitTimestamp() hlc.Timestamp { return cmp.Or(v.OriginalTimestamp, v.Timestamp) }

// Code implements codec.Value.
func (id *TransactionID) Code(c *codec.Codec) {
	codec.Fixed(c, &id.Deadline)
	codec.Fixed(c, &id.Nonce)
}

// Code implements codec.Value.
func (v *Version) Code(c *codec.Codec) {
	codec.Fixed(c, &v.Timestamp)
	c.Bool(&v.Exists)
	c.Bytes(&v.Value)
	codec.Uint(c, &v.OriginalTimestamp)
}

// ViewString returns key as a string without a copy. key must never change.
func ViewString(key []byte) string { return unsafe.String(unsafe.SliceData(key), len(key)) }
