package control

import (
	"bytes"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
)

const (
	// DirectoryRecordTag is the first byte of a directoryRecord. It differs from those of the log's other records.
	DirectoryRecordTag = 0x44
	// maxLoggedChangeBytes bounds the delay of the log's next sync. Larger changes wait for a flush instead.
	maxLoggedChangeBytes = 1 << 20
)

// directoryRecord keeps adopted changes in the shared log until the store flushes them. It precedes
// the records of their effects, so no restart retains an effect without its change.
type directoryRecord struct{ changes [][]byte }

func (r *directoryRecord) Code(c *codec.Codec) {
	c.Version("directory record", DirectoryRecordTag)
	c.BytesSlice(&r.changes)
}

// logChanges follows the adoption of changes, and precedes their publication.
func (c *DirectoryCache) logChanges(changes [][]byte) {
	byteCount := 0
	for _, change := range changes {
		byteCount += len(change)
	}
	if byteCount > maxLoggedChangeBytes {
		c.unloggedVersion = c.committed.Version
	} else {
		c.config.AppendLog(codec.Append(nil, &directoryRecord{changes}))
	}
}

// ReplayRecord takes the next record of the shared log that starts with DirectoryRecordTag. Its changes
// take effect once the loop runs, because the replay compares the replicas' records with the store's directory.
func (c *DirectoryCache) ReplayRecord(data []byte) error {
	var record directoryRecord
	if err := codec.Decode(bytes.Clone(data), &record); err != nil {
		return err
	}
	if len(c.replayedChanges) == 0 {
		c.loop.Post(func() {
			if len(c.storeChanges(c.replayedChanges, false)) > 0 {
				c.publishCommitted()
			}
			c.replayedChanges = nil
		})
	}
	c.replayedChanges = append(c.replayedChanges, record.changes...)
	return nil
}
