package server

import "github.com/lemonfield-pay/parakv/internal/node"

// BlockLoop keeps one event loop of a running node from returning until release is closed.
func (s *Server) BlockLoop(release <-chan struct{}) {
	s.driver.Load().node.CollectReadiness(func(node.Readiness) { <-release })
}
