//go:build !linux

package raftlog

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func supportsDirectIO(string) bool { return false }

func enableDirectIO(vfs.File) error { return errors.ErrUnsupported }

// AsyncWriter exists only on Linux.
type AsyncWriter struct{}

// NewAsyncWriter returns an error.
func (*Log) NewAsyncWriter() (*AsyncWriter, error) { return nil, errors.ErrUnsupported }

// GetEventDescriptor returns an invalid descriptor.
func (*AsyncWriter) GetEventDescriptor() int { return -1 }

// Submit starts no write.
func (*AsyncWriter) Submit(*Write) bool { return false }

// PollResult returns an error.
func (*AsyncWriter) PollResult() (hasEnded bool, err error) { return true, errors.ErrUnsupported }

// Close does nothing.
func (*AsyncWriter) Close() {}
