//go:build !linux

package affinity

import "time"

// ReadThreadTime returns the wall time, as if no thread ever waited for a core.
func ReadThreadTime() time.Duration { return time.Duration(time.Now().UnixNano()) }
