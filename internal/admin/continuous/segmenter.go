package continuous

import (
	"sync"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/backup"
)

// segmenter divides a feed into adjacent segments. Its methods may be called from any goroutine.
type segmenter struct {
	// emit receives the segments in order. While it blocks, so does the feed.
	emit func(*draft)

	mutex sync.Mutex
	next  *draft
}

// newSegmenter continues at the recovery point of m.
func newSegmenter(m *manifest, emit func(*draft)) *segmenter {
	return &segmenter{emit: emit, next: newDraft(m.BackupID, m.NextSegment, m.RecoveryPoint)}
}

func newDraft(backupID backup.ID, number uint64, after client.Timestamp) *draft {
	return &draft{segmentHeader: segmentHeader{backupID: backupID, number: number, after: after, through: after}}
}

func (s *segmenter) addEvent(event *client.ChangeEvent) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.next.appendEvent(event)
	if s.next.isFull() {
		s.emitNext()
	}
}

// endSegment emits a segment if the feed has advanced since the last one.
func (s *segmenter) endSegment() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.next.through > s.next.after {
		s.emitNext()
	}
}

func (s *segmenter) emitNext() {
	ended := s.next
	s.next = newDraft(ended.backupID, ended.number+1, ended.through)
	s.emit(ended)
}
