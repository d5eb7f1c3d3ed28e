package backup

import (
	"bytes"
	"fmt"
	"iter"
	"math"
	"slices"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/admin/bulk"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

const (
	// MaxPartCount limits the processes of one backup or restore.
	MaxPartCount = parakvv1.MaxRestorePartCount
	// spansPerPart gives each part a share of every region of the key space, since regions differ in size.
	spansPerPart = 8
)

// Part selects the share of one of Count processes. Number starts at 1. The zero value is the whole job.
type Part struct{ Number, Count int }

func (p Part) isWhole() bool { return p.Count <= 1 }

// ownsIndex assigns the items of a sequence to the parts in turn.
func (p Part) ownsIndex(index int) bool { return p.isWhole() || index%p.Count == p.Number-1 }

// storedPart is the result of one part of a backup. It never changes once it is complete.
type storedPart struct {
	IsComplete bool `json:"complete"`
	// FileNumbers are ascending pairs of a first and a last number, in steps of the part count.
	FileNumbers [][2]int `json:"file_numbers,omitempty"`
	bulk.Totals
}

func makeStoredPart(files []dataFile, partCount int) storedPart {
	part := storedPart{IsComplete: true}
	for _, file := range slices.SortedFunc(slices.Values(files), func(left, right dataFile) int { return left.number - right.number }) {
		part.AddTotals(file.Totals)
		if last := len(part.FileNumbers) - 1; last >= 0 && part.FileNumbers[last][1]+partCount == file.number {
			part.FileNumbers[last][1] = file.number
		} else {
			part.FileNumbers = append(part.FileNumbers, [2]int{file.number, file.number})
		}
	}
	return part
}

func (p *storedPart) hasFile(number int) bool {
	return slices.ContainsFunc(p.FileNumbers, func(pair [2]int) bool { return pair[0] <= number && number <= pair[1] })
}

// iterateFileNumbers yields the files of the complete parts, in an order that all processes share.
func (m *storedManifest) iterateFileNumbers() iter.Seq[int] {
	return func(yield func(int) bool) {
		for _, part := range m.Parts {
			for _, pair := range part.FileNumbers {
				for number := pair[0]; number <= pair[1]; number += len(m.Parts) {
					if !yield(number) {
						return
					}
				}
			}
		}
	}
}

// listSpans returns the spans that part must cover.
func (m *storedManifest) listSpans(part Part) (spans []kv.Span) {
	var start []byte
	for index, end := range append(slices.Clip(m.Boundaries), nil) {
		if part.ownsIndex(index) {
			spans = append(spans, kv.Span{Start: start, End: end})
		}
		start = end
	}
	return spans
}

func (m *storedManifest) listUnfinishedParts() (numbers []int) {
	for index, part := range m.Parts {
		if !part.IsComplete {
			numbers = append(numbers, index+1)
		}
	}
	return numbers
}

// summarizeParts returns the summary that follows from the parts.
func (m *storedManifest) summarizeParts() Manifest {
	summary := Manifest{Identity: m.Identity, IsComplete: len(m.listUnfinishedParts()) == 0}
	if !summary.IsComplete {
		return summary
	}
	for _, part := range m.Parts {
		summary.AddTotals(part.Totals)
		for _, pair := range part.FileNumbers {
			summary.FileCount += (pair[1]-pair[0])/len(m.Parts) + 1
		}
	}
	return summary
}

func (m *storedManifest) validateParts() error {
	if len(m.Parts) < 1 || len(m.Parts) > MaxPartCount {
		return fmt.Errorf("part_count=%d, expected 1 to %d", len(m.Parts), MaxPartCount)
	}
	var previousBoundary []byte
	for _, boundary := range m.Boundaries {
		if bytes.Compare(previousBoundary, boundary) >= 0 {
			return fmt.Errorf("boundary=%.80q is out of order", boundary)
		}
		previousBoundary = boundary
	}
	for index, part := range m.Parts {
		previousNumber := 0
		for _, pair := range part.FileNumbers {
			if pair[0] <= previousNumber || pair[1] < pair[0] || pair[1] > math.MaxInt32 || (pair[0]-1)%len(m.Parts) != index {
				return fmt.Errorf("part=%d has the invalid file_numbers=%v", index+1, pair)
			}
			previousNumber = pair[1]
		}
	}
	if summary := m.summarizeParts(); summary != m.Manifest {
		return fmt.Errorf("its parts add up to complete=%t file_count=%d row_count=%d byte_count=%d, unlike its summary",
			summary.IsComplete, summary.FileCount, summary.RowCount, summary.ByteCount)
	}
	return nil
}
