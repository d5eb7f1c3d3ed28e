package mvcc

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

// chunkHeader starts a chunk that is not empty. Items follow it.
type chunkHeader struct {
	// horizons are the exporter's.
	horizons Horizons
	// listedBelow is a timestamp below which the exporter once had every version.
	listedBelow hlc.Timestamp
}

// Code implements codec.Value.
func (h *chunkHeader) Code(c *codec.Codec) {
	c.Version("chunk", formatVersion)
	h.horizons.Code(c)
	codec.Uint(c, &h.listedBelow)
}

// keyList is the sorted keys of span that exist at the history horizon. So if an
// unlisted key once had a version below that, the key was deleted.
type keyList struct {
	span kv.Span
	keys [][]byte
	// oldLocks lower chunkHeader.listedBelow for their keys.
	oldLocks []lockedKey
}

type lockedKey struct {
	key           []byte
	lockTimestamp hlc.Timestamp
}

// chunkItem is a Pebble key and value, or a keyList.
type chunkItem struct {
	key, value []byte
	list       *keyList
}

// Code implements codec.Value.
func (i *chunkItem) Code(c *codec.Codec) {
	if c.Bytes(&i.key); len(i.key) > 0 {
		c.Bytes(&i.value)
		return
	}
	if c.IsDecoding() {
		i.list = &keyList{}
	}
	i.list.span.Code(c)
	c.BytesSlice(&i.list.keys)
	codec.Slice(c, &i.list.oldLocks, func(lock *lockedKey, c *codec.Codec) {
		c.Bytes(&lock.key)
		codec.Fixed(c, &lock.lockTimestamp)
	})
}

func (i *chunkItem) validateEncoding() error {
	if i.list != nil {
		if i.list.span.IsEmpty() || !slices.IsSortedFunc(i.list.keys, bytes.Compare) {
			return fmt.Errorf("the key list with start=%.200q and end=%.200q has an empty span or unsorted keys", i.list.span.Start, i.list.span.End)
		}
		return nil
	}
	row, err := rowcodec.DecodeRowKey(i.key)
	switch {
	case err != nil:
	case row.Space == rowcodec.KeyspaceOutcome:
		_, err = rowcodec.DecodeOutcome(i.value)
	case row.Space == rowcodec.KeyspaceChange:
		_, err = rowcodec.DecodeChange(row, i.value)
	default:
		_, err = rowcodec.DecodeVersion(row.Timestamp, i.value)
	}
	return err
}

// decodeChunk returns items that alias chunk. Its error matches
// codec.ErrMalformed and not ErrCorrupt, because the store is intact.
func decodeChunk(chunk []byte) (header chunkHeader, items []chunkItem, err error) {
	if len(chunk) == 0 {
		return header, nil, nil
	}
	decoder := codec.NewDecoder(chunk)
	header.Code(decoder)
	for len(decoder.Buffer()) > 0 {
		var item chunkItem
		item.Code(decoder)
		if err := item.validateEncoding(); err != nil {
			decoder.Fail("item_index=%d: %v", len(items), err)
		}
		items = append(items, item)
	}
	return header, items, decoder.Err()
}
