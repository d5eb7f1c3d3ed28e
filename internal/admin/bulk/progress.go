package bulk

import "sync"

// Totals counts rows and the bytes of their keys and values.
type Totals struct {
	RowCount  int64 `json:"row_count"`
	ByteCount int64 `json:"byte_count"`
}

// AddTotals adds other to t.
func (t *Totals) AddTotals(other Totals) {
	t.RowCount += other.RowCount
	t.ByteCount += other.ByteCount
}

// CountRows returns the totals of rows.
func CountRows(rows []Row) Totals {
	totals := Totals{RowCount: int64(len(rows))}
	for index := range rows {
		totals.ByteCount += int64(rows[index].CountBytes())
	}
	return totals
}

// Progress is the state of one stage of a job.
type Progress struct {
	Stage string
	Totals
	// CompletedWork and TotalWork have a unit that suits the stage. TotalWork is
	// zero if it is unknown.
	CompletedWork, TotalWork int64
}

// Tracker sums the progress of the goroutines of one stage.
type Tracker struct {
	mutex      sync.Mutex
	progress   Progress
	onProgress func(Progress)
}

// NewTracker starts a stage. onProgress may be nil.
func NewTracker(stage string, totalWork int64, onProgress func(Progress)) *Tracker {
	t := &Tracker{progress: Progress{Stage: stage, TotalWork: totalWork}, onProgress: onProgress}
	t.AddProgress(Totals{}, 0)
	return t
}

// AddProgress records finished rows and work.
func (t *Tracker) AddProgress(totals Totals, work int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.progress.AddTotals(totals)
	t.progress.CompletedWork += work
	if t.onProgress != nil {
		t.onProgress(t.progress)
	}
}

// GetTotals returns the sum so far.
func (t *Tracker) GetTotals() Totals {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.progress.Totals
}
