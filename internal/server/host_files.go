package server

import "github.com/lemonfield-pay/parakv/internal/storage/raftlog"

// ListHostFiles returns the paths outside a data directory that its node writes.
func ListHostFiles(path string) ([]string, error) {
	return raftlog.ListHostFiles(dataDirectory(path).getLogPath())
}
