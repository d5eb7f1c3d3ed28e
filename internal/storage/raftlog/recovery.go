package raftlog

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
)

// loadManifest returns the manifest, which it creates in a directory without a
// log, and removes the segments that the manifest does not list.
func loadManifest(d directory) (manifest, error) {
	if err := d.create(); err != nil {
		return manifest{}, err
	}
	present, err := d.listSegments()
	if err != nil {
		return manifest{}, err
	}
	data, _, err := d.readDurably(manifestName, math.MaxInt64)
	if errors.Is(err, os.ErrNotExist) {
		if len(present) > 0 {
			return manifest{}, fmt.Errorf("%w: segment_count=%d but the manifest is missing", ErrCorrupt, len(present))
		}
		var logID [8]byte
		rand.Read(logID[:])
		created := manifest{logID: binary.LittleEndian.Uint64(logID[:])}
		return created, d.writeManifest(created)
	}
	if err != nil {
		return manifest{}, err
	}
	loaded, err := decodeManifest(data)
	if err != nil {
		return manifest{}, err
	}
	for _, number := range loaded.segments {
		if !slices.Contains(present, number) {
			return manifest{}, fmt.Errorf("%w: segment=%s is missing", ErrCorrupt, number.formatName())
		}
	}
	for _, number := range present {
		if !slices.Contains(loaded.segments, number) {
			if err := d.removeSegment(number); err != nil {
				return manifest{}, err
			}
		}
	}
	return loaded, nil
}

// recovery reads the segments of a manifest in order and finds the log's end.
type recovery struct {
	directory        directory
	logID            uint64
	lastLegacyNumber segmentNumber
	segmentBytes     int64
	replay           func(record []byte) error
	// The buffers are reused, because the page faults of new memory cost more than the replay.
	segmentBuffer, batchBuffer []byte

	segments    []*segment
	activeIndex int
	nextStart   Position // of the next batch
	end         Position // of the last replayed record
	// lastBatches are the last two replayed batches, in order.
	lastBatches [2]batchID
	tornHeaders []extent
	// damagedTails follow the last valid batch, and a power loss cannot explain them.
	damagedTails []extent
}

type extent struct {
	number              segmentNumber
	offset, lengthBytes int
}

// recoverSegments replays the log and erases a torn batch at its end.
func recoverSegments(d directory, m manifest, segmentBytes int64, replay func(record []byte) error) (*recovery, error) {
	r := &recovery{directory: d, logID: m.logID, lastLegacyNumber: m.lastLegacyNumber, segmentBytes: segmentBytes, replay: replay, nextStart: m.start}
	for index, number := range m.segments {
		if err := r.readSegment(index, number); err != nil {
			return nil, fmt.Errorf("segment=%s: %w", number.formatName(), err)
		}
	}
	if r.end < m.start {
		return nil, fmt.Errorf("%w: the oldest retained batch at position=%d is invalid", ErrCorrupt, m.start)
	}
	if len(r.damagedTails) > 0 || r.isTruncated() {
		if err := d.markDamaged(); err != nil {
			return nil, err
		}
	}
	// A later write could otherwise supply the missing blocks of the torn batch.
	d.isDirect = false // The buffer is not aligned.
	for _, erased := range slices.Concat(r.tornHeaders, r.damagedTails) {
		file, err := d.openSegment(erased.number)
		if err != nil {
			return nil, err
		}
		if err := errors.Join(writeDurably(file, fillWithEmptySectors(make([]byte, erased.lengthBytes)), int64(erased.offset)), file.Close()); err != nil {
			return nil, err
		}
	}
	for _, s := range r.segments {
		if s.number <= m.lastLegacyNumber {
			s.sizeBytes = 0 // It takes no batch and is not recycled.
		}
	}
	return r, nil
}

func (r *recovery) readSegment(index int, number segmentNumber) error {
	// Only the active segment's successor can continue the log. In a later
	// segment, the first header suffices to show that the log went on.
	mayContinue := index <= r.activeIndex+1
	maxBytes := int64(blockBytes)
	if mayContinue {
		maxBytes = math.MaxInt64
	}
	data, sizeBytes, err := r.directory.readIntoBuffer(number.formatName(), maxBytes, r.segmentBuffer)
	if err != nil {
		return err
	}
	r.segmentBuffer = data
	current := &segment{number: number, sizeBytes: sizeBytes, start: r.nextStart, fileID: r.directory.readSegmentFileID(number)}
	r.segments = append(r.segments, current)
	for offset := 0; offset < len(data); {
		header, found := decodeBatchHeader(data[offset:], r.logID)
		if !found || header.start < r.nextStart {
			offset += blockBytes
			continue
		}
		if !mayContinue || header.start != r.nextStart || header.start != current.start+Position(offset) {
			return fmt.Errorf("%w: expected a batch at position=%d, after the last one of segment=%s, but the next one has position=%d and offset=%d",
				ErrCorrupt, r.nextStart, r.segments[r.activeIndex].number.formatName(), header.start, offset)
		}
		batch, batchBytes := data[offset:], header.limitBatchBytes(len(data))
		storedBytes := roundUpToBlock(batchBytes)
		if number > r.lastLegacyNumber {
			r.batchBuffer = decodeSectors(r.batchBuffer, batch, batchBytes)
			batch, storedBytes = r.batchBuffer, countStoredBytes(batchBytes)
		}
		body, intact := decodeBody(batch, header)
		if !intact {
			r.tornHeaders = append(r.tornHeaders, extent{number, offset, blockBytes})
			offset += blockBytes
			continue
		}
		if err := r.replayBatch(body); err != nil {
			return err
		}
		r.activeIndex, current.end, r.damagedTails = index, r.end, nil
		r.lastBatches = [2]batchID{r.lastBatches[1], makeBatchID(r.end, header.bodyChecksum)}
		r.nextStart += Position(storedBytes)
		offset += storedBytes
	}
	if offset := int(r.nextStart - current.start); mayContinue && r.isDamagedTail(number, data, offset) {
		r.damagedTails = append(r.damagedTails, extent{number, offset, roundUpToBlock(len(data) - offset)})
	}
	return nil
}

func (r *recovery) replayBatch(body []byte) error {
	r.end = r.nextStart + Position(batchHeaderBytes+len(body))
	for len(body) > 0 {
		record, remainder, err := decodeRecord(body)
		if err != nil {
			return err
		}
		if err := r.replay(record); err != nil {
			return err
		}
		body = remainder
	}
	return nil
}
