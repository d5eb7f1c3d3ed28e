package mvcc

import (
	"errors"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/timers"
)

const (
	scrubBytesPerSecond = 8 << 20
	// scrubPause separates two passes over the tables.
	scrubPause = 10 * time.Second
)

// StartScrub gives every present and future table a parity file, and reads all
// tables again and again until Close. It repairs damage, or else fails the store.
func (s *Store) StartScrub() {
	if s.hasLostRows {
		return
	}
	s.isScrubbing.Store(true)
	s.background.startGoroutine(func() {
		for s.parityTask.requestRun(); s.latch.ctx.Err() == nil; _ = timers.SleepFor(s.latch.ctx, scrubPause) {
			s.visitLiveTables(func(path string) error {
				_, err := repairTable(s.options, path, s.waitForScrubRead)
				return err
			})
			s.parityTask.requestRun()
		}
	})
}

func (s *Store) waitForScrubRead(byteCount int) error {
	return timers.SleepFor(s.latch.ctx, time.Duration(byteCount)*time.Second/scrubBytesPerSecond)
}

func (s *Store) writeMissingParity() {
	fs := s.options.FS
	hasParity, err := removeObsoleteParity(fs, s.options.Directory)
	if err != nil {
		s.options.Logger.Warn("could not remove obsolete parity files", "error", err)
	}
	s.visitLiveTables(func(path string) error {
		if hasParity[fs.PathBase(path)] {
			return nil
		}
		if deadline := s.parityDeadline.Load(); deadline != nil && time.Now().After(*deadline) {
			return s.latch.ctx.Err()
		}
		return writeParity(fs, path)
	})
}

// visitLiveTables goes in random order, so that a node that restarts often still
// covers all tables. Only corruption fails the store: it can run without parity.
func (s *Store) visitLiveTables(visit func(path string) error) {
	for path := range s.listLiveTables() {
		if s.latch.getError() != nil {
			return
		}
		err := visit(path)
		if err == nil {
			continue
		}
		switch _, isLive := s.listLiveTables()[path]; {
		case s.latch.ctx.Err() != nil && isLive:
			return
		case !isLive:
		case errors.Is(err, ErrCorrupt):
			_ = s.latch.recordError(err)
		default:
			s.options.Logger.Warn("could not scrub a table or write its parity", "error", err)
		}
	}
}

// listLiveTables returns the tables by the paths of their files.
func (s *Store) listLiveTables() map[string]layoutTable {
	// A merge removes its inputs only after it has published its outputs.
	tables := map[string]layoutTable{}
	for _, table := range s.getLayout().tables {
		tables[s.options.FS.PathJoin(s.options.Directory, table.fileName)] = table
	}
	return tables
}

// checkTableSizes replaces Pebble's consistency check, whose errors have no type.
func (s *Store) checkTableSizes() error {
	if s.hasLostRows {
		return nil
	}
	for path, table := range s.listLiveTables() {
		var err error
		if table.isVirtual {
			// Pebble does not tell the size of its file, but a truncated one lacks the footer.
			err = readTable(s.options.FS, path, checkTableFormat)
		} else if info, statErr := s.options.FS.Stat(path); statErr != nil {
			err = newTableError(path, statErr)
		} else if info.Size() != int64(table.byteCount) {
			err = newTableError(path, newTableSizeError(info.Size(), int64(table.byteCount)))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
