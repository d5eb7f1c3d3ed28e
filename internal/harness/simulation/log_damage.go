package simulation

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The layout of the shared log, as in internal/storage/raftlog.
const (
	logBlockBytes       = 4096
	logBatchHeaderBytes = 32
	manifestLogIDOffset = 8
)

type logBatch struct {
	path                string
	position            uint64
	offset, lengthBytes int
}

// damageLog damages a random byte of the batch that precedes
// laterBatchCount others, or of the oldest batch.
func (h *Host) damageLog(kind DiskFault, laterBatchCount int) {
	batches, err := h.disk.listLogBatches()
	if err == nil && len(batches) > 0 {
		batch := batches[max(0, len(batches)-1-laterBatchCount)]
		h.cluster.tracer.writeLine("%v damage log kind=%s batch=%+v", h, kind, batch)
		err = h.disk.damageBatch(h.cluster.random, kind, batch)
	}
	if err != nil {
		h.cluster.recordFailure("damage the log of %v: %w", h, err)
	}
}

func (d Disk) damageBatch(r random, kind DiskFault, batch logBatch) error {
	data, err := readFile(d.log, batch.path)
	if err != nil {
		return err
	}
	offset := min(batch.offset+r.IntN(batch.lengthBytes), len(data)-1)
	if data[offset] ^= 1 << r.IntN(8); kind == DiskTruncation {
		data = data[:offset]
	} else if kind == DiskZeroing {
		clear(data[offset/sectorBytes*sectorBytes:])
	}
	file, err := d.log.Create(batch.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	directory, openErr := d.log.OpenDir(logDirectory)
	if err := errors.Join(err, openErr, file.Sync(), file.Close()); err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// listLogBatches returns the batches in the order of their positions.
func (d Disk) listLogBatches() (batches []logBatch, err error) {
	if d.nodeID == 0 {
		return nil, nil
	}
	names, listErr := d.log.List(logDirectory)
	manifest, err := readFile(d.log, d.log.PathJoin(logDirectory, "MANIFEST"))
	if err := errors.Join(listErr, err); err != nil {
		return nil, err
	}
	logID := binary.LittleEndian.Uint64(manifest[manifestLogIDOffset:])
	for _, name := range names {
		path := d.log.PathJoin(logDirectory, name)
		data, err := readFile(d.log, path)
		if err != nil {
			return nil, err
		}
		for offset := 0; strings.HasSuffix(name, ".segment") && offset+logBatchHeaderBytes <= len(data); offset += logBlockBytes {
			if header := data[offset:]; binary.LittleEndian.Uint64(header) == logID {
				batches = append(batches, logBatch{path, binary.LittleEndian.Uint64(header[8:]), offset, logBatchHeaderBytes + int(binary.LittleEndian.Uint64(header[16:]))})
			}
		}
	}
	slices.SortFunc(batches, func(left, right logBatch) int { return cmp.Compare(left.position, right.position) })
	return batches, nil
}

func readFile(fs vfs.FS, path string) ([]byte, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(file)
	return data, errors.Join(err, file.Close())
}
