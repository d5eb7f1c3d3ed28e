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
