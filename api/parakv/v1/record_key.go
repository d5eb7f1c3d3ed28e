package parakvv1

import (
	"bytes"
	"slices"
)

// ChooseScanRecordKey returns a record key for a transaction that begins with scan. The key is at
// the bound where the scan starts, because a scan with a limit may need no other range.
func ChooseScanRecordKey(scan *ScanRequest) []byte {
	key := scan.GetSpan().GetStart()
	if scan.GetReverse() {
		if last := makeKeyBefore(scan.GetSpan().GetEnd()); bytes.Compare(last, key) > 0 {
			key = last
		}
	}
	// A span bound may be longer than a key.
	return key[:min(len(key), MaxKeyBytes)]
}

// makeKeyBefore approximates the predecessor of a span's end, which would have MaxKeyBytes.
func makeKeyBefore(end []byte) []byte {
	padding := bytes.Repeat([]byte{0xff}, 8)
	switch last := len(end) - 1; {
	case last < 0:
		return padding
	case end[last] == 0:
		return end[:last]
	default:
		return slices.Concat(end[:last], []byte{end[last] - 1}, padding)
	}
}
