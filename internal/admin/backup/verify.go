package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/lemonfield-pay/parakv/internal/admin/bulk"
	"github.com/lemonfield-pay/parakv/internal/admin/objectstore"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// Source is a complete backup, of which one part or all has been verified.
type Source struct {
	Manifest
	// Configuration is what Restore applies to the cluster. It may be nil.
	Configuration *Configuration
	// OnRowsRestored, if set, replaces the last steps of Restore, so the cluster stays closed without
	// the Configuration. It runs once the cluster equals the backup, with a connection that the cluster admits.
	OnRowsRestored func(context.Context, *bulk.Cluster) error
	// Until is as in parakvv1.RecordRestorePartsRequest.
	Until uint64
	// clockSteps may be nil.
	clockSteps *ClockSteps
	store      objectstore.Store
	part       Part
	// files are those of part.
	files []dataFile
}

// damageError gives an error the class errDamaged, and keeps its text.
type damageError struct{ error }

func (e damageError) Unwrap() []error { return []error{e.error, errDamaged} }

// IsDamage reports whether an error of Verify is about the content of the backup, so that a repetition would fail too.
func IsDamage(err error) bool {
	return errors.Is(err, errDamaged) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrDamagedClockSteps)
}

// Verify reads every byte of a backup, and returns it only if it is complete and
// undamaged. onProgress may be nil.
func Verify(ctx context.Context, store objectstore.Store, parallelism int, onProgress func(bulk.Progress)) (*Source, error) {
	return VerifyPart(ctx, store, Part{}, parallelism, onProgress)
}

// VerifyPart is Verify for one share of the files. The shares do not depend on the parts that wrote the backup.
func VerifyPart(ctx context.Context, store objectstore.Store, part Part, parallelism int, onProgress func(bulk.Progress)) (*Source, error) {
	manifest, _, err := readManifest(ctx, store)
	if err != nil {
		return nil, err
	}
	if !manifest.IsComplete {
		return nil, damageError{fmt.Errorf("the backup is incomplete; run `parakv backup` with this location again to finish unfinished_parts=%v of part_count=%d",
			manifest.listUnfinishedParts(), len(manifest.Parts))}
	}
	s := &Source{Manifest: manifest.Manifest, Configuration: manifest.Configuration, store: store, part: part}
	stored, _, err := ReadClockSteps(ctx, store)
	if err != nil {
		return nil, err
	}
	if stored.WriterID == s.BackupID {
		s.clockSteps = stored.Steps
	}
	if manifest.hasParts() && !part.isWhole() {
		// The writers checked the coverage of the files that the manifest lists, and each file has its number.
		s.files, err = s.readFiles(ctx, &manifest, part, parallelism, onProgress)
		return s, err
	}
	files, err := s.readFiles(ctx, &manifest, Part{}, parallelism, onProgress)
	if err != nil {
		return nil, err
	}
	if err := checkCoverage(files, []kv.Span{{}}); err != nil {
		return nil, damageError{err}
	}
	if totals := sumFiles(files); totals != s.Totals {
		return nil, damageError{fmt.Errorf("the data files have row_count=%d byte_count=%d, but the manifest has %d and %d", totals.RowCount, totals.ByteCount, s.RowCount, s.ByteCount)}
	}
	s.files = slices.DeleteFunc(files, func(file dataFile) bool { return !manifest.hasParts() && !part.ownsIndex(file.number-1) })
	return s, nil
}

func (s *Source) readFiles(ctx context.Context, manifest *storedManifest, part Part, parallelism int, onProgress func(bulk.Progress)) ([]dataFile, error) {
	tracker := bulk.NewTracker("verifying the files", s.ByteCount/int64(max(part.Count, 1)), onProgress)
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(parallelism)
	var mutex sync.Mutex
	var files []dataFile
	fileIndex := -1
	for number := range manifest.iterateFileNumbers() {
		fileIndex++
		if groupContext.Err() != nil {
			break
		}
		if !part.ownsIndex(fileIndex) {
			continue
		}
		group.Go(func() error {
			file, err := s.readFile(groupContext, number, tracker, func(*block) error { return nil })
			mutex.Lock()
			defer mutex.Unlock()
			files = append(files, file)
			return err
		})
	}
	err := cmp.Or(group.Wait(), ctx.Err())
	return files, err
}

func (s *Source) readFile(ctx context.Context, number int, tracker *bulk.Tracker, visit func(*block) error) (dataFile, error) {
	return readDataFile(ctx, s.store, number, s.Identity, func(b *block) error {
		totals := bulk.CountRows(b.rows)
		if err := cmp.Or(visit(b), ctx.Err()); err != nil {
			return err
		}
		tracker.AddProgress(totals, totals.ByteCount)
		return nil
	})
}

// visitBlocks reads several of the verified files at a time, and notices one that has changed since.
func (s *Source) visitBlocks(ctx context.Context, cluster *bulk.Cluster, stage string, files []dataFile, visit func(context.Context, dataFile, *block) error) error {
	tracker := bulk.NewTracker(stage, sumFiles(files).ByteCount, cluster.OnProgress)
	return visitFiles(ctx, files, cluster.Parallelism, func(ctx context.Context, verified dataFile) error {
		file, err := s.readFile(ctx, verified.number, tracker, func(b *block) error { return visit(ctx, verified, b) })
		if err == nil && (file.Totals != verified.Totals || !bytes.Equal(file.span.Start, verified.span.Start) || !bytes.Equal(file.span.End, verified.span.End)) {
			return fmt.Errorf("file=%s has changed since it was verified", getDataFileName(file.number))
		}
		return err
	})
}

// visitFiles takes the files in random order, because adjacent ones would load the same group.
func visitFiles(ctx context.Context, files []dataFile, parallelism int, visit func(context.Context, dataFile) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(parallelism)
	for _, index := range rand.Perm(len(files)) {
		if groupContext.Err() == nil {
			group.Go(func() error { return visit(groupContext, files[index]) })
		}
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

func sumFiles(files []dataFile) (totals bulk.Totals) {
	for _, file := range files {
		totals.AddTotals(file.Totals)
	}
	return totals
}
