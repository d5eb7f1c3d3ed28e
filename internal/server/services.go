package server

import (
	"google.golang.org/grpc"
	healthv1 "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/reflection"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
)

func (s *Server) newGRPCServer(relayPool *adminclient.Pool) *grpc.Server {
	grpcServer := s.frontend.NewGRPCServer(callRelay{server: s, pool: relayPool}.interceptCall)
	parakvv1.RegisterAdminServer(grpcServer, &adminService{server: s})
	parakvv1.RegisterMembershipServer(grpcServer, &membershipService{server: s})
	parakvv1.RegisterBulkServer(grpcServer, &bulkService{server: s})
	parakvv1.RegisterMonitoringServer(grpcServer, &monitoringService{server: s})
	parakvv1.RegisterPlacementServer(grpcServer, &placementService{server: s})
	parakvv1.RegisterClusterServer(grpcServer, &clusterService{placement: placementService{server: s}})
	parakvv1.RegisterTracingServer(grpcServer, &tracingService{server: s})
	parakvv1.RegisterTransactionsServer(grpcServer, &transactionsService{server: s})
	parakvv1.RegisterVerificationServer(grpcServer, &verificationService{server: s})
	healthv1.RegisterHealthServer(grpcServer, s.health)
	reflection.Register(grpcServer)
	return grpcServer
}
