//go:build !linux

package affinity

import (
	"errors"
	"time"
)

var errUnsupported = errors.New("only Linux can dedicate cores")

// ListCores returns an error.
func ListCores() ([]int, error) { return nil, errUnsupported }

func getThreadID() int { return 0 }

func setThreadCores(int, []int) error { return errUnsupported }

func listThreads() []int { return nil }

func countDiskInterrupts() []uint64 { return nil }

func readQueueTime(int) time.Duration { return 0 }

func yieldCore() {}
