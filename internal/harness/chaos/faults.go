package chaos

import (
	"context"
	"fmt"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/harness/localcluster"
)

// logFault counts a fault and adds it to the report.
func (r *run) logFault(format string, arguments ...any) {
	description := fmt.Sprintf(format, arguments...)
	r.reportStage(description)
	r.report.FaultCount++
	r.report.Faults = append(r.report.Faults, fmt.Sprintf("%.3f s: %s", r.readClock().Seconds(), description))
}

// failNodes takes the nodes out of service until healCluster.
func (r *run) failNodes(ctx context.Context, failure Failure, nodes ...localcluster.Node) error {
	r.logFault("%s nodes=%v", failure, listNumbers(nodes))
	r.markNodesFaulty(nodes...)
	switch failure {
	case FailurePause:
		return r.cluster.Pause(ctx, nodes)
	case FailurePartition:
		return r.cluster.Partition(ctx, nodes, false)
	default:
		r.killedNodes = append(excludeNodes(r.killedNodes, nodes), nodes...)
		return r.cluster.Kill(ctx, nodes)
	}
}

func (r *run) restartNodes(ctx context.Context, nodes ...localcluster.Node) error {
	r.killedNodes = excludeNodes(r.killedNodes, nodes)
	return r.cluster.Restart(ctx, nodes)
}

// injectFaults changes the injected faults of the nodes until healCluster.
func (r *run) injectFaults(ctx context.Context, description string, nodes []localcluster.Node, update func(*localcluster.Faults)) error {
	r.logFault("%s on nodes=%v", description, listNumbers(nodes))
	return r.cluster.UpdateFaults(ctx, nodes, func(_ localcluster.Node, faults *localcluster.Faults) { update(faults) })
}

// healCluster ends every fault and waits until all groups are fully replicated.
func (r *run) healCluster(ctx context.Context) error {
	r.reportStage("healing")
	err := runSteps(
		func() error { return r.cluster.Heal(ctx) },
		func() error { return r.cluster.Resume(ctx, r.nodes) },
		func() error { return r.restartNodes(ctx, r.killedNodes...) },
		func() error { return r.cluster.WaitUntilReady(ctx) },
	)
	if err != nil {
		return err
	}
	_, err = r.waitForNodes(ctx, "full replication", r.isFullyReplicated)
	r.markNodesHealthy()
	r.endExcusedPeriods()
	return err
}

// moveLease asks the holder of the partition's lease to pass it to the next
// replica, and reports whether a transfer started.
func (r *run) moveLease(ctx context.Context, p partition) bool {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	for index, replica := range p.replicas {
		connection, err := r.cluster.GetConnection(replica.Node)
		if err == nil {
			request := &parakvv1.TransferLeaseRequest{GroupId: p.groupID, TargetNodeId: p.replicas[(index+1)%len(p.replicas)].id}
			_, err = parakvv1.NewAdminClient(connection).TransferLease(ctx, request)
		}
		if err == nil {
			return true
		}
	}
	return false
}

// moveLeases moves the leases of up to moveCount of the partitions.
func (r *run) moveLeases(ctx context.Context, partitions []partition, moveCount int) {
	startedCount := 0
	for range moveCount {
		if r.moveLease(ctx, sampleElement(r.random, partitions)) {
			startedCount++
		}
	}
	if startedCount > 0 {
		r.logFault("move lease_count=%d", startedCount)
	}
}
