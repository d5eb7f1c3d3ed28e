//go:build !linux

package server

import "time"

// readBootTime is constant without a boot clock, so no suspend is detected.
func readBootTime() time.Duration { return 0 }
