package frontend

import (
	"errors"

	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
)

// encodableMessage and decodableMessage have the methods that vtprotobuf generates.
type encodableMessage interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
}

type decodableMessage interface {
	UnmarshalVT(data []byte) error
}

// messageCodec uses vtprotobuf for parakv's messages, and the embedded default
// codec for those of health and reflection.
type messageCodec struct {
	encoding.CodecV2
	// largeDecodes is a semaphore. Admission sees a request only once it is decoded,
	// so without it thousands could be half decoded at the same time.
	largeDecodes chan struct{}
}

const (
	largeMessageBytes   = 16 << 10
	maxLargeDecodeCount = 2
)

func newMessageCodec() messageCodec {
	return messageCodec{encoding.GetCodecV2(proto.Name), make(chan struct{}, maxLargeDecodeCount)}
}

func (c messageCodec) Marshal(value any) (mem.BufferSlice, error) {
	accounted, isAccounted := value.(accountedMessage)
	if isAccounted {
		value = accounted.message
	}
	message, isGenerated := value.(encodableMessage)
	if !isGenerated {
		encoded, err := c.CodecV2.Marshal(value)
		if err != nil {
			return nil, err
		}
		defer encoded.Free()
		message = encodedFrame(encoded.Materialize())
	}
	size := message.SizeVT()
	pool := accountBuffer(accounted.account, size)
	buffer := make([]byte, size)
	_, err := message.MarshalToSizedBufferVT(buffer)
	return mem.BufferSlice{mem.NewBuffer(&buffer, pool)}, err
}

func (c messageCodec) Unmarshal(data mem.BufferSlice, value any) error {
	limited, isLimited := value.(*limitedMessage)
	if isLimited {
		value = limited.message
	}
	message, isGenerated := value.(decodableMessage)
	if !isGenerated {
		return c.CodecV2.Unmarshal(data, value)
	}
	if data.Len() > largeMessageBytes {
		c.largeDecodes <- struct{}{}
		defer func() { <-c.largeDecodes }()
	}
	buffer := data.MaterializeToBuffer(mem.DefaultBufferPool())
	defer buffer.Free()
	if isLimited && limited.rejection != nil {
		limited.transactionID = findTransactionID(message, buffer.ReadOnlyData())
		return nil
	}
	switch failure := validateEncoding(message, buffer.ReadOnlyData()); {
	case failure == nil:
		return message.UnmarshalVT(buffer.ReadOnlyData())
	case isLimited && failure.Limit != nil:
		limited.rejection, limited.transactionID = failure, findTransactionID(message, buffer.ReadOnlyData())
		return nil
	default:
		return errors.New(failure.Message)
	}
}
