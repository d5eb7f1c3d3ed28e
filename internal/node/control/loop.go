package control

import (
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/replication/replica"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
	"github.com/lemonfield-pay/parakv/internal/transaction/eventloop"
)

// Loop is what every task may use of the control loop and its node.
type Loop struct {
	*eventloop.Context
	// Address is as in node.Config.
	Address string
	Store   *mvcc.Store
	Marker  *VersionMarker
	// Session belongs to the control loop.
	Session *mvcc.Session
	// IsReady reports whether the node serves requests.
	IsReady func() bool
	// Post queues tasks for the control loop. Any goroutine may call it.
	Post func(tasks ...func())

	// PostToHosts runs task on the loop of each of the node's HostCount hosts.
	PostToHosts func(task func(*replica.Host))
	HostCount   int
	// PostToHost runs task on the loop to which group is assigned.
	PostToHost func(group kv.GroupID, task func(*replica.Host))
}

// RunDiskTask runs task in the background, and then done on the loop. It stops the node if task fails.
func (l *Loop) RunDiskTask(task func() error, done func()) {
	var err error
	l.RunInBackground(func() { err = task() }, func() {
		if err != nil {
			panic(&mvcc.StorageError{Cause: err})
		}
		done()
	})
}
