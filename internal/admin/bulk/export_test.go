package bulk

import (
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

func TestExportFormatsOneLargeRowAheadOfABlockedOutput(t *testing.T) {
	cluster := connectToCluster(t, servertest.Options{}, Config{Parallelism: 1})
	for index := range byte(8) {
		_, err := cluster.DB.CommitBatch(t.Context(), client.Put([]byte{0, 0, 0, 0, index}, make([]byte, 1<<20)))
		testcheck.RequireNoError(t, err)
	}
	snapshot, err := cluster.DB.OpenSnapshot(t.Context(), nil)
	testcheck.RequireNoError(t, err)
	reader, writer := io.Pipe()
	go func() {
		_, _ = io.ReadFull(reader, make([]byte, 1))
		time.Sleep(300 * time.Millisecond)
		reader.Close()
	}()
	var rowCount atomic.Int64
	_, err = cluster.Export(t.Context(), ExportOptions{Snapshot: snapshot, Output: writer, FormatRows: func(rows []client.Row) ([]byte, error) {
		rowCount.Add(int64(len(rows)))
		return make([]byte, 6*len(rows)<<20), nil
	}})
	testcheck.CheckErrorText(t, err, io.ErrClosedPipe.Error())
	if rowCount.Load() > 2 {
		t.Errorf("formatted_row_count=%d, expected at most 2", rowCount.Load())
	}
}
