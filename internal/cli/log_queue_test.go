package cli

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
)

func TestLogQueueKeepsOrderAndCountsTheLinesThatItDrops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lineBytes, droppedLineCount = 1 << 10, 7
		// The first line has left the queue when the output blocks.
		const keptLineCount = 1 + maxQueuedLogBytes/lineBytes
		reader, writer := io.Pipe()
		queue := &logQueue{output: writer}
		var expected strings.Builder
		for index := range keptLineCount + droppedLineCount {
			line := fmt.Sprintf("%0*d\n", lineBytes-1, index)
			if fmt.Fprint(queue, line); index < keptLineCount {
				expected.WriteString(line)
			}
			synctest.Wait()
		}
		queue.waitUntilDrained(logFlushTimeout)
		go func() {
			queue.waitUntilDrained(logFlushTimeout)
			writer.Close()
		}()
		output, err := io.ReadAll(reader)
		report, hasLines := strings.CutPrefix(string(output), expected.String())
		if err != nil || !hasLines || !strings.HasSuffix(report, fmt.Sprintf(" dropped_line_count=%d\n", droppedLineCount)) {
			t.Errorf("has_lines=%t report=%.200q error=%v, expected the kept lines and dropped_line_count=%d", hasLines, report, err, droppedLineCount)
		}
	})
}
