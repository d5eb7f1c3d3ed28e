package parity

import (
	"bytes"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

func FuzzParity(f *testing.F) {
	f.Add([]byte("table"), 3)
	f.Add(encodeParity(&tableParity{tableBytes: 1, checksums: make([]byte, 4), stripes: make([]byte, SectorBytes)}), 515)
	f.Fuzz(func(t *testing.T, content []byte, offset int) {
		if parity, err := decodeParity(content); err == nil {
			_, _ = parity.computePatches(bytes.NewReader(content))
		}
		if offset < 0 || offset >= len(content) {
			return
		}
		parity, err := computeParity(bytes.NewReader(content), int64(len(content)))
		testcheck.RequireNoError(t, err)
		parity, err = decodeParity(encodeParity(parity))
		testcheck.RequireNoError(t, err)
		damaged := bytes.Clone(content)
		damaged[offset]++
		patches, err := parity.computePatches(bytes.NewReader(damaged))
		testcheck.RequireNoError(t, err)
		copy(damaged[patches[0].index*SectorBytes:], patches[0].content)
		if !bytes.Equal(damaged, content) {
			t.Fatalf("content=%x, expected %x", damaged, content)
		}
	})
}
