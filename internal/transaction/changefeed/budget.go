package changefeed

import "time"

const (
	// The feeds of a node buffer nodePieceCount pieces in equal shares, and one feed at most maxFeedPieceCount.
	nodePieceCount    = 128
	maxFeedPieceCount = 64
	// A result has at least one change, whatever was requested, and a value can be as large as piecesPerRead pieces.
	piecesPerRead = 2
	// A cursor is read while it has less than a page.
	pagesPerCursor = 2
)

// budgetShare has the limits of invariant F6. Equal shares keep a consumer that has stopped reading from delaying the others.
type budgetShare struct {
	bufferBytes int
	// pageBytes is the size of a read, and readCount the number of reads in progress.
	pageBytes, readCount int
}

func (m *Merger) getShare() budgetShare {
	pieceCount := maxFeedPieceCount
	if m.options.CountFeeds != nil {
		pieceCount = min(max(nodePieceCount/max(m.options.CountFeeds(), 1), piecesPerRead), maxFeedPieceCount)
	}
	bufferBytes := pieceCount * m.options.PieceBytes
	pageBytes := max(min(m.options.PieceBytes, bufferBytes/(pagesPerCursor*len(m.cursors))), 1)
	return budgetShare{bufferBytes: bufferBytes, pageBytes: pageBytes, readCount: pieceCount / piecesPerRead}
}

// countReservedBytes returns the size of the buffered changes, and of the discarded ones that are being read again.
func (m *Merger) countReservedBytes() (byteCount int) {
	for _, c := range m.cursors {
		byteCount += c.countBytes()
		if c.nextReadAt == readInProgress {
			byteCount += c.discardedBytes
		}
	}
	return byteCount
}

// discardExcess keeps invariant F6. It discards the buffers that are needed last, which takes values that are larger than a page.
func (m *Merger) discardExcess(now time.Duration) {
	excessBytes := -m.getShare().bufferBytes
	for _, c := range m.cursors {
		excessBytes += c.countBytes()
	}
	for excessBytes > 0 {
		var latest *cursor
		for _, c := range m.cursors {
			if c.hasHead && c.head.Timestamp > m.position+1 && (latest == nil || c.head.Timestamp > latest.head.Timestamp) {
				latest = c
			}
		}
		if latest == nil {
			return
		}
		excessBytes -= latest.countBytes()
		latest.discardBuffer()
		if latest.nextReadAt != readInProgress {
			latest.nextReadAt = now
		}
	}
}
