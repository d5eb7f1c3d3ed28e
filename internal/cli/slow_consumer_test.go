package cli

import (
	"bufio"
	"context"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lemonfield-pay/parakv/client"
)

// slowPipe takes 10 KiB/s until it has capacityBytes, and then blocks until closed ends.
type slowPipe struct {
	content       strings.Builder
	capacityBytes int
	closed        context.Context
}

func (p *slowPipe) Write(data []byte) (int, error) {
	if p.content.Len()+len(data) > p.capacityBytes {
		<-p.closed.Done()
		return 0, io.ErrClosedPipe
	}
	for offset := 0; offset < len(data); offset += 1024 {
		time.Sleep(100 * time.Millisecond)
		p.content.Write(data[offset:min(offset+1024, len(data))])
	}
	return len(data), nil
}

func TestInterruptedChangesEndWithAWholeLine(t *testing.T) {
	for capacityBytes, expectedEnd := range map[int]string{1 << 20: "{\"resolved_timestamp\":\"100\"}\n", 66 << 10: "]}\n"} {
		synctest.Test(t, func(t *testing.T) {
			ctx, interrupt := context.WithCancel(t.Context())
			interrupt()
			pipe := &slowPipe{capacityBytes: capacityBytes, closed: t.Context()}
			output := bufio.NewWriterSize(&interruptibleWriter{ctx: ctx, output: pipe}, outputBufferBytes)
			lines := changePrinter{dataPrinter: &dataPrinter{output: output, encoding: encodingText}}
			for index := range 100 {
				// The buffer keeps its first error for Flush.
				_ = lines.printEvent(client.ChangeEvent{Timestamp: client.Timestamp(index + 1), Changes: []client.Change{{Key: []byte(strings.Repeat("k", 3000))}}})
			}
			lines.printPosition(100)
			err := output.Flush()
			synctest.Wait()
			if content := pipe.content.String(); !strings.HasSuffix(content, expectedEnd) {
				t.Errorf("capacity_bytes=%d has error=%v and ends with %q, expected %q", capacityBytes, err, content[max(0, len(content)-40):], expectedEnd)
			}
			time.Sleep(time.Minute) // An abandoned write ends.
		})
	}
}
