package mvcc

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/pointread"
)

// maxOpeningTableCount is the number of tables that a restart opens at a time.
const maxOpeningTableCount = 8

// tableFiles finds the files of a tableSet that may have a key. It is immutable.
type tableFiles struct {
	// byName holds one pin of each file.
	byName map[string]*pointread.Table
	// byIndex has the file of each element of tableLayout.tables.
	byIndex []*pointread.Table
	// stacks has the indexes of the tables of each interval and tier, the newest first.
	// stackOffsets has the start of each of those lists, and then their end.
	stacks, stackOffsets []int32
}

func getStackIndex(intervalIndex int, source tier) int {
	return intervalIndex*int(tierCount) + int(source)
}

// pinFiles shares the files of previous, which is empty for the first tableSet.
func (s *Store) pinFiles(levels [][]pebble.SSTableInfo, layout *tableLayout, previous tableFiles) tableFiles {
	files := tableFiles{byName: make(map[string]*pointread.Table, len(layout.tables))}
	for _, tables := range levels {
		for index := range tables {
			name := formatFileName(tables[index])
			switch file := previous.byName[name]; {
			case files.byName[name] != nil:
			case file != nil:
				file.AddPin()
				files.byName[name] = file
			default:
				files.byName[name] = s.tableCache.NewTable(s.options.FS.PathJoin(s.options.Directory, name), &tables[index])
			}
		}
	}
	files.indexStacks(layout)
	return files
}

// indexStacks fills each list from its end, because layout has the oldest table first.
func (f *tableFiles) indexStacks(layout *tableLayout) {
	f.stackOffsets = make([]int32, 0, getStackIndex(len(layout.intervals), 0)+1)
	var end int32
	for _, interval := range layout.intervals {
		for _, stack := range interval.tiers {
			end += int32(stack.depth)
			f.stackOffsets = append(f.stackOffsets, end)
		}
	}
	f.stackOffsets = append(f.stackOffsets, end)
	f.stacks, f.byIndex = make([]int32, end), make([]*pointread.Table, len(layout.tables))
	for tableIndex, table := range layout.tables {
		f.byIndex[tableIndex] = f.byName[table.fileName]
		for intervalIndex := table.start; intervalIndex < table.end; intervalIndex++ {
			offset := &f.stackOffsets[getStackIndex(intervalIndex, table.tier)]
			*offset--
			f.stacks[*offset] = int32(tableIndex)
		}
	}
}

// getStack returns indexes of byIndex.
func (f *tableFiles) getStack(intervalIndex int, source tier) []int32 {
	index := getStackIndex(intervalIndex, source)
	return f.stacks[f.stackOffsets[index]:f.stackOffsets[index+1]]
}

func (f *tableFiles) unpinFiles() (err error) {
	for _, file := range f.byName {
		err = errors.Join(err, file.RemovePin())
	}
	return err
}

// listPointReadFiles returns the files with outcomes or versions that previous lacks, the newest first.
func (t *tableSet) listPointReadFiles(previous tableFiles) (files []*pointread.Table) {
	for index, table := range slices.Backward(t.layout.tables) {
		hasPointReads := table.end > t.layout.sections[outcomeSection].start && table.start < t.layout.sections[lowerSection].end
		if hasPointReads && previous.byName[table.fileName] == nil {
			files = append(files, t.files.byIndex[index])
		}
	}
	return files
}

// loadNewIndexes reads the filters and indexes of new tables into the caches. Each takes up
// to a millisecond, which a read on an event loop would spend otherwise.
func (t *tableSet) loadNewIndexes(previous tableFiles) error {
	for _, file := range t.listPointReadFiles(previous) {
		if err := file.LoadIndexes(); err != nil {
			return err
		}
	}
	return nil
}

// loadAllIndexes follows Open. It is much faster than the build of the key filter, because it handles no single key.
func (s *Store) loadAllIndexes() {
	tables := s.pinTables()
	defer tables.unpinTables()
	var group errgroup.Group
	group.SetLimit(maxOpeningTableCount)
	for _, file := range tables.listPointReadFiles(tableFiles{}) {
		if s.latch.GetContext().Err() == nil {
			group.Go(file.LoadIndexes)
		}
	}
	// A table that cannot be opened fails the store only when a read needs it.
	s.areIndexesLoaded.Store(group.Wait() == nil)
}

// HasFilters is false from Open until the key filter or the filters of all tables are loaded.
// Until then, the lookup of an absent key may wait for the disk many times.
func (s *Store) HasFilters() bool { return s.HasKeyFilter() || s.areIndexesLoaded.Load() }
