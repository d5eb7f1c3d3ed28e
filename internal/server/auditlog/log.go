package auditlog

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/filesync"
	"github.com/lemonfield-pay/parakv/internal/base/timers"
)

const (
	flushInterval = time.Second
	// maxDenialLineCount bounds the lines of denials per flush. One further line counts the others.
	maxDenialLineCount = 32
	fileMode           = 0o600
)

// Actor is the client that a line is about. Only Address is known without a valid certificate.
type Actor struct {
	Name    string `json:"name,omitempty"`
	Role    string `json:"role,omitempty"`
	Serial  string `json:"serial,omitempty"`
	Address string `json:"address,omitempty"`
}

// Line is one line of the file.
type Line struct {
	Time time.Time `json:"time"`
	// Event is "start", "stop", "action", "result", "denial" or "denial_overflow".
	Event string `json:"event"`
	Actor
	// ActionNumber joins an action and its result. It counts from 1 after each start.
	ActionNumber uint64          `json:"action_number,omitempty"`
	Action       string          `json:"action,omitempty"`
	Request      json.RawMessage `json:"request,omitempty"`
	Error        string          `json:"error,omitempty"`
	// Count is the number of denials. The other fields describe the first of them.
	Count uint64 `json:"count,omitempty"`
}

// denialKey is equal for the denials that share a line.
type denialKey struct{ serial, host, action string }

// Log is an audit log. A nil Log records nothing.
type Log struct {
	path   string
	logger *slog.Logger

	// fileMutex orders the flushes.
	fileMutex sync.Mutex
	// unwritten has the lines of a failed flush. Later ones stay in pending until they are written.
	unwritten []*Line
	isFailing atomic.Bool

	mutex       sync.Mutex
	pending     []*Line
	denials     map[denialKey]*Line
	actionCount uint64
}

// New returns a log that appends to path. Each flush opens path again, so a renamed file is replaced.
func New(path string, logger *slog.Logger) *Log {
	return &Log{path: path, logger: logger, pending: []*Line{{Time: time.Now().UTC(), Event: "start"}}, denials: map[denialKey]*Line{}}
}

// Run flushes until ctx ends, and then writes the stop line.
func (l *Log) Run(ctx context.Context) {
	for timers.SleepFor(ctx, flushInterval) == nil {
		_ = l.Flush() // It logs a failure, and keeps the lines.
	}
	l.addLine(Line{Event: "stop"})
	_ = l.Flush()
}

// IsFailing reports whether the latest flush failed.
func (l *Log) IsFailing() bool { return l != nil && l.isFailing.Load() }

// RecordAction returns once the action is durable. The caller must not run the action after
// an error, and must otherwise call recordResult when the action has ended.
func (l *Log) RecordAction(actor Actor, action string, request json.RawMessage) (recordResult func(error), err error) {
	if l == nil {
		return func(error) {}, nil
	}
	if l.IsFailing() {
		// While the file fails, a refused action counts as a denial, which bounds the memory.
		err = l.Flush()
	}
	if err != nil {
		l.RecordDenial(actor, action, err.Error())
		return nil, err
	}
	l.mutex.Lock()
	l.actionCount++
	number := l.actionCount
	l.mutex.Unlock()
	l.addLine(Line{Event: "action", Actor: actor, ActionNumber: number, Action: action, Request: request})
	recordResult = func(actionErr error) {
		line := Line{Event: "result", Actor: actor, ActionNumber: number, Action: action}
		if actionErr != nil {
			line.Error = actionErr.Error()
		}
		l.addLine(line)
	}
	if err := l.Flush(); err != nil {
		recordResult(err)
		return nil, err
	}
	return recordResult, nil
}

// RecordDenial records that actor was refused action because of cause.
func (l *Log) RecordDenial(actor Actor, action, cause string) {
	if l == nil {
		return
	}
	host, _, _ := net.SplitHostPort(actor.Address)
	key, line := denialKey{actor.Serial, host, action}, Line{Event: "denial", Actor: actor, Action: action, Error: cause}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.denials[key] == nil && len(l.denials) >= maxDenialLineCount {
		key, line = denialKey{}, Line{Event: "denial_overflow"}
	}
	if l.denials[key] == nil {
		l.denials[key] = l.addLineLocked(line)
	}
	l.denials[key].Count++
}

func (l *Log) addLine(line Line) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.addLineLocked(line)
}

func (l *Log) addLineLocked(line Line) *Line {
	line.Time = time.Now().UTC()
	l.pending = append(l.pending, &line)
	return &line
}

// Flush returns once all recorded lines are durable. After an error it keeps them for the next call.
func (l *Log) Flush() error {
	l.fileMutex.Lock()
	defer l.fileMutex.Unlock()
	err := l.writeUnwritten()
	if err == nil {
		l.mutex.Lock()
		l.unwritten, l.pending = l.pending, nil
		clear(l.denials)
		l.mutex.Unlock()
		err = l.writeUnwritten()
	}
	if err != nil {
		err = fmt.Errorf("write the audit log: %w", err)
	}
	if wasFailing := l.isFailing.Swap(err != nil); err != nil && !wasFailing {
		l.logger.Error("the node refuses administrative actions until it can write its audit log", "error", err)
	}
	return err
}

// writeUnwritten requires fileMutex. A line that a failed call has written is repeated by the next.
func (l *Log) writeUnwritten() error {
	if len(l.unwritten) == 0 {
		return nil
	}
	var encoded bytes.Buffer
	encoder := json.NewEncoder(&encoded)
	encoder.SetEscapeHTML(false)
	for _, line := range l.unwritten {
		if err := encoder.Encode(line); err != nil {
			return err
		}
	}
	file, err := os.OpenFile(l.path, os.O_RDWR|os.O_CREATE|os.O_APPEND, fileMode)
	if err != nil {
		return err
	}
	if err := errors.Join(appendLines(file, encoded.Bytes()), file.Close()); err != nil {
		return err
	}
	l.unwritten = nil
	return nil
}

// appendLines first ends a line that a crash or a full disk has cut.
func appendLines(file *os.File, lines []byte) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	lastByte := []byte{'\n'}
	if info.Size() == 0 {
		err = filesync.SyncDirectory(filepath.Dir(file.Name()))
	} else {
		_, err = file.ReadAt(lastByte, info.Size()-1)
	}
	if err != nil {
		return err
	}
	if lastByte[0] != '\n' {
		lines = slices.Insert(lines, 0, '\n')
	}
	if _, err := file.Write(lines); err != nil {
		return err
	}
	return file.Sync()
}
