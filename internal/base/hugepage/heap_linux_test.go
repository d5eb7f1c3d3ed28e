//go:build !race

package hugepage

import (
	"bytes"
	"errors"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

func TestLaterAllocationsAreInTheReservedRegionAndKeepTheirBytes(t *testing.T) {
	const reservedBytes, allocatedBytes = 16 * reservationPieceBytes, 2 * reservationPieceBytes
	reserved, regionBytes := reserveHeapRegion(reservedBytes)
	if reserved == nil {
		t.Skip("the kernel has no transparent huge pages")
	}
	region := reserved.(addressRegion)
	defer region.limitHugePages(0)
	data := bytes.Repeat([]byte{1}, allocatedBytes)
	offset := int(uintptr(unsafe.Pointer(&data[allocatedBytes/2]))-region.start) / PageBytes * PageBytes
	if regionBytes < reservedBytes-2*PageBytes || offset < 0 || offset >= regionBytes {
		t.Fatalf("an allocation has offset=%d in region_bytes=%d, expected it within about %d", offset, regionBytes, reservedBytes)
	}
	_, err := region.populatePage(offset)
	if errors.Is(err, unix.EINVAL) {
		t.Skip("the kernel lacks MADV_POPULATE_WRITE")
	}
	testcheck.RequireNoError(t, err)
	if count := bytes.Count(data, []byte{1}); count != allocatedBytes {
		t.Errorf("unchanged_byte_count=%d, expected %d", count, allocatedBytes)
	}
}
