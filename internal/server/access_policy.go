package server

import (
	"cmp"
	"context"
	"fmt"
	"hash/crc32"
	"os"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lemonfield-pay/parakv/internal/base/timers"
	"github.com/lemonfield-pay/parakv/internal/server/access"
	"github.com/lemonfield-pay/parakv/internal/server/auditlog"
)

// grantsPollInterval applies a changed file, which takes two polls, within a second.
const grantsPollInterval = 400 * time.Millisecond

// loadPolicy fails for invalid grants and for an --audit-log that cannot be opened. The default
// log is not opened yet, because a full disk must not keep the node from starting.
func (s *Server) loadPolicy() error {
	path := s.config.AuditLogPath
	if path != "" {
		file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
		if err != nil {
			return fmt.Errorf("--audit-log=%q: %w", path, err)
		}
		defer file.Close()
		if info, err := file.Stat(); err != nil || !info.Mode().IsRegular() {
			return fmt.Errorf("--audit-log=%q must be a regular file", path)
		}
	} else if s.credentials != nil {
		path = s.dataDirectory.getPath("audit.log")
	}
	if path != "" {
		s.policy.AuditLog = auditlog.New(path, s.config.Logger)
	}
	if s.credentials == nil {
		return nil
	}
	previousGrants, grantsErr := s.readAccessRecord(access.GrantsFile)
	if err := cmp.Or(grantsErr, s.policy.LoadGrants(s.config.TLSDirectory, previousGrants)); err != nil {
		return err
	}
	s.logGrants()
	return s.requireRecordedAccessFiles()
}

func (s *Server) logGrants() {
	if content, nameCount := s.policy.DescribeGrants(); content != "" {
		s.config.Logger.Info("loaded grants", "name_count", nameCount)
	} else {
		s.config.Logger.Info("no grants are in use, so each role applies to all keys")
	}
}

// reloadGrants follows the grants file until ctx ends.
func (s *Server) reloadGrants(ctx context.Context) {
	var loggedFailure string
	for timers.SleepFor(ctx, grantsPollInterval) == nil {
		hasChanged, err := s.policy.ReloadGrants(s.config.TLSDirectory)
		if hasChanged {
			s.logGrants()
		}
		s.hasInvalidGrants.Store(err != nil)
		if err == nil {
			loggedFailure = ""
		} else if err.Error() != loggedFailure {
			loggedFailure = err.Error()
			s.config.Logger.Warn("kept the previous grants", "error", err)
		}
	}
}

// startAuditLog returns a function that writes the last lines.
func (s *Server) startAuditLog() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var writer sync.WaitGroup
	if s.policy.AuditLog != nil {
		writer.Go(func() { s.policy.AuditLog.Run(ctx) })
	}
	return func() {
		cancel()
		writer.Wait()
	}
}

func (s *Server) newPolicyCollectors() []prometheus.Collector {
	newFlag := func(name, help string, isSet func() bool) prometheus.Collector {
		return prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			if isSet() {
				return 1
			}
			return 0
		})
	}
	return []prometheus.Collector{
		prometheus.NewCounterFunc(prometheus.CounterOpts{Name: "parakv_denials_total", Help: "Connections, calls and requests that a certificate did not permit."},
			func() float64 { return float64(s.policy.GetDenialCount()) }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "parakv_access_files_checksum", Help: "Checksum of the grants and the revocation list in use. It is equal on all nodes."},
			func() float64 {
				content, _ := s.policy.DescribeGrants()
				if s.credentials != nil {
					content += s.credentials.GetRevocationFile()
				}
				return float64(crc32.ChecksumIEEE([]byte(content)))
			}),
		newFlag("parakv_access_files_invalid", "1 while the node ignores a change in its TLS directory, because a file is invalid.",
			func() bool { return s.hasInvalidGrants.Load() || s.hasInvalidCertificates.Load() }),
		newFlag("parakv_audit_log_failing", "1 while the node cannot write its audit log, and refuses administrative actions.", s.policy.AuditLog.IsFailing),
	}
}
