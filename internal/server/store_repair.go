package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
)

// minTransientCorruptionInterval is the shortest time between two failures that no
// table explains for which the second still counts as a transient read error.
const minTransientCorruptionInterval = time.Hour

// runStoreWithRepairs runs the store again after corruption: with its tables repaired
// or, failing that, without its rows, so that its replicas keep voting. It returns
// mvcc.ErrCorrupt only if the metadata is unreadable too, or for an unverified copy.
func (s *Server) runStoreWithRepairs(ctx context.Context) error {
	var transientAt, unreadableAt time.Time
	for ctx.Err() == nil {
		cause := s.runStore(ctx)
		isUnreadable := mvcc.FindUnreadableTable(cause) != ""
		if (!errors.Is(cause, mvcc.ErrCorrupt) && !isUnreadable) || s.isUnverifiedCopy {
			return cause
		}
		isRepaired, err := s.repairTables(ctx, cause)
		switch {
		case isRepaired:
		case err != nil && !errors.Is(err, mvcc.ErrCorrupt):
			return fmt.Errorf("repair the store after %q: %w", cause.Error(), err)
		case err == nil && isUnreadable:
			// The disk has returned no wrong byte, so the node keeps its rows.
			if time.Since(unreadableAt) < minTransientCorruptionInterval {
				return fmt.Errorf("reads of intact tables failed twice within interval=%v: %s", minTransientCorruptionInterval, cause.Error())
			}
			unreadableAt = time.Now()
		case err == nil && time.Since(transientAt) >= minTransientCorruptionInterval:
			transientAt = time.Now()
		default:
			if markErr := mvcc.MarkRowsLost(s.getStoreOptions()); errors.Is(markErr, os.ErrExist) {
				return cmp.Or(err, cause)
			} else if markErr != nil {
				return fmt.Errorf("mark the rows as lost after %q: %w", cause.Error(), markErr)
			}
			s.config.Logger.Error("the store is corrupt beyond repair", "cause", cause, "repair_error", err)
		}
	}
	return context.Canceled
}

func (s *Server) repairTables(ctx context.Context, cause error) (isRepaired bool, err error) {
	if path := mvcc.FindUnreadableTable(cause); path != "" {
		return mvcc.RetryUnreadableTable(ctx, s.getStoreOptions(), path)
	}
	return mvcc.RepairTables(s.getStoreOptions(), cause)
}
