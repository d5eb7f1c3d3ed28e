package frontend

import (
	"context"
	"runtime"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
)

// accountedMessage is a response whose encoding counts against account until gRPC has sent it.
// That can be long after its handler has returned.
type accountedMessage struct {
	message any
	account *bufferAccount
}

func accountUnaryResponse(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	response, err := handler(ctx, request)
	return accountedMessage{response, getConnection(ctx).account}, err
}

func accountStreamResponses(service any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	return handler(service, accountedStream{stream, getConnection(stream.Context()).account})
}

type accountedStream struct {
	grpc.ServerStream
	account *bufferAccount
}

func (s accountedStream) SendMsg(message any) error {
	return s.ServerStream.SendMsg(accountedMessage{message, s.account})
}

// releasingPool is the mem.BufferPool of one buffer. The default pool would round 33 KiB up to 1 MiB.
type releasingPool struct {
	mem.NopBufferPool
	releaseBytes func()
}

func (p *releasingPool) Put(*[]byte) { p.releaseBytes() }

// accountBuffer counts byteCount until a buffer is put into the returned pool. It returns nil
// without an account, and for a buffer so small that gRPC would not put it back.
func accountBuffer(account *bufferAccount, byteCount int) mem.BufferPool {
	if account == nil || mem.IsBelowBufferPoolingThreshold(byteCount) {
		return nil
	}
	account.addBytes(byteCount)
	pool := &releasingPool{releaseBytes: sync.OnceFunc(func() { account.addBytes(-byteCount) })}
	// gRPC leaves the buffer to the garbage collector if the client has just reset the stream.
	runtime.AddCleanup(pool, func(releaseBytes func()) { releaseBytes() }, pool.releaseBytes)
	return pool
}
