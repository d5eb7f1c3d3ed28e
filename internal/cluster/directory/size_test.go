package directory

import (
	"encoding/binary"
	"slices"
	"strings"
	"testing"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/limits"
)

func TestLargestDirectoryFitsInAnEntry(t *testing.T) {
	layout := Layout{Nodes: []Node{{Zone: "a"}, {Zone: "b"}, {Zone: "c"}}, GroupCount: 2}
	for index := range uint32(limits.MaxRangeKeyBytes / parakvv1.MaxKeyBytes) {
		key := make([]byte, parakvv1.MaxKeyBytes)
		binary.BigEndian.PutUint32(key, index)
		layout.SplitKeys = append(layout.SplitKeys, key)
	}
	initial, err := Build(layout)
	if err != nil {
		t.Fatal(err)
	}
	d := initial.MakeSuccessor()
	if _, err := d.SplitRanges([]byte("k")); err == nil || !strings.Contains(err.Error(), "max_range_key_bytes") {
		t.Fatalf("error=%v, expected max_range_key_bytes", err)
	}
	if err := d.RequestHandover(1, 2, slices.Collect(d.IterateRangeIndexes(1))); err != nil {
		t.Fatal(err)
	}
	if byteCount := len(codec.Append(nil, d.FindHandover(1))); byteCount > limits.MaxHandoverSpanBytes || byteCount < limits.MaxHandoverSpanBytes/2 {
		t.Errorf("handover_bytes=%d, expected nearly %d", byteCount, limits.MaxHandoverSpanBytes)
	}
	if byteCount := len(d.EncodeFullChange()); byteCount > limits.MaxDirectoryBytes {
		t.Errorf("change_bytes=%d, expected at most %d", byteCount, limits.MaxDirectoryBytes)
	}
}

func TestMessageCarriesAtLeastOneChangeAndAtMostOnePage(t *testing.T) {
	large := make([]byte, changePageBytes+1)
	half := large[:changePageBytes/2]
	for expectedCount, changes := range [][][]byte{nil, {large, half}, {half, half, half}} {
		if changeCount := len(LimitChanges(changes)); changeCount != expectedCount {
			t.Errorf("change_count=%d, expected %d", changeCount, expectedCount)
		}
	}
}
