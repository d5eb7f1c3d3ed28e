package server

import (
	"context"

	"google.golang.org/grpc/status"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/timers"
	"github.com/lemonfield-pay/parakv/internal/server/membership"
)

// membershipService passes calls to the Member of the store that is open.
type membershipService struct {
	parakvv1.UnimplementedMembershipServer
	server *Server
}

// waitForMember blocks while the store is being opened.
func (s *Server) waitForMember(ctx context.Context) (*membership.Member, error) {
	for {
		if member := s.member.Load(); member != nil {
			return member, nil
		}
		if timers.SleepFor(ctx, readinessPollInterval) != nil {
			return nil, status.FromContextError(ctx.Err()).Err()
		}
	}
}

func (s *membershipService) Probe(ctx context.Context, request *parakvv1.ProbeRequest) (*parakvv1.ProbeResponse, error) {
	member, err := s.server.waitForMember(ctx)
	if err != nil {
		return nil, err
	}
	return member.Probe(ctx, request)
}

func (s *membershipService) Reserve(ctx context.Context, request *parakvv1.ReserveRequest) (*parakvv1.ReserveResponse, error) {
	member, err := s.server.waitForMember(ctx)
	if err != nil {
		return nil, err
	}
	return member.Reserve(ctx, request)
}

func (s *membershipService) Join(ctx context.Context, request *parakvv1.JoinRequest) (*parakvv1.JoinResponse, error) {
	member, err := s.server.waitForMember(ctx)
	if err != nil {
		return nil, err
	}
	return member.Join(ctx, request)
}
