package client

import (
	"encoding/binary"
	"fmt"
	"slices"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// requestsFieldNumber is the number of the field RequestFrame.requests.
const requestsFieldNumber protowire.Number = 1

// frameCodec is the gRPC codec of the Multiplex stream. It sends frames that
// encodeFrame built and decodes responses with vtprotobuf.
type frameCodec struct{}

func (frameCodec) Name() string { return "proto" }

func (frameCodec) Marshal(message any) (mem.BufferSlice, error) {
	frame, ok := message.(mem.Buffer)
	if !ok {
		return nil, fmt.Errorf("message has type %T, expected mem.Buffer", message)
	}
	return mem.BufferSlice{frame}, nil
}

func (frameCodec) Unmarshal(data mem.BufferSlice, message any) error {
	frame, ok := message.(*parakvv1.ResponseFrame)
	if !ok {
		return fmt.Errorf("message has type %T, expected *ResponseFrame", message)
	}
	buffer := data.MaterializeToBuffer(mem.DefaultBufferPool())
	defer buffer.Free()
	return frame.UnmarshalVT(buffer.ReadOnlyData())
}

// measureFramedBytes returns the size of an encoded request within a frame.
func measureFramedBytes(requestBytes int) int {
	return protowire.SizeTag(requestsFieldNumber) + protowire.SizeBytes(requestBytes)
}

// encodeFrame returns the RequestFrame of calls after a direct stream's header, and
// releases their buffers. Without calls it is a ping.
func encodeFrame(calls []*call, frameBytes int) *byteBuffer {
	if len(calls) == 1 && calls[0].countLargeBytes() > 0 {
		frame := calls[0].encoded
		frame.bytes = calls[0].buildFrame()
		calls[0].encoded = nil
		return frame
	}
	frame := takeByteBuffer()
	frame.bytes = binary.BigEndian.AppendUint32(slices.Grow(frame.bytes, parakvv1.DirectFrameHeaderBytes+frameBytes), uint32(frameBytes))
	for _, call := range calls {
		frame.bytes = protowire.AppendBytes(protowire.AppendTag(frame.bytes, requestsFieldNumber, protowire.BytesType), call.encoded.bytes[frameHeadroomBytes:])
		call.encoded.release()
		call.encoded = nil
	}
	return frame
}

// encodeFields is encodeFrame for a frame without requests.
func encodeFields(fields *parakvv1.RequestFrame) *byteBuffer {
	frame, frameBytes := takeByteBuffer(), fields.SizeVT()
	frame.bytes = slices.Grow(binary.BigEndian.AppendUint32(frame.bytes, uint32(frameBytes)), frameBytes)[:parakvv1.DirectFrameHeaderBytes+frameBytes]
	if _, err := fields.MarshalToSizedBufferVT(frame.bytes); err != nil {
		panic("encode frame: " + err.Error())
	}
	return frame
}

// buildFrame writes the headers into the headroom of the call's buffer, which saves a copy of the request.
func (c *call) buildFrame() []byte {
	frameBytes := measureFramedBytes(c.requestBytes)
	frame := c.encoded.bytes[len(c.encoded.bytes)-frameBytes-parakvv1.DirectFrameHeaderBytes:]
	header := binary.BigEndian.AppendUint32(frame[:0], uint32(frameBytes))
	protowire.AppendVarint(protowire.AppendTag(header, requestsFieldNumber, protowire.BytesType), uint64(c.requestBytes))
	return frame
}
