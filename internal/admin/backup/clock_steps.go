package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/objectstore"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
)

const (
	// ClockStepsName is an object beside the manifest, in which v0.1.1 would refuse a new field.
	ClockStepsName     = "clock-steps.json"
	maxClockStepsBytes = 1 << 20
	maxCorrectionCount = 256
	// A step of minCorrection or more is in both ClockSteps.Corrections and ClockSteps.History.
	minCorrection = 2850 * time.Millisecond
)

// ClockSteps is the time that the source cluster does not count as age. A nil value is unknown. It is never changed.
type ClockSteps struct {
	// Corrections are those of its wall clocks, in order.
	Corrections []clockStep `json:"corrections"`
	// History is the largest hlc.StepHistory that a node has reported. It also has small steps, but may lack a recent correction.
	History []clockStep `json:"history"`
	// Restore precedes the opening of a source that was itself restored.
	Restore clockStep `json:"restore"`
}

// clockStep is an hlc.Step in a backup.
type clockStep struct {
	End                  client.Timestamp `json:"end_timestamp,string"`
	DurationMicroseconds int64            `json:"duration_microseconds"`
}

func makeClockStep(step *parakvv1.ClockStep) clockStep {
	return clockStep{End: client.Timestamp(step.GetEndTimestamp()), DurationMicroseconds: int64(step.GetDurationMicroseconds())}
}

func (s clockStep) toStep() hlc.Step {
	return hlc.Step{End: hlc.Timestamp(s.End), Duration: time.Duration(s.DurationMicroseconds) * time.Microsecond}
}

func toStepHistory(steps []clockStep) (history hlc.StepHistory) {
	for _, step := range steps {
		history = append(history, step.toStep())
	}
	return history
}

// AddClockSteps returns known with the steps of the reading, or known itself if that adds nothing.
func (r *Reading) AddClockSteps(known *ClockSteps) *ClockSteps {
	if r.state.ClusterTime == 0 {
		return known
	}
	next := &ClockSteps{Restore: makeClockStep(r.state.RestoreStep)}
	if known != nil {
		next.Corrections, next.History = slices.Clone(known.Corrections), known.History
	}
	var reported []clockStep
	for _, step := range r.state.StepHistory {
		reported = append(reported, makeClockStep(step))
	}
	if toStepHistory(reported).SumDurations() > toStepHistory(next.History).SumDurations() {
		next.History = reported
	}
	next.addCorrection(makeClockStep(r.state.ClockStep), r.getMaxRetention())
	if known != nil && known.Restore == next.Restore && slices.Equal(known.Corrections, next.Corrections) && slices.Equal(known.History, next.History) {
		return known
	}
	return next
}

// addCorrection takes a node's report, which includes each earlier step that was within maxRetention of the next.
func (s *ClockSteps) addCorrection(reported clockStep, maxRetention time.Duration) {
	lastIndex := len(s.Corrections) - 1
	switch {
	case reported.DurationMicroseconds == 0:
	case lastIndex < 0 || reported.toStep().End.Sub(s.Corrections[lastIndex].toStep().End)-reported.toStep().Duration > maxRetention:
		s.Corrections = append(s.Corrections, reported)
	default:
		merged := s.Corrections[lastIndex].toStep().Merge(reported.toStep(), maxRetention)
		s.Corrections[lastIndex] = clockStep{End: client.Timestamp(merged.End), DurationMicroseconds: merged.Duration.Microseconds()}
	}
	if len(s.Corrections) > maxCorrectionCount {
		s.Corrections[1].DurationMicroseconds += s.Corrections[0].DurationMicroseconds
		s.Corrections = s.Corrections[1:]
	}
}

// DiscountCorrections returns now without the time that cluster time has skipped within the preceding duration.
func (s *ClockSteps) DiscountCorrections(now client.Timestamp, duration time.Duration) client.Timestamp {
	if s == nil {
		return now
	}
	discounted := hlc.Timestamp(now)
	for _, step := range slices.Backward(s.Corrections) {
		discounted = step.toStep().DiscountTime(discounted, duration)
	}
	// Both lists have the large steps, but only History the small ones, and only Corrections the drift.
	history := toStepHistory(s.History)
	skippedTime := history.SumSkippedTime(hlc.Timestamp(now), duration)
	smallSteps := slices.DeleteFunc(history, func(step hlc.Step) bool { return step.Duration >= minCorrection })
	skippedTime = max(skippedTime, hlc.Timestamp(now).Sub(discounted)+smallSteps.SumSkippedTime(hlc.Timestamp(now), duration))
	return client.Timestamp(hlc.Step{End: hlc.Timestamp(now), Duration: skippedTime}.DiscountTime(hlc.Timestamp(now), duration))
}

// ComputeAgeTimestamp returns parakvv1.SetRestoreRequest.AgeTimestamp for a restore to restoredThrough. configuration may be nil.
func (s *ClockSteps) ComputeAgeTimestamp(restoredThrough client.Timestamp, configuration *Configuration) uint64 {
	if s == nil || configuration == nil {
		return 0
	}
	corrected := hlc.Timestamp(s.DiscountCorrections(restoredThrough, configuration.getMaxRetention()))
	// The source discounts its own restore for a rule of any age, also for one that configuration lacks.
	return uint64(s.Restore.toStep().DiscountTime(corrected, math.MaxInt64))
}

// StoredClockSteps is the content of the object ClockStepsName.
type StoredClockSteps struct {
	// WriterID is the ID of a single backup, or of the run of a continuous one. Steps lacks those that any later run has passed.
	WriterID ID          `json:"writer_id"`
	Steps    *ClockSteps `json:"steps"`
}

// ErrDamagedClockSteps is the error of ReadClockSteps for the content of the object.
var ErrDamagedClockSteps = errors.New("file=" + ClockStepsName + " is damaged; without it, the ages of the restored rows count from the end of the restore")

// ReadClockSteps returns the zero value for a backup without the object. It returns the version of a damaged one too.
func ReadClockSteps(ctx context.Context, store objectstore.Store) (StoredClockSteps, objectstore.Version, error) {
	var stored StoredClockSteps
	text, version, err := store.ReadObject(ctx, ClockStepsName, maxClockStepsBytes)
	if errors.Is(err, fs.ErrNotExist) {
		return stored, objectstore.Absent, nil
	} else if err != nil {
		return stored, version, err
	}
	if err := objectstore.DecodeDocument(text, &stored); err != nil {
		return StoredClockSteps{}, version, fmt.Errorf("%w: %w", ErrDamagedClockSteps, err)
	}
	return stored, version, nil
}

// WriteClockSteps replaces the object if its version is expected.
func WriteClockSteps(ctx context.Context, store objectstore.Store, stored StoredClockSteps, expected objectstore.Version) error {
	text, err := objectstore.EncodeDocument(stored, maxClockStepsBytes)
	if err == nil {
		_, err = store.PutObject(ctx, ClockStepsName, text, expected)
	}
	return err
}
