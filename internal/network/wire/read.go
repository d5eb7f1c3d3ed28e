package wire

import (
	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
)

func init() {
	register[Read]()
	register[ReadResult]()
	register[Scan]()
	register[ScanResult]()
	register[Validate]()
	register[ValidateResult]()
	register[ReadClock]()
	register[ClockResult]()
	register[HistoryExpired]()
}

// Read reads keys of one group.
type Read struct {
	// Reader is the transaction that reads, if any. Its own locks do not block it.
	Reader    *command.Transaction
	Keys      [][]byte
	Timestamp hlc.Timestamp
	// Fresh waits for every write lock that is present and reads the newest
	// versions. Timestamp is then only a lower bound.
	Fresh bool
	// Bound is zero, or the ReadBound of a Moved or Redirect for the keys. A fresh read then waits only for the locks up to it.
	Bound hlc.Timestamp
	// Witness is none, or has the Voter with which the caller confirms a fresh read. The leader replaces it
	// on arrival, with a whole witness or with none, and each response that depends on its term repeats that.
	Witness TermWitness
	// PassesOpenWriters raises the commit timestamps of open transactions, as a read without a Reader does, and wounds none of them.
	PassesOpenWriters bool
	// Reserve takes in-memory locks on the keys for Reader.
	Reserve bool
	// IsBulk is set for a read in the bulk lane, and IsBackground if it is also outside a transaction.
	IsBulk, IsBackground bool
	// MaxResultBytes is zero, or ends the result once its values have that size, and before any larger value.
	MaxResultBytes uint32
	// MaxValueBytes is nil, or has for each key the length to which its value is truncated.
	MaxValueBytes []uint32
	// CommittedID is nil, or a transaction that has committed at Timestamp.
	CommittedID *kv.TransactionID
}

func (*Read) GetKind() Kind { return KindRead }

func (m *Read) Code(c *codec.Codec) {
	codec.Optional(c, &m.Reader, (*command.Transaction).Code)
	c.BytesSlice(&m.Keys)
	codec.Fixed(c, &m.Timestamp)
	c.Bool(&m.Fresh)
	c.Bool(&m.PassesOpenWriters)
	codec.Uint(c, &m.Bound)
	m.Witness.Code(c)
	c.Bool(&m.Reserve)
	c.Bool(&m.IsBulk)
	c.Bool(&m.IsBackground)
	codec.Uint(c, &m.MaxResultBytes)
	codec.UintSlice(c, &m.MaxValueBytes)
	codec.Optional(c, &m.CommittedID, (*kv.TransactionID).Code)
}

// MakeResult applies MaxValueBytes to versions, which are those of the first keys.
func (m *Read) MakeResult(versions []kv.Version, validThrough hlc.Timestamp) *ReadResult {
	for index := range min(len(versions), len(m.MaxValueBytes)) {
		if version, limit := &versions[index], int(m.MaxValueBytes[index]); len(version.Value) > limit {
			version.Value = append([]byte(nil), version.Value[:limit]...)
		}
	}
	return &ReadResult{Versions: versions, ValidThrough: validThrough, Witness: m.Witness}
}

// ReadResult responds to a Read.
type ReadResult struct {
	// Versions stops early once it fills a piece. It has at least one version unless OmittedValueBytes or QueueKey is set.
	Versions []kv.Version
	// OmittedValueBytes is zero, or the size of a later value that exceeds Read.MaxResultBytes.
	OmittedValueBytes uint32
	// ValidFrom is a timestamp above which no deletion of the keys was collected.
	ValidFrom hlc.Timestamp
	// ValidThrough is a timestamp up to which no other version can appear.
	ValidThrough hlc.Timestamp
	// Witness is that of the Read. The caller must confirm it, unless it is none.
	Witness TermWitness
	// QueueKey is set instead of a result if too many transactions wait for it.
	QueueKey []byte
}

func (*ReadResult) GetKind() Kind { return KindReadResult }

func (m *ReadResult) Code(c *codec.Codec) {
	codec.Slice(c, &m.Versions, (*kv.Version).Code)
	codec.Fixed(c, &m.ValidFrom)
	codec.Fixed(c, &m.ValidThrough)
	m.Witness.Code(c)
	codec.Uint(c, &m.OmittedValueBytes)
	c.Bytes(&m.QueueKey)
}

// Scan reads a span within one range. If any row exists, it returns one, its size or a ResumeKey.
type Scan struct {
	Reader      *command.Transaction
	Span        kv.Span
	Timestamp   hlc.Timestamp
	Reverse     bool
	MaxRowCount uint32
	// MaxBytes is zero, or ends the result once its rows have that size, and before any larger row.
	MaxBytes uint32
	// IsBackground is as in Read.
	IsBackground bool
	// IsFresh asks for ScanResult.NewerTimestamp, after the outcomes of all write locks that are present.
	IsFresh bool
	// Bound is as in Read, and requires IsFresh. Its encoding rounds it up to the end of its microsecond, and v0.2.1 and earlier releases ignore it.
	Bound hlc.Timestamp
	// KeepsTimestamp, with a Bound, keeps the leaseholder from repeating the scan at its own clock, for which it would wait for later locks.
	KeepsTimestamp bool
	// SkipMicroseconds is the time after which the scan stops passing keys that have no visible row.
	SkipMicroseconds uint32
	// RemainingSpan has keys that the caller may still scan, those of Span included. Long bounds are rounded inward.
	RemainingSpan kv.Span
}

func (*Scan) GetKind() Kind { return KindScan }

func (m *Scan) Code(c *codec.Codec) {
	codec.Optional(c, &m.Reader, (*command.Transaction).Code)
	m.Span.Code(c)
	codec.Fixed(c, &m.Timestamp)
	c.Bool(&m.Reverse)
	codec.Uint(c, &m.MaxRowCount)
	codec.Uint(c, &m.MaxBytes)
	c.Bool(&m.IsBackground)
	m.codeFreshness(c)
	codec.Uint(c, &m.SkipMicroseconds)
	m.RemainingSpan.Code(c)
}

// codeFreshness codes IsFresh, Bound and KeepsTimestamp as one varint, after Timestamp. Every release
// decodes a bool as a varint of up to 35 bits and takes any value but 0 for true, so no version gates it.
func (m *Scan) codeFreshness(c *codec.Codec) {
	var value uint32
	if !c.IsDecoding() {
		value = m.packFreshness()
	}
	codec.Uint(c, &value)
	if c.IsDecoding() {
		m.unpackFreshness(value)
	}
}

// packFreshness returns 0 or 1 without a Bound. Otherwise the lowest bit is KeepsTimestamp, and the others are one more than the
// microseconds from Timestamp to Bound. It omits a Bound that does not fit, and the scan then waits for all locks that are present.
func (m *Scan) packFreshness() uint32 {
	const maxOffsetMicroseconds = 1<<31 - 2
	offset := m.Bound.Microseconds() - m.Timestamp.Microseconds()
	switch {
	case !m.IsFresh:
		return 0
	case m.Bound == 0 || m.Bound < m.Timestamp || offset > maxOffsetMicroseconds:
		return 1
	case m.KeepsTimestamp:
		return uint32(offset+1)<<1 | 1
	default:
		return uint32(offset+1) << 1
	}
}

func (m *Scan) unpackFreshness(value uint32) {
	m.IsFresh, m.Bound, m.KeepsTimestamp = value != 0, 0, false
	if value < 2 {
		return
	}
	bound := hlc.MakeTimestamp(m.Timestamp.Microseconds()+uint64(value>>1)-1, hlc.MaxNodeID)
	if bound >= m.Timestamp {
		m.Bound, m.KeepsTimestamp = bound, value&1 != 0
	}
}

// Row is an existing key.
type Row struct {
	Key     []byte
	Version kv.Version
}

func (m *Row) Code(c *codec.Codec) {
	c.Bytes(&m.Key)
	m.Version.Code(c)
}

// CountBytes returns the size of the row for scan limits, framing included.
func (m *Row) CountBytes() int { return len(m.Key) + len(m.Version.Value) + 32 }

// ScanResult responds to a Scan.
type ScanResult struct {
	Rows []Row
	// Truncated means that a limit ended the scan at its last row, or at the start of its span if it has no row.
	Truncated bool
	// ResumeKey, if set, is the last key that the scan visited within SkipMicroseconds.
	ResumeKey []byte
	// OmittedRowBytes is zero, or the size of the next row, which exceeds Scan.MaxBytes, or renewedMarker.
	OmittedRowBytes uint32
	// NewerTimestamp is zero unless the keys up to the last row may have a commit above the scan's timestamp. It is above that commit.
	NewerTimestamp hlc.Timestamp
}

// renewedMarker is below the size of any row, so it has no effect on a release that reads the keys again at NewerTimestamp.
const renewedMarker = 1

// SetReadTimestamp reports that the rows were read at a fresh timestamp above Scan.Timestamp. With an omitted row, the caller reads them again.
func (m *ScanResult) SetReadTimestamp(timestamp hlc.Timestamp) {
	m.NewerTimestamp, m.OmittedRowBytes = timestamp, max(m.OmittedRowBytes, renewedMarker)
}

// IsAtNewerTimestamp reports whether the rows are a fresh snapshot at NewerTimestamp. Otherwise a result with a NewerTimestamp only tells which keys to read again.
func (m *ScanResult) IsAtNewerTimestamp() bool {
	return m.NewerTimestamp != 0 && m.OmittedRowBytes == renewedMarker
}

func (*ScanResult) GetKind() Kind { return KindScanResult }

func (m *ScanResult) Code(c *codec.Codec) {
	codec.Slice(c, &m.Rows, (*Row).Code)
	c.Bool(&m.Truncated)
	c.Bytes(&m.ResumeKey)
	codec.Uint(c, &m.NewerTimestamp)
	codec.Uint(c, &m.OmittedRowBytes)
}

// Validate checks that reads which are valid through From are valid through To.
type Validate struct {
	Reader *command.Transaction
	Spans  []kv.Span
	From   hlc.Timestamp
	To     hlc.Timestamp
	// PassesOpenWriters is as in Read.
	PassesOpenWriters bool
}

func (*Validate) GetKind() Kind { return KindValidate }

func (m *Validate) Code(c *codec.Codec) {
	codec.Optional(c, &m.Reader, (*command.Transaction).Code)
	codec.Slice(c, &m.Spans, (*kv.Span).Code)
	codec.Fixed(c, &m.From)
	codec.Fixed(c, &m.To)
	c.Bool(&m.PassesOpenWriters)
}

// ValidateResult responds to a Validate.
type ValidateResult struct {
	// ChangedKey is empty if the reads are valid.
	ChangedKey []byte
}

func (*ValidateResult) GetKind() Kind { return KindValidateResult }

func (m *ValidateResult) Code(c *codec.Codec) { c.Bytes(&m.ChangedKey) }

// BoundWithoutWounds is a ReadClock.Bound that acts as zero and is never replaced. That request aborts no
// stalled commit, except at a leaseholder of v0.1.1 or earlier.
const BoundWithoutWounds = hlc.MaxTimestamp

// ReadClock waits for the outcomes of the write locks that are present in the spans.
type ReadClock struct {
	Reader *command.Transaction
	Spans  []kv.Span
	// Generation is as in Prepare. Spans may include keys of other groups.
	Generation kv.HandoverID
	// IsToAllGroups skips that wait: a commit timestamp is the lock timestamp of one of them.
	IsToAllGroups bool
	// Bound is as in Read.
	Bound hlc.Timestamp
	// Reserve first takes shared in-memory locks on Spans, which must be within the group, for Reader.
	Reserve bool
}

func (*ReadClock) GetKind() Kind { return KindReadClock }

func (m *ReadClock) Code(c *codec.Codec) {
	codec.Optional(c, &m.Reader, (*command.Transaction).Code)
	codec.Slice(c, &m.Spans, (*kv.Span).Code)
	codec.Uint(c, &m.Generation)
	c.Bool(&m.IsToAllGroups)
	codec.Uint(c, &m.Bound)
	c.Bool(&m.Reserve)
}

// CopyWithReadBound returns a copy of request with bound, or request itself if it takes no Bound.
func CopyWithReadBound(request Message, bound hlc.Timestamp) Message {
	if read, isRead := request.(*Read); isRead && read.Fresh {
		read = new(*read)
		read.Bound, request = bound, read
	} else if clock, isClock := request.(*ReadClock); isClock && !clock.Reserve && clock.Bound != BoundWithoutWounds {
		clock = new(*clock)
		clock.Bound, request = bound, clock
	} else if scan, isScan := request.(*Scan); isScan && scan.IsFresh {
		scan = new(*scan)
		scan.Bound, request = bound, scan
	}
	return request
}

// CopyAfterRedirect is CopyWithReadBound for the caller of a request. A scan keeps its timestamp from its second
// interrupted wait on. One lease move thus leaves its cost on a busy span low, and continuous ones cannot starve it.
func CopyAfterRedirect(request Message, bound hlc.Timestamp) Message {
	copied := CopyWithReadBound(request, bound)
	if scan, isScan := request.(*Scan); isScan && scan.IsFresh && scan.Bound != 0 {
		copied.(*Scan).KeepsTimestamp = true
	}
	return copied
}

// ClockResult responds to a ReadClock with a timestamp above those locks' commits.
type ClockResult struct {
	Timestamp hlc.Timestamp
	// QueueKey is set instead if too many transactions wait to reserve spans.
	QueueKey []byte
}

func (*ClockResult) GetKind() Kind { return KindClockResult }

func (m *ClockResult) Code(c *codec.Codec) {
	codec.Fixed(c, &m.Timestamp)
	c.Bytes(&m.QueueKey)
}

// HistoryExpired responds to a Read, Scan or Validate whose Timestamp is below the
// Horizon of the leaseholder's garbage collection.
type HistoryExpired struct {
	Timestamp, Horizon hlc.Timestamp
}

func (*HistoryExpired) GetKind() Kind { return KindHistoryExpired }

func (m *HistoryExpired) Code(c *codec.Codec) {
	codec.Fixed(c, &m.Timestamp)
	codec.Fixed(c, &m.Horizon)
}
