package server

import (
	"context"
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lemonfield-pay/parakv/internal/base/timers"
)

const (
	certificateReloadInterval = time.Second
	// A certificate in the last quarter of its lifetime is logged once a day.
	expiryWarningDivisor  = 4
	expiryWarningInterval = 24 * time.Hour
)

func (s *Server) newCertificateExpiryGauge() prometheus.Collector {
	return prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "parakv_certificate_expiry_timestamp_seconds", Help: "Unix time at which this node's certificate or its CA expires, or +Inf without TLS.",
	}, func() float64 {
		if s.credentials == nil {
			return math.Inf(1)
		}
		return float64(s.credentials.GetExpiry().Unix())
	})
}

// reloadCertificates follows the files in the TLS directory until ctx ends.
func (s *Server) reloadCertificates(ctx context.Context) {
	logger := s.config.Logger
	var loggedFailure string
	var warnedAt time.Time
	for isFirstLoad := true; ; isFirstLoad = false {
		hasChanged, err := s.credentials.Reload()
		certificate, expiresAt := s.credentials.GetCertificate(), s.credentials.GetExpiry()
		s.hasInvalidCertificates.Store(err != nil)
		if err == nil {
			loggedFailure = ""
		} else if err.Error() != loggedFailure {
			loggedFailure = err.Error()
			logger.Warn("kept the previous certificates", "error", err)
		}
		if hasChanged || isFirstLoad {
			logger.Info("loaded certificates", "subject", certificate.Subject.String(), "issuer", certificate.Issuer.String(),
				"expires_at", expiresAt, "ca_count", len(s.credentials.ListAuthorities()), "has_revocation_list", s.credentials.GetRevocationFile() != "")
		}
		if time.Until(expiresAt) < expiresAt.Sub(certificate.NotBefore)/expiryWarningDivisor && time.Since(warnedAt) > expiryWarningInterval {
			warnedAt = time.Now()
			logger.Warn("renew the node's certificate; the node loses all connections when it expires", "expires_at", expiresAt)
		}
		if timers.SleepFor(ctx, certificateReloadInterval) != nil {
			return
		}
	}
}
