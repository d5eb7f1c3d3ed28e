package cli

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
)

// parseSplitKeys ignores white space around a key and lines without one.
func parseSplitKeys(input io.Reader, encoding byteEncoding) ([][]byte, error) {
	var keys [][]byte
	lines := bufio.NewScanner(decodeByteOrderMark(input))
	lineNumber := 1
	for ; lines.Scan(); lineNumber++ {
		text := bytes.TrimSpace(lines.Bytes())
		if len(text) == 0 {
			continue
		}
		if bytes.ContainsAny(text, "\r\x00") {
			return nil, fmt.Errorf("line %d contains a carriage return or a NUL byte; save the file as UTF-8 with LF or CRLF line endings, or use --encoding for binary keys", lineNumber)
		}
		if err := validateTextLine(text); err != nil {
			return nil, fmt.Errorf("line %d: %w", lineNumber, err)
		}
		key, err := encoding.decodeBytes("key", string(text))
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", lineNumber, err)
		}
		if failure := parakvv1.ValidateKey(key); failure != nil {
			return nil, fmt.Errorf("line %d: %s", lineNumber, failure.Message)
		}
		if keys = append(keys, key); len(keys) >= directory.MaxRangeCount {
			return nil, fmt.Errorf("line %d: the keys make more than max_range_count=%d ranges", lineNumber, directory.MaxRangeCount)
		}
	}
	if err := lines.Err(); err != nil {
		return nil, fmt.Errorf("line %d: %w", lineNumber, err)
	}
	if len(keys) == 0 {
		return nil, errors.New("the file has no key")
	}
	return keys, nil
}
