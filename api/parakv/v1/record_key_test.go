package parakvv1

import (
	"strings"
	"testing"
)

func TestRecordKeyOfAReverseScanIsNearTheEndOfItsSpan(t *testing.T) {
	padding, longest := strings.Repeat("\xff", 8), strings.Repeat("k", MaxKeyBytes)
	for _, test := range []struct{ start, end, expected string }{
		{"a", "", padding},
		{"a", "c", "b" + padding},
		{"a", "c\x00", "c"},
		{padding + "a", "", padding + "a"},
		{"", longest + "k", longest},
	} {
		scan := &ScanRequest{Span: &Span{Start: []byte(test.start), End: []byte(test.end)}, Reverse: true}
		if key := string(ChooseScanRecordKey(scan)); key != test.expected {
			t.Errorf("start=%q end=%.20q: record_key=%.20q, expected %.20q", test.start, test.end, key, test.expected)
		}
	}
}
