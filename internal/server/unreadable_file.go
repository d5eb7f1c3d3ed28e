package server

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/lemonfield-pay/parakv/internal/node"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
	"github.com/lemonfield-pay/parakv/internal/storage/raftlog"
)

// runWithUnreadableFiles treats a file that stays unreadable on a working disk like one with invalid content.
// It removes a file without data and calls run again. For any other, it returns node.ErrDataLoss.
func (s *Server) runWithUnreadableFiles(ctx context.Context, run func() error) error {
	for d := s.dataDirectory; ; {
		cause := run()
		path := mvcc.FindUnreadableFile(cause)
		isRemovable := path == d.getPath(inventoryFileName) || path == raftlog.GetEndMarkerPath(d.getLogPath())
		hasData := filepath.Dir(path) == d.getLogPath() || filepath.Dir(path) == d.getStorePath()
		if (!isRemovable && !hasData) || s.isUnverifiedCopy || mvcc.FindUnreadableTable(cause) != "" {
			return cause
		}
		err := mvcc.RetryUnreadableFile(ctx, s.getStoreOptions(), path)
		if !errors.Is(err, mvcc.ErrCorrupt) {
			return cause
		} else if !isRemovable {
			return fmt.Errorf("%w: %s", node.ErrDataLoss, err.Error())
		}
		s.config.Logger.Error("removing an unreadable file that holds no data; the disk may be failing", "path", path, "cause", cause)
		if err := os.Remove(path); err != nil {
			return err
		}
	}
}
