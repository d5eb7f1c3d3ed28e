package mvcc

import (
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/base/timers"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/parity"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/tablefs"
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
		for s.parityTask.requestRun(); s.latch.GetContext().Err() == nil; _ = timers.SleepFor(s.latch.GetContext(), scrubPause) {
			s.visitLiveTables(func(path string) error { return s.repairer.ScrubTable(path, s.waitForScrubRead) })
			s.parityTask.requestRun()
		}
	})
}

func (s *Store) waitForScrubRead(byteCount int) error {
	return timers.SleepFor(s.latch.GetContext(), time.Duration(byteCount)*time.Second/scrubBytesPerSecond)
}

func (s *Store) writeMissingParity() {
	fs := s.options.FS
	hasParity, err := parity.RemoveObsoleteFiles(fs, s.options.Directory)
	if err != nil {
		s.options.Logger.Warn("could not remove obsolete parity files", "error", err)
	}
	s.visitLiveTables(func(path string) error {
		if hasParity[fs.PathBase(path)] {
			return nil
		}
		if deadline := s.parityDeadline.Load(); deadline != nil && time.Now().After(*deadline) {
			return s.latch.GetContext().Err()
		}
		return parity.WriteFile(fs, path)
	})
}

// visitLiveTables goes in random order, so that a node that restarts often still
// covers all tables. Only corruption fails the store: it can run without parity.
func (s *Store) visitLiveTables(visit func(path string) error) {
	for path := range s.listLiveTables() {
		if s.latch.GetError() != nil {
			return
		}
		err := visit(path)
		if err == nil {
			continue
		}
		switch _, isLive := s.listLiveTables()[path]; {
		case s.latch.GetContext().Err() != nil && isLive:
			return
		case !isLive:
		case errors.Is(err, ErrCorrupt):
			_ = s.latch.RecordError(err)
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
			// Pebble does not tell the size of its file, but a truncated one lacks the footer, which Open checks.
			err = tablefs.ReadTable(s.pebbleOptions.FS, path, func(vfs.File, int64) error { return nil })
		} else if info, statErr := s.options.FS.Stat(path); statErr != nil {
			err = tablefs.NewTableError(path, statErr)
		} else if info.Size() != int64(table.byteCount) {
			err = tablefs.NewTableError(path, tablefs.NewTableSizeError(info.Size(), int64(table.byteCount)))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// RepairTables corrects the table that made a closed store fail with cause, or all
// tables if cause names none. The error matches ErrCorrupt if damage remains.
func RepairTables(options Options, cause error) (isRepaired bool, err error) {
	options = options.applyDefaults()
	repairer := newRepairer(options)
	if damaged, isKnown := errors.AsType[*tablefs.TableError](cause); isKnown {
		isRepaired, err = repairer.RepairTable(damaged.Path)
		switch {
		case isRepaired || err != nil:
			return isRepaired, err
		case errors.Is(cause, tablefs.ErrTableSize):
			return false, cause
		default:
			return false, repairer.ValidateTable(damaged.Path) // Its parity may be that of the same wrong content.
		}
	}
	names, err := options.FS.List(options.Directory)
	for _, name := range names {
		if tablefs.IsTableName(name) && !tablefs.IsStagedName(name) {
			path := options.FS.PathJoin(options.Directory, name)
			// A table without parity may be the incomplete output of a compaction by format version 2.
			if _, statErr := options.FS.Stat(path + parity.FileSuffix); statErr == nil {
				isTableRepaired, tableErr := repairer.RepairTable(path)
				isRepaired, err = isRepaired || isTableRepaired, errors.Join(err, tableErr)
			}
		}
	}
	return isRepaired, err
}

func newRepairer(options Options) *parity.Repairer {
	return parity.NewRepairer(options.FS, options.Logger, options.OnTableRepaired)
}
