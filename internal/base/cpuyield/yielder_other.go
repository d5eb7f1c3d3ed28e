//go:build !linux

package cpuyield

import "runtime"

func yieldCore() { runtime.Gosched() }
