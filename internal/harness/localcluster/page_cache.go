package localcluster

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/lemonfield-pay/parakv/internal/base/timers"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/tablefs"
	"github.com/lemonfield-pay/parakv/internal/storage/pagecache"
)

// evictionInterval is so short that a block that is read twice within it is still in its node's block cache.
const evictionInterval = 100 * time.Millisecond

// StartEvictingTables keeps the tables of the nodes out of the page cache, as if the data were far larger than
// the memory. stop returns the error that ended the evictions early, if any.
func (c *Cluster) StartEvictingTables() (stop func() error) {
	ctx, cancel := context.WithCancel(context.Background())
	var group errgroup.Group
	for _, node := range c.ListNodes() {
		group.Go(func() (err error) {
			for err == nil && timers.SleepFor(ctx, evictionInterval) == nil {
				err = evictTables(filepath.Join(node.DataDirectory, "store"))
			}
			return err
		})
	}
	return func() error {
		cancel()
		return group.Wait()
	}
}

func evictTables(storeDirectory string) error {
	names, err := vfs.Default.List(storeDirectory)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	for _, name := range names {
		// A staged table is still being written.
		if !tablefs.IsTableName(name) || tablefs.IsStagedName(name) {
			continue
		}
		table, err := vfs.Default.Open(filepath.Join(storeDirectory, name))
		if err == nil {
			err = errors.Join(pagecache.EvictFile(table), table.Close())
		}
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	return nil
}
