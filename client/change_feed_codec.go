package client

import (
	"bytes"
	"slices"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// The numbers of the fields ReadChangesResponse.transactions and CommittedTransaction.changes.
const (
	transactionsFieldNumber protowire.Number = 1
	changesFieldNumber      protowire.Number = 2
)

// changeFeedCodec is the gRPC codec of ReadChanges. It decodes into a changeBatch.
type changeFeedCodec struct{}

func (changeFeedCodec) Name() string { return "proto" }

func (changeFeedCodec) Marshal(message any) (mem.BufferSlice, error) {
	encoded, err := message.(*parakvv1.ReadChangesRequest).MarshalVT()
	return mem.BufferSlice{mem.SliceBuffer(encoded)}, err
}

func (changeFeedCodec) Unmarshal(data mem.BufferSlice, message any) error {
	buffer := data.MaterializeToBuffer(mem.DefaultBufferPool())
	defer buffer.Free()
	return message.(*changeBatch).decodeResponse(buffer.ReadOnlyData())
}

// changeBatch is a ReadChangesResponse with two allocations per transaction, where the generated
// decoder has three per change. At the peak, that garbage delayed the commits of a consumer's process.
type changeBatch struct {
	parts []transactionPart
	// progress has the response's other fields.
	progress parakvv1.ReadChangesResponse
	// transaction, change and changes are scratch space of decodeTransaction.
	transaction parakvv1.CommittedTransaction
	change      parakvv1.Change
	changes     []Change
}

// transactionPart is a CommittedTransaction.
type transactionPart struct {
	ChangeEvent
	isPartial bool
}

// decodeResponse replaces the content of b, which then does not alias encoded.
func (b *changeBatch) decodeResponse(encoded []byte) error {
	clear(b.parts)
	b.parts, b.progress = b.parts[:0], parakvv1.ReadChangesResponse{}
	return splitFields(encoded, transactionsFieldNumber, b.decodeTransaction, b.progress.UnmarshalVT)
}

func (b *changeBatch) decodeTransaction(encoded []byte) error {
	b.transaction, b.changes = parakvv1.CommittedTransaction{}, b.changes[:0]
	err := splitFields(bytes.Clone(encoded), changesFieldNumber, b.decodeChange, b.transaction.UnmarshalVT)
	event := ChangeEvent{Timestamp: Timestamp(b.transaction.CommitTimestamp), Changes: slices.Clone(b.changes), DeletionCause: DeletionCause(b.transaction.DeletionCause)}
	b.parts = append(b.parts, transactionPart{event, b.transaction.IsPartial})
	return err
}

// decodeChange clips the key and the value, so that a caller's append cannot overwrite the next one.
func (b *changeBatch) decodeChange(encoded []byte) error {
	b.change = parakvv1.Change{}
	err := b.change.UnmarshalVTUnsafe(encoded)
	b.changes = append(b.changes, Change{Key: slices.Clip(b.change.Key), Value: slices.Clip(b.change.Value), IsDeleted: b.change.IsDeleted})
	return err
}

// splitFields passes the content of each item of a repeated message field to decodeItem, and each other field whole to decodeOther.
func splitFields(encoded []byte, itemNumber protowire.Number, decodeItem, decodeOther func([]byte) error) (err error) {
	for len(encoded) > 0 && err == nil {
		number, wireType, fieldBytes := protowire.ConsumeField(encoded)
		if fieldBytes < 0 {
			return protowire.ParseError(fieldBytes)
		}
		if number == itemNumber && wireType == protowire.BytesType {
			_, _, tagBytes := protowire.ConsumeTag(encoded)
			content, _ := protowire.ConsumeBytes(encoded[tagBytes:])
			err = decodeItem(content)
		} else {
			err = decodeOther(encoded[:fieldBytes])
		}
		encoded = encoded[fieldBytes:]
	}
	return err
}
