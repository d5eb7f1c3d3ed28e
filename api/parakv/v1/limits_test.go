package parakvv1

import (
	"strings"
	"testing"
)

func TestRequestFrameIsValidatedByItsTopLevelFields(t *testing.T) {
	const emptyRequest, unknownField = "\x0a\x00", "\x10\x00"
	// The length of this request overflows 64 bits, which UnmarshalVT reads as 0.
	const overflowingRequest = "\x0a\x80\x80\x80\x80\x80\x80\x80\x80\x80\x02"
	const limitMessage = "frame_request_count=4097 exceeds max_frame_request_count=4096"
	for name, test := range map[string]struct{ encoded, expectedPrefix string }{
		"ping":               {"", ""},
		"at the limit":       {strings.Repeat(emptyRequest, MaxFrameRequestCount), ""},
		"past the limit":     {strings.Repeat(emptyRequest, MaxFrameRequestCount+1), limitMessage},
		"largest message":    {strings.Repeat(emptyRequest, MaxMessageBytes/len(emptyRequest)), limitMessage},
		"unknown fields":     {strings.Repeat(unknownField, MaxFrameRequestCount+1), limitMessage},
		"overflowing length": {emptyRequest + overflowingRequest, "field_index=1 of the frame is malformed"},
	} {
		failure := ValidateRequestFrame([]byte(test.encoded))
		if (failure == nil) != (test.expectedPrefix == "") || !strings.HasPrefix(failure.GetMessage(), test.expectedPrefix) {
			t.Errorf("%s: error=%v, expected prefix=%q", name, failure, test.expectedPrefix)
		}
	}
}
