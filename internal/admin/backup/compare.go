package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/bulk"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// errMismatch marks a cluster whose rows are not those of the backup.
var errMismatch = errors.New("the cluster differs from the backup")

func checkForRows(ctx context.Context, cluster *bulk.Cluster, span kv.Span) (bool, error) {
	for _, err := range cluster.DB.Scan(ctx, client.Span(span), client.ScanOptions{Limit: 1}) {
		return err == nil, err
	}
	return false, nil
}

// findStartedFiles returns the numbers of the files in whose span the cluster has rows. It
// fails with errMismatch if the backup lacks one of those rows.
func (s *Source) findStartedFiles(ctx context.Context, cluster *bulk.Cluster) (map[int]bool, error) {
	var mutex sync.Mutex
	var startedFiles []dataFile
	isStarted := map[int]bool{}
	err := visitFiles(ctx, s.files, cluster.Parallelism, func(ctx context.Context, file dataFile) error {
		hasRows, err := checkForRows(ctx, cluster, file.span)
		if hasRows {
			mutex.Lock()
			defer mutex.Unlock()
			startedFiles, isStarted[file.number] = append(startedFiles, file), true
		}
		return err
	})
	if err != nil || len(startedFiles) == 0 {
		return nil, err
	}
	return isStarted, s.visitBlocks(ctx, cluster, "checking the restored rows", startedFiles, func(ctx context.Context, _ dataFile, b *block) error {
		_, err := findMissingRows(ctx, cluster, b)
		return err
	})
}

// compareCluster fails with errMismatch unless the cluster has exactly the backup's rows in the spans of the files.
func (s *Source) compareCluster(ctx context.Context, cluster *bulk.Cluster) error {
	return s.visitBlocks(ctx, cluster, "comparing the cluster", s.files, func(ctx context.Context, _ dataFile, b *block) error {
		missing, err := findMissingRows(ctx, cluster, b)
		if err == nil && len(missing) > 0 {
			err = fmt.Errorf("%w: it lacks key=%.80q", errMismatch, missing[0].Key)
		}
		return err
	})
}

// findMissingRows returns the rows of a block that the cluster lacks. Any other
// difference within the block's span is errMismatch.
func findMissingRows(ctx context.Context, cluster *bulk.Cluster, b *block) (missing []bulk.Row, err error) {
	snapshot, err := cluster.DB.OpenSnapshot(ctx, []client.Span{client.Span(b.span)})
	if err != nil {
		return nil, err
	}
	expected := b.rows
	err = cluster.ReadSpan(ctx, snapshot, b.span, func(page bulk.Page) error {
		for _, stored := range page.Rows {
			for len(expected) > 0 && bytes.Compare(expected[0].Key, stored.Key) < 0 {
				missing, expected = append(missing, expected[0]), expected[1:]
			}
			switch {
			case len(expected) == 0 || !bytes.Equal(expected[0].Key, stored.Key):
				return fmt.Errorf("%w: it has the additional key=%.80q", errMismatch, stored.Key)
			case !bytes.Equal(expected[0].Value, stored.Value):
				return fmt.Errorf("%w: it has another value for key=%.80q", errMismatch, stored.Key)
			case b.hasCommitTimestamps() && stored.CommitTimestamp != expected[0].CommitTimestamp:
				return fmt.Errorf("%w: it has commit_timestamp=%d for key=%.80q, expected %d", errMismatch, stored.CommitTimestamp, stored.Key, expected[0].CommitTimestamp)
			}
			expected = expected[1:]
		}
		return nil
	})
	return append(missing, expected...), err
}
