package mvcc

import (
	"fmt"

	"github.com/lemonfield-pay/parakv/internal/codec"
)

// chunkRow is a Pebble key and value. A chunk is either empty or a header and
// a sequence of rows.
type chunkRow struct {
	key, value []byte
}

func codeChunkHeader(c *codec.Codec) { c.Version("chunk", formatVersion) }

// Code implements codec.Value.
func (r *chunkRow) Code(c *codec.Codec) {
	c.Bytes(&r.key)
	c.Bytes(&r.value)
}

func (r *chunkRow) validateEncoding() error {
	row, err := decodeRowKey(r.key)
	switch {
	case err != nil:
	case row.space == keyspaceOutcome:
		_, err = decodeOutcome(r.value)
	default:
		_, err = decodeVersion(row.timestamp, r.value)
	}
	return err
}

// decodeChunk returns rows that alias chunk. Its error matches
// codec.ErrMalformed and not ErrCorrupt, because the store is intact.
func decodeChunk(chunk []byte) ([]chunkRow, error) {
	if len(chunk) == 0 {
		return nil, nil
	}
	decoder := codec.NewDecoder(chunk)
	codeChunkHeader(decoder)
	var rows []chunkRow
	for len(decoder.Buffer()) > 0 {
		var row chunkRow
		row.Code(decoder)
		if err := row.validateEncoding(); err != nil {
			decoder.Fail("row_index=%d: %v", len(rows), err)
		}
		rows = append(rows, row)
	}
	return rows, decoder.Err()
}

// Import buffers the rows of a chunk from Exporter.ReadChunk. If the chunk is
// malformed, it buffers none.
func (s *Session) Import(chunk []byte) error {
	rows, err := decodeChunk(chunk)
	if err != nil {
		return fmt.Errorf("import chunk with chunk_bytes=%d: %w", len(chunk), err)
	}
	for _, row := range rows {
		s.batch.putRow(row.key, row.value)
	}
	return nil
}
