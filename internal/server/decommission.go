package server

import (
	"errors"
	"fmt"
	"os"
	"time"

	healthv1 "google.golang.org/grpc/health/grpc_health_v1"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/filesync"
)

const (
	// decommissionedFileName keeps a service manager's restart from joining the node again.
	decommissionedFileName = "DECOMMISSIONED"
	drainingPollInterval   = 250 * time.Millisecond
)

// IsDecommissioned reports whether the node of a data directory has left its cluster.
func IsDecommissioned(path string) bool {
	_, err := os.Stat(dataDirectory(path).getPath(decommissionedFileName))
	return err == nil
}

func (d dataDirectory) checkNotDecommissioned() error {
	if IsDecommissioned(string(d)) {
		return fmt.Errorf("--data-directory=%q belongs to a decommissioned node; delete it to join as a new node", d)
	}
	return nil
}

// finishDecommission deletes the closed store and log.
func (s *Server) finishDecommission() error {
	d := s.dataDirectory
	if err := errors.Join(os.WriteFile(d.getPath(decommissionedFileName), nil, 0o600), filesync.SyncDirectory(string(d))); err != nil {
		return err
	}
	s.config.Logger.Info("decommissioned; deleting the store and the log")
	return errors.Join(os.RemoveAll(d.getStorePath()), os.RemoveAll(d.getLogPath()))
}

// reportDraining keeps load balancers away from a draining node, until the node
// stops. The health of the whole server stays, so that no supervisor kills it.
func (s *Server) reportDraining(d *driver) {
	for d.sleep(drainingPollInterval) {
		status := healthv1.HealthCheckResponse_SERVING
		if d.node.IsDraining() {
			status = healthv1.HealthCheckResponse_NOT_SERVING
		}
		s.health.SetServingStatus(parakvv1.KeyValue_ServiceDesc.ServiceName, status)
	}
}
