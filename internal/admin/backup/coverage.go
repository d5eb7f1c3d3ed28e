package backup

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

func compareFileStarts(left, right dataFile) int {
	return bytes.Compare(left.span.Start, right.span.Start)
}

// overlapsNextFile takes files in the order of compareFileStarts.
func overlapsNextFile(file, next dataFile) bool { return file.span.Contains(next.span.Start) }

// checkCoverage requires every key of spans to be in exactly one file.
func checkCoverage(files []dataFile, spans []kv.Span) error {
	gaps, err := listGaps(files, spans)
	if err == nil && len(gaps) > 0 {
		err = fmt.Errorf("the backup is incomplete: no data file covers the keys from start=%.80q to end=%.80q", gaps[0].Start, gaps[0].End)
	}
	return err
}

// listGaps sorts files and returns the parts of spans that none covers.
func listGaps(files []dataFile, spans []kv.Span) (gaps []kv.Span, err error) {
	addGap := func(uncovered kv.Span) {
		for _, span := range spans {
			if gap := span.Intersect(uncovered); !gap.IsEmpty() {
				gaps = append(gaps, gap)
			}
		}
	}
	slices.SortFunc(files, compareFileStarts)
	var coveredEnd []byte
	for index, file := range files {
		if index > 0 && overlapsNextFile(files[index-1], file) {
			return nil, fmt.Errorf("file=%s and file=%s both cover key=%.80q", getDataFileName(files[index-1].number), getDataFileName(file.number), file.span.Start)
		}
		if !bytes.Equal(coveredEnd, file.span.Start) {
			addGap(kv.Span{Start: coveredEnd, End: file.span.Start})
		}
		coveredEnd = file.span.End
	}
	if len(files) == 0 || len(coveredEnd) > 0 {
		addGap(kv.Span{Start: coveredEnd})
	}
	return gaps, nil
}
