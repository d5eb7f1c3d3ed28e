package continuous

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"sync"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/backup"
	"github.com/lemonfield-pay/parakv/internal/admin/bulk"
	"github.com/lemonfield-pay/parakv/internal/admin/objectstore"
)

// readAheadCount is the number of segments that are fetched and decoded at a time.
const readAheadCount = 8

var errOtherSnapshot = errors.New("it is not the snapshot that the manifest lists")

// Source reads a continuous backup, which may still be growing. It belongs to one goroutine.
type Source struct {
	store    objectstore.Store
	manifest *manifest
	// fetches are those of consecutive segments.
	fetches []*fetch
}

type fetch struct {
	number uint64
	// wait returns the result.
	wait func() (*segment, error)
}

// OpenSource reads the manifest. It fails with ErrAbsent for any other location, also for that of a single snapshot.
func OpenSource(ctx context.Context, store objectstore.Store) (*Source, error) {
	m, _, err := readManifest(ctx, store)
	if err != nil {
		return nil, err
	}
	return &Source{store: store, manifest: m}, nil
}

func (s *Source) refreshManifest(ctx context.Context) error {
	m, _, err := readManifest(ctx, s.store)
	if err != nil {
		return err
	}
	if m.BackupID != s.manifest.BackupID {
		return fmt.Errorf("the location now holds backup_id=%v instead of backup_id=%v", m.BackupID, s.manifest.BackupID)
	}
	s.manifest = m
	return nil
}

// readSegment also starts to fetch the segments after number. Those requests end with ctx.
func (s *Source) readSegment(ctx context.Context, number uint64) (*segment, error) {
	m := s.manifest
	if number < m.getFirstSegment() || number >= m.NextSegment {
		return nil, fmt.Errorf("the backup has the segments from %d to below %d, but segment=%d is needed; it was pruned, or the location is an outdated copy",
			m.getFirstSegment(), m.NextSegment, number)
	}
	for len(s.fetches) > 0 && s.fetches[0].number != number {
		s.fetches = s.fetches[1:]
	}
	for next := number + uint64(len(s.fetches)); len(s.fetches) < readAheadCount && next < m.NextSegment; next++ {
		started := &fetch{number: next, wait: sync.OnceValues(func() (*segment, error) { return fetchSegment(ctx, s.store, m, next) })}
		go started.wait() //nolint:errcheck // A later call returns the result.
		s.fetches = append(s.fetches, started)
	}
	first := s.fetches[0]
	s.fetches[0], s.fetches = nil, s.fetches[1:]
	result, err := first.wait()
	if errors.Is(err, fs.ErrNotExist) && s.refreshManifest(ctx) == nil && number < s.manifest.getFirstSegment() {
		return s.readSegment(ctx, number)
	}
	return result, err
}

func fetchSegment(ctx context.Context, store objectstore.Store, m *manifest, number uint64) (*segment, error) {
	runName := m.Runs[m.findRunIndex(number)].getName()
	path := runName + "/" + getSegmentName(number)
	content, _, err := store.OpenSubstore(runName).ReadObject(ctx, getSegmentName(number), maxSegmentBytes)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("the backup lacks the segment file=%s: %w", path, fs.ErrNotExist)
	} else if err != nil {
		return nil, err
	}
	decoded, err := decodeSegment(content)
	if err == nil && (decoded.backupID != m.BackupID || decoded.number != number) {
		err = fmt.Errorf("it is segment=%d of backup_id=%v, expected segment=%d of backup_id=%v", decoded.number, decoded.backupID, number, m.BackupID)
	}
	if err != nil {
		return nil, fmt.Errorf("the segment file=%s is damaged: %w", path, err)
	}
	return decoded, nil
}

// iterateSegments yields the segments that cover the timestamps above after, up to and including through.
// The one with number must have the first of them. An error ends the iteration.
func (s *Source) iterateSegments(ctx context.Context, number uint64, after, through client.Timestamp) iter.Seq2[*segment, error] {
	return func(yield func(*segment, error) bool) {
		for isFirst := true; after < through; isFirst = false {
			next, err := s.readSegment(ctx, number)
			if err == nil && (next.after > after || next.through <= after || (!isFirst && next.after != after)) {
				err = fmt.Errorf("segment=%d covers the interval after=%d through=%d, but must continue timestamp=%d", number, next.after, next.through, after)
			}
			if err != nil {
				err = fmt.Errorf("read the changes after timestamp=%d: %w", after, err)
			}
			if !yield(next, err) || err != nil {
				return
			}
			number, after = number+1, next.through
		}
	}
}

// verifySegments reads the segments from a snapshot through a timestamp, and returns the totals of their changes.
func (s *Source) verifySegments(ctx context.Context, start *snapshot, through client.Timestamp, onProgress func(bulk.Progress)) (bulk.Totals, error) {
	tracker := bulk.NewTracker("verifying the segments", int64(through-start.Timestamp), onProgress)
	for next, err := range s.iterateSegments(ctx, start.FirstSegment, start.Timestamp, through) {
		if err != nil {
			return bulk.Totals{}, err
		}
		tracker.AddProgress(bulk.Totals{RowCount: int64(next.changeCount), ByteCount: int64(next.bodyBytes)}, int64(min(next.through, through)-next.after))
	}
	return tracker.GetTotals(), nil
}

// verifySnapshot reads every byte of one part of a complete snapshot.
func (s *Source) verifySnapshot(ctx context.Context, listed *snapshot, part backup.Part, parallelism int, onProgress func(bulk.Progress)) (*backup.Source, error) {
	verified, err := backup.VerifyPart(ctx, s.store.OpenSubstore(listed.getName()), part, parallelism, onProgress)
	if err == nil && (verified.BackupID != listed.BackupID || verified.SnapshotTimestamp != listed.Timestamp) {
		err = fmt.Errorf("%w: it holds %v, expected backup_id=%v snapshot_timestamp=%d", errOtherSnapshot, verified.Identity, listed.BackupID, listed.Timestamp)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", listed.getName(), err)
	}
	return verified, nil
}

// Verify reads every byte of the restorable interval, and returns the totals of its changes. It starts again if pruning overtakes it.
func (s *Source) Verify(ctx context.Context, parallelism int, onProgress func(bulk.Progress)) (bulk.Totals, error) {
	for {
		m := s.manifest
		totals, err := s.verifyInterval(ctx, m, parallelism, onProgress)
		if err == nil || s.refreshManifest(ctx) != nil || s.manifest.getFirstSegment() == m.getFirstSegment() {
			return totals, errors.Join(err, s.checkUnmixedHistory(ctx, m.Snapshots[0].Timestamp, m.RecoveryPoint))
		}
	}
}

func (s *Source) verifyInterval(ctx context.Context, m *manifest, parallelism int, onProgress func(bulk.Progress)) (totals bulk.Totals, err error) {
	if err := m.checkRestorable(m.RecoveryPoint); err != nil {
		return totals, err
	}
	if _, _, err := backup.ReadClockSteps(ctx, s.store); err != nil {
		return totals, err
	}
	for index := range m.Snapshots {
		start, through := &m.Snapshots[index], m.RecoveryPoint
		if index+1 < len(m.Snapshots) {
			through = m.Snapshots[index+1].Timestamp
		}
		if start.isComplete() {
			if _, err := s.verifySnapshot(ctx, start, backup.Part{}, parallelism, onProgress); err != nil {
				return totals, err
			}
		}
		changeTotals, err := s.verifySegments(ctx, start, through, onProgress)
		if err != nil {
			return totals, err
		}
		totals.AddTotals(changeTotals)
	}
	return totals, nil
}

// readClockSteps returns nil unless the last run has stored them, which one of v0.1.1 does not.
func (s *Source) readClockSteps(ctx context.Context) (*backup.ClockSteps, error) {
	stored, _, err := backup.ReadClockSteps(ctx, s.store)
	if err == nil && stored.Steps != nil && stored.WriterID != s.manifest.getLastRun().ID {
		err = s.refreshManifest(ctx)
	}
	if err != nil || stored.WriterID != s.manifest.getLastRun().ID {
		return nil, err
	}
	return stored.Steps, nil
}

// ReadChanges is client.DB.ReadChanges for all keys on the segments. Both timestamps must be restorable.
func (s *Source) ReadChanges(ctx context.Context, after, until client.Timestamp) iter.Seq2[client.ChangeEvent, error] {
	return func(yield func(client.ChangeEvent, error) bool) {
		number, err := s.findSegment(ctx, after, until)
		if err != nil {
			yield(client.ChangeEvent{}, err)
			return
		}
		for next, err := range s.iterateSegments(ctx, number, after, until) {
			if err != nil {
				yield(client.ChangeEvent{}, err)
				return
			}
			for _, transaction := range next.transactions {
				if transaction.Timestamp > after && transaction.Timestamp <= until && !yield(transaction, nil) {
					return
				}
			}
			if next.through < until && !yield(client.ChangeEvent{Timestamp: next.through}, nil) {
				return
			}
		}
		yield(client.ChangeEvent{Timestamp: until}, nil)
	}
}

// findSegment returns the number of the segment that has the timestamp above after, by bisection.
func (s *Source) findSegment(ctx context.Context, after, until client.Timestamp) (uint64, error) {
	m := s.manifest
	if err := cmp.Or(m.checkRestorable(after), m.checkRestorable(until)); err != nil {
		return 0, err
	}
	if until < after {
		return 0, fmt.Errorf("until=%d is below after=%d", until, after)
	}
	low, high := m.Snapshots[m.findSnapshotIndex(after)].FirstSegment, m.NextSegment
	for low < high {
		middle := low + (high-low)/2
		probed, err := fetchSegment(ctx, s.store, m, middle)
		if err != nil {
			return 0, err
		}
		if probed.through <= after {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low, nil
}
