package workload

import (
	"fmt"
	"sync"
)

// maxViolationMessageCount limits the messages that a Report keeps.
const maxViolationMessageCount = 20

// violationLog collects wrong responses. It is safe for concurrent use.
type violationLog struct {
	mutex    sync.Mutex
	count    int
	messages []string
}

func (v *violationLog) addViolation(format string, arguments ...any) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.count++
	if len(v.messages) < maxViolationMessageCount {
		v.messages = append(v.messages, fmt.Sprintf(format, arguments...))
	}
}
