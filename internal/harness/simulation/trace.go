package simulation

import (
	"encoding/binary"
	"fmt"
	"hash/crc64"
	"io"
	"log/slog"
)

var traceTable = crc64.MakeTable(crc64.ECMA)

// tracer hashes every frame and response with its time, and optionally writes a
// readable account of the run.
type tracer struct {
	scheduler *scheduler
	output    io.Writer
	hash      uint64
}

func (t *tracer) hashMessage(host *Host, message []byte) {
	var header [16]byte
	binary.BigEndian.PutUint64(header[:], uint64(t.scheduler.now))
	binary.BigEndian.PutUint64(header[8:], uint64(host.GetID()))
	t.hash = crc64.Update(crc64.Update(t.hash, traceTable, header[:]), traceTable, message)
}

func (t *tracer) writeLine(format string, arguments ...any) {
	if t.output != nil {
		fmt.Fprintf(t.output, "%11.6f %s\n", t.scheduler.now.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

// newLogger returns a node's logger, whose records go to the trace.
func (t *tracer) newLogger(host *Host) *slog.Logger {
	if t.output == nil {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(logWriter{t, host}, &slog.HandlerOptions{
		Level: slog.LevelDebug,
		ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			if attribute.Key == slog.TimeKey {
				return slog.Attr{}
			}
			return attribute
		},
	}))
}

type logWriter struct {
	tracer *tracer
	host   *Host
}

func (w logWriter) Write(line []byte) (int, error) {
	w.tracer.writeLine("%v %s", w.host, line[:len(line)-1])
	return len(line), nil
}
