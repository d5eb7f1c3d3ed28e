//go:build !linux

package mvcc

import "runtime"

func yieldCore() { runtime.Gosched() }
