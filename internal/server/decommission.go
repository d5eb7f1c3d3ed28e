package server

import (
	"errors"
	"fmt"
	"os"
	"time"

	healthv1 "google.golang.org/grpc/health/grpc_health_v1"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/filesync"
	"github.com/lemonfield-pay/parakv/internal/node"
)

const (
	// decommissionedFileName keeps a service manager's restart from joining the node again.
	decommissionedFileName = "DECOMMISSIONED"
	// abandonedFileName keeps such a restart from opening the store and the log again.
	abandonedFileName    = "ABANDONED"
	drainingPollInterval = 250 * time.Millisecond
)

// IsDecommissioned reports whether the node of a data directory has left its cluster.
func IsDecommissioned(path string) bool { return dataDirectory(path).hasMarker(decommissionedFileName) }

// IsAbandoned reports whether the cluster has rejected the node of a data directory.
func IsAbandoned(path string) bool { return dataDirectory(path).hasMarker(abandonedFileName) }

func (d dataDirectory) hasMarker(name string) bool {
	_, err := os.Stat(d.getPath(name))
	return err == nil
}

func (d dataDirectory) writeMarker(name string) error {
	return errors.Join(os.WriteFile(d.getPath(name), nil, 0o600), filesync.SyncDirectory(string(d)))
}

// checkMembership rejects the data directory of a node that has left its cluster.
func (d dataDirectory) checkMembership() error {
	switch {
	case IsAbandoned(string(d)):
		return d.newAbandonedError()
	case IsDecommissioned(string(d)):
		return fmt.Errorf("--data-directory=%q belongs to a decommissioned node; delete it to join as a new node", d)
	}
	return nil
}

func (d dataDirectory) newAbandonedError() error {
	return fmt.Errorf("--data-directory=%q belongs to an abandoned node and may hold the only copy of acknowledged commits; "+
		"save it, and start with an empty one to join as a new node", d)
}

// markAbandoned returns the error with which the process exits. The store and the log stay.
func (d dataDirectory) markAbandoned(cause error) error {
	return errors.Join(fmt.Errorf("%w; %w", cause, d.newAbandonedError()), d.writeMarker(abandonedFileName))
}

// finishDecommission deletes the closed store and log, unless replicas remain in them.
func (s *Server) finishDecommission(cause error) error {
	d := s.dataDirectory
	if err := d.writeMarker(decommissionedFileName); err != nil {
		return err
	}
	if errors.Is(cause, node.ErrReplicasRemain) {
		s.config.Logger.Warn("decommissioned while unreachable; keeping the store and the log", "data_directory", d)
		return nil
	}
	s.config.Logger.Info("decommissioned; deleting the store and the log")
	return errors.Join(os.RemoveAll(d.getStorePath()), os.RemoveAll(d.getLogPath()), filesync.SyncDirectory(string(d)))
}

// reportDraining keeps load balancers away from a draining, isolated or blocked node, until the node
// stops. The health of the whole server stays, so that no supervisor kills it.
func (s *Server) reportDraining(d *driver) {
	for d.sleep(drainingPollInterval) {
		status := healthv1.HealthCheckResponse_SERVING
		if d.node.IsDraining() || d.node.IsIsolated() || d.hasBlockedLoop.Load() {
			status = healthv1.HealthCheckResponse_NOT_SERVING
		}
		s.health.SetServingStatus(parakvv1.KeyValue_ServiceDesc.ServiceName, status)
	}
}
