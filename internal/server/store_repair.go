package server

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
)

// minTransientFailureInterval is the shortest time between two failures that no damaged
// file explains for which the second still reopens the store.
const minTransientFailureInterval = time.Hour

// runStoreWithRepairs runs the store again after corruption: with its tables repaired
// or, failing that, without its rows, so that its replicas keep voting. It returns
// mvcc.ErrCorrupt only if the metadata is unreadable too, or for an unverified copy.
//
// Only a file that fails its own check costs data. A software error can match mvcc.ErrCorrupt
// too, and would recur on the other replicas.
func (s *Server) runStoreWithRepairs(ctx context.Context) error {
	var transientAt time.Time
	for ctx.Err() == nil {
		cause := s.runStore(ctx)
		if s.isUnverifiedCopy {
			return cause
		}
		isUnreadable := mvcc.FindUnreadableTable(cause) != ""
		if !errors.Is(cause, mvcc.ErrCorrupt) && !isUnreadable {
			return s.classifyUnreadableFile(ctx, cause)
		}
		isRepaired, err := s.repairTables(ctx, cause)
		switch {
		case isRepaired:
		case errors.Is(err, mvcc.ErrCorrupt) && isUnreadable && s.shouldKeepUnreadableRows(ctx):
			// The error does not wrap err, so that the caller keeps the data.
			return fmt.Errorf("%s; the data is kept: %w", err.Error(), errLastCopy)
		case errors.Is(err, mvcc.ErrCorrupt):
			if markErr := mvcc.MarkRowsLost(s.getStoreOptions()); errors.Is(markErr, os.ErrExist) {
				return err
			} else if markErr != nil {
				return fmt.Errorf("mark the rows as lost after %q: %w", cause.Error(), markErr)
			}
			s.config.Logger.Error("the store is corrupt beyond repair", "cause", cause, "repair_error", err)
		case err != nil:
			return fmt.Errorf("repair the store after %q: %w", cause.Error(), err)
		case time.Since(transientAt) >= minTransientFailureInterval:
			transientAt = time.Now()
		case errors.Is(cause, mvcc.ErrCorruptManifest):
			return cause
		default:
			// The error does not wrap cause, so that the caller keeps the data.
			return fmt.Errorf("the store failed twice within interval=%v, and is kept because its tables are intact: %s", minTransientFailureInterval, cause.Error())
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
