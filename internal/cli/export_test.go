package cli

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestCreateWholeFileNeverReplacesAFile(t *testing.T) {
	for expectedContent, isCreatedMeanwhile := range map[string]bool{"exported": false, "other": true} {
		directory := t.TempDir()
		path := filepath.Join(directory, "rows.jsonl")
		err := createWholeFile(t.Context(), path, func(output io.Writer) error {
			_, err := io.WriteString(output, "exported")
			if isCreatedMeanwhile {
				err = errors.Join(err, os.WriteFile(path, []byte("other"), 0o600))
			}
			return err
		})
		if (err != nil) != isCreatedMeanwhile || (err != nil && !strings.Contains(err.Error(), "already exists")) {
			t.Errorf("is_created_meanwhile=%t: error=%v, expected a refusal only of an existing file", isCreatedMeanwhile, err)
		}
		if content, err := os.ReadFile(path); string(content) != expectedContent {
			t.Errorf("content=%q error=%v, expected %q", content, err, expectedContent)
		}
		if entries, err := os.ReadDir(directory); len(entries) != 1 {
			t.Errorf("entries=%v error=%v, expected no temporary file", entries, err)
		}
	}
}

func TestInterruptEndsABlockedWriteToAnExportFile(t *testing.T) {
	directory := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		ctx, interrupt := context.WithCancel(t.Context())
		defer interrupt()
		reader, blockedFile := io.Pipe()
		defer reader.Close()
		err := createWholeFile(ctx, filepath.Join(directory, "rows.jsonl"), func(output io.Writer) error {
			// A regular file cannot be made to block, so the pipe replaces it below any wrapper.
			if wrapper, isWrapped := output.(*interruptibleWriter); isWrapped {
				wrapper.output = blockedFile
			} else {
				output = blockedFile
			}
			time.AfterFunc(time.Second, interrupt)
			time.AfterFunc(time.Minute, func() { reader.Close() })
			_, err := io.WriteString(output, "exported")
			return err
		})
		if !errors.Is(err, context.Canceled) {
			t.Errorf("error=%v, expected %v", err, context.Canceled)
		}
	})
	if entries, err := os.ReadDir(directory); err != nil || len(entries) > 0 {
		t.Errorf("entries=%v error=%v, expected no file", entries, err)
	}
}
