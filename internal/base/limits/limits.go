package limits

import parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"

// ItemOverheadBytes is at least the encoded size of a write, span or listed key
// without its keys and values.
const ItemOverheadBytes = 64

// Limits that a coordinator or a directory edit enforces before anything is sent.
const (
	// MaxPrepareBytes limits the sum of a transaction's Prepares, with its record.
	MaxPrepareBytes = parakvv1.MaxLockBytes
	// MaxRangeKeyBytes limits the sum of the start keys of all ranges.
	MaxRangeKeyBytes = 96 << 20
	// MaxHandoverSpanBytes is the size of the pending handovers' spans from which a
	// further handover gets only one span.
	MaxHandoverSpanBytes = 8 << 20
	// MaxDirectoryBytes limits an encoded directory or change. The last term is for
	// the nodes and the fixed fields of a million ranges and groups.
	MaxDirectoryBytes = MaxRangeKeyBytes + MaxHandoverSpanBytes + 88<<20
	// MaxHandoverStateBytes limits the spans, locks and records that one handover
	// moves. A larger handover is withdrawn or cancelled, and requested again later.
	MaxHandoverStateBytes = MaxHandoverSpanBytes + 24<<20
)

// Budgets that concurrent transactions share. Each is compared with the usage
// before a request, so the largest valid request always fits in an idle cluster.
const (
	// SmallTransactionBytes is the size up to which a transaction has precedence,
	// so that large ones cannot displace transfers.
	SmallTransactionBytes = 4 << 10
	// CoordinatorBudgetBytes is for the unfinished large transactions of one node. A node with little memory lowers it.
	CoordinatorBudgetBytes = 128 << 20
	// GroupLockBudgetBytes is for the unresolved Prepares of one group, which are
	// most of its checkpoint and of the state in its snapshot.
	GroupLockBudgetBytes = 256 << 20
	// NodeDeltaBudgetCount is for the committed adds that one node holds in memory
	// behind pending ones. They take as many bytes as GroupLockBudgetBytes. A node with little memory lowers it.
	NodeDeltaBudgetCount = 16 << 20
	// UnappliedBudgetBytes is for the proposed and unapplied entries of one group.
	UnappliedBudgetBytes = 32 << 20
	// InflightBudgetBytes is for the entries that one follower has not acknowledged.
	InflightBudgetBytes = 32 << 20
)

// Limits that the ones above imply. Only a defect or a corrupt input exceeds them.
const (
	// batchingBytes covers headers and the smaller items that share an entry or a
	// frame with a large one. Both are closed at less than 1 MiB.
	batchingBytes = 4 << 20
	// MaxEntryBytes limits a Raft entry.
	MaxEntryBytes = max(MaxPrepareBytes, MaxDirectoryBytes, MaxHandoverStateBytes) + batchingBytes
	// MaxFrameBytes limits a frame between nodes.
	MaxFrameBytes = MaxEntryBytes + batchingBytes
	// MaxLogRecordBytes limits a record of the shared log, which has at most a
	// replica's unapplied entries: those that are uncommitted and those that it has
	// not synced. One entry can exceed each budget, and a handover can add another.
	MaxLogRecordBytes = UnappliedBudgetBytes + InflightBudgetBytes + 2*MaxEntryBytes + MaxHandoverStateBytes
)

// The Prepares of a transaction that reaches all other limits of the API, if it
// sends each write once and no range boundary divides a span that it has scanned.
// The record may repeat one key of each operation and read.
const (
	maxOperationBytes = 2 * (parakvv1.MaxTransactionBytes + parakvv1.MaxWriteCount*ItemOverheadBytes)
	maxReadSetBytes   = parakvv1.MaxReadKeyCount * (3*(parakvv1.MaxKeyBytes+1) + 2*ItemOverheadBytes)
	maxHeaderBytes    = parakvv1.MaxWriteCount * (parakvv1.MaxKeyBytes + 2*ItemOverheadBytes)

	// This conversion does not compile if they exceed MaxPrepareBytes.
	_ = uint(MaxPrepareBytes - maxOperationBytes - maxReadSetBytes - maxHeaderBytes)
)

// SmallReadKeyCount keys or spans cost a leaseholder about as much as a transfer. It serves more in turns.
const SmallReadKeyCount = 32
