package control

import (
	"fmt"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/transaction/eventloop/eventlooptest"
	"github.com/lemonfield-pay/parakv/internal/transaction/router"
)

func splitAtLongKeys(t *testing.T, current *directory.Directory, keyCount int) *directory.Directory {
	var keys [][]byte
	for index := range keyCount {
		keys = append(keys, fmt.Appendf(nil, "%04000d", index))
	}
	next := current.MakeSuccessor()
	_, err := next.SplitRanges(keys...)
	testcheck.RequireNoError(t, err)
	return next
}

// measureUpdateTimeout returns how long a change of keyCount keys of 4,000 bytes waits for a system group that never responds.
func measureUpdateTimeout(t *testing.T, keyCount int) time.Duration {
	loop := eventlooptest.New(t)
	calls := router.New(loop.Context)
	cache := NewDirectoryCache(&Loop{Context: loop.Context}, StoredDirectory{committed: loop.Directory}, DirectoryConfig{Router: calls})
	next := splitAtLongKeys(t, loop.Directory, keyCount)
	start, isFinished := loop.Now, false
	cache.updateDirectory(next, start+directoryUpdateTimeout, func(bool) { isFinished = true })
	for ; !isFinished; loop.Now += 10 * time.Millisecond {
		calls.Tick()
	}
	return loop.Now - start
}

func TestTimeoutOfADirectoryChangeGrowsWithItsSize(t *testing.T) {
	small, large := measureUpdateTimeout(t, 1), measureUpdateTimeout(t, 1000)
	if small > directoryUpdateTimeout+50*time.Millisecond || large < directoryUpdateTimeout+200*time.Millisecond {
		t.Errorf("timeout=%v for one key and timeout=%v for 4 MB, expected %v and 200ms more", small, large, directoryUpdateTimeout)
	}
}

func TestLargeDirectoryChangeIsNotRepeatedWithinItsTransferTime(t *testing.T) {
	loop := eventlooptest.New(t)
	calls := router.New(loop.Context)
	cache := NewDirectoryCache(&Loop{Context: loop.Context}, StoredDirectory{committed: loop.Directory}, DirectoryConfig{Router: calls})
	cache.updateDirectory(splitAtLongKeys(t, loop.Directory, 7500), loop.Now+directoryUpdateTimeout, func(bool) {})
	for end := loop.Now + router.ResendInterval + 200*time.Millisecond; loop.Now < end; loop.Now += 10 * time.Millisecond {
		calls.Tick()
		calls.SendDueCalls()
	}
	loop.TakeSent(t, 1)
}
