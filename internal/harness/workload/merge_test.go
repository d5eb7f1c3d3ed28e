package workload

import (
	"encoding/json"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

// decodeCopy returns what a reader of the report's JSON gets.
func decodeCopy(t *testing.T, report *Report) (decoded *Report) {
	encoded, err := json.Marshal(report)
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, json.Unmarshal(encoded, &decoded))
	return decoded
}

func TestMergedReportEqualsOneOfAllTransfers(t *testing.T) {
	whole, fast, slow := newRecorder(time.Second), newRecorder(time.Second), newRecorder(time.Second)
	for index := range time.Duration(15_000) {
		part, sample := fast, makeSample(outcomeCommitted, index*time.Millisecond, time.Millisecond+index*100)
		if index%50 == 0 {
			part, sample = slow, makeSample([]outcome{outcomeCommitted, outcomeDuplicate, outcomeCommitted, outcomeFailed}[index/50%4], index*time.Millisecond, index*10_000)
		}
		part.recordTransfer(sample)
		whole.recordTransfer(sample)
	}
	reports := []*Report{decodeCopy(t, makeReport(t, fast)), decodeCopy(t, makeReport(t, slow))}
	reports[1].ViolationCount, reports[1].Violations = 1, []string{"wrong"}
	reports[1].NodeFigures, reports[1].NodeCPUCores = true, 2
	reports[0].CommittedPerSecond, reports[1].CommittedPerSecond = 15_000, 5000
	merged, err := MergeReports(reports)
	testcheck.RequireNoError(t, err)
	listFigures := func(r *Report) []any {
		return []any{r.OutcomeCounts, r.OfferedPerSecond, r.TransferP50MS, r.TransferP99MS, r.TransferMaxMS, r.Worst10sTransferP99MS, r.Timeline}
	}
	if actual, expected := listFigures(merged), listFigures(makeReport(t, whole)); !reflect.DeepEqual(actual, expected) {
		t.Errorf("merged figures %v, expected %v", actual, expected)
	}
	if merged.ViolationCount != 1 || len(merged.Violations) != 1 || merged.CPUMicrosecondsPerTransfer != 100 {
		t.Errorf("violations=%q and cpu_microseconds_per_transfer=%v, expected one and 100", merged.Violations, merged.CPUMicrosecondsPerTransfer)
	}
}

func TestMergeRejectsUnsuitableReports(t *testing.T) {
	for expected, change := range map[string]func(*Report){
		"--histograms":     func(r *Report) { r.Histograms = nil },
		"start_time=":      func(r *Report) { r.StartTime = time.Now() },
		"decode histogram": func(r *Report) { r.Histograms["read"] = "AAAA" },
	} {
		reports := []*Report{makeReport(t, newRecorder(time.Second)), makeReport(t, newRecorder(time.Second))}
		change(reports[1])
		if _, err := MergeReports(reports); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error %v, expected one that contains %q", err, expected)
		}
	}
}
