package cli

import (
	"bytes"
	"testing"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

var allEncodings = [...]byteEncoding{encodingText, encodingHex, encodingBase64}

func FuzzParseBatch(f *testing.F) {
	f.Add([]byte("\ufeff" + `{"type":"add","key":"6162","delta":-1,"minimum":0}` + "\r\n\n" + `{"type":"put","key":"6162","value":""}`))
	f.Fuzz(func(t *testing.T, input []byte) {
		for _, encoding := range allEncodings {
			if list, err := parseBatch(bytes.NewReader(input), encoding); (err == nil) != (len(list.operations) > 0) || len(list.lines) != len(list.operations) {
				t.Fatalf("operation_count=%d line_count=%d error=%v, expected either operations with their lines or an error", len(list.operations), len(list.lines), err)
			}
		}
	})
}

func FuzzParseSplitKeys(f *testing.F) {
	f.Add([]byte("\ufeff6162\r\n\n 6364 \n"))
	f.Fuzz(func(t *testing.T, input []byte) {
		for _, encoding := range allEncodings {
			keys, _ := parseSplitKeys(bytes.NewReader(input), encoding)
			for _, key := range keys {
				if failure := parakvv1.ValidateKey(key); failure != nil {
					t.Fatalf("accepted key=%q: %s", key, failure.Message)
				}
			}
		}
	})
}
