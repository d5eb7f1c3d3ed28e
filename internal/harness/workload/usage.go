package workload

import (
	"context"
	"runtime"
	"sync"
	"syscall"
	"time"

	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
)

// usageSampleInterval bounds the CPU time that is missed when a node is killed.
const usageSampleInterval = 2 * time.Second

// usageMeter samples the counters of the nodes. One goroutine uses it at a time.
type usageMeter struct {
	adminclient.Usage
	storeMeter
	admin     *adminclient.Pool
	addresses []string
}

func newUsageMeter(admin *adminclient.Pool, addresses []string) *usageMeter {
	return &usageMeter{admin: admin, addresses: addresses}
}

// sampleNodes adds what each node used since its previous response.
func (m *usageMeter) sampleNodes(ctx context.Context) {
	for index, status := range m.admin.GetStatuses(ctx, m.addresses) {
		if status.Err == nil {
			m.AddStatus(index, status.GetNodeStatusResponse)
			m.addStoreStatus(index, status.Store)
		}
	}
}

// startSampling samples the nodes in the background. The returned function
// takes the last sample, after which the totals may be read.
func (m *usageMeter) startSampling(ctx context.Context) (stop func()) {
	stopped := make(chan struct{})
	var group sync.WaitGroup
	group.Go(func() {
		for {
			m.sampleNodes(ctx)
			select {
			case <-stopped:
				return
			case <-time.After(usageSampleInterval):
			}
		}
	})
	return func() {
		close(stopped)
		group.Wait()
		m.sampleNodes(ctx)
	}
}

func readOwnUsage() (usage syscall.Rusage) {
	// Getrusage fails only for invalid arguments.
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return usage
}

// ReadOwnCPUTime returns the user and system time of this process.
func ReadOwnCPUTime() time.Duration {
	usage := readOwnUsage()
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// readOwnPeakMemory returns the highest resident size of this process, in bytes.
func readOwnPeakMemory() uint64 {
	if runtime.GOOS == "darwin" {
		return uint64(readOwnUsage().Maxrss)
	}
	return uint64(readOwnUsage().Maxrss) << 10
}
