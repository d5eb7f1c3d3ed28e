package cli

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestCreateWholeFileNeverReplacesAFile(t *testing.T) {
	for expectedContent, isCreatedMeanwhile := range map[string]bool{"exported": false, "other": true} {
		directory := t.TempDir()
		path := filepath.Join(directory, "rows.jsonl")
		err := createWholeFile(path, func(output io.Writer) error {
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
