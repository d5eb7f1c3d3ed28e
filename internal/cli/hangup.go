package cli

import (
	"context"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
)

// ignoreHangups logs each SIGHUP until ctx ends. A closed terminal or a log rotation sends that
// signal, whose default action would end the node. The handler stays, so that it cannot cut a shutdown short either.
func ignoreHangups(ctx context.Context, logger *slog.Logger) {
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	go func() {
		for {
			select {
			case <-hangups:
				logger.Info("ignored SIGHUP; SIGTERM stops the node, and certificates reload by themselves")
			case <-ctx.Done():
				return
			}
		}
	}()
}
