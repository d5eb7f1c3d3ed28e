package server

import (
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

func TestUnusableBufferSizesAreRefused(t *testing.T) {
	for expected, config := range map[string]Config{"--memtable-bytes=1 must": {MemtableBytes: 1}, "--cache-bytes=": {CacheBytes: 1 << 60}} {
		config.DataDirectory, config.Zone = "data", "a"
		testcheck.CheckErrorText(t, config.applyDefaults().validate(), expected)
	}
}

func TestMinimumWriteBufferHas512KiB(t *testing.T) {
	config := Config{DataDirectory: "data", Zone: "a", MemtableBytes: 512 << 10}
	if err := config.applyDefaults().validate(); err != nil {
		t.Fatalf("error=%v with memtable_bytes=%d", err, config.MemtableBytes)
	}
	config.MemtableBytes--
	testcheck.CheckErrorText(t, config.applyDefaults().validate(), "--memtable-bytes=524287 must")
}
