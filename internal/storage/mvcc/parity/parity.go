package parity

import (
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/tablefs"
)

const (
	parityFormatVersion = 1
	SectorBytes         = 512
	// A table has one parity sector per sectorsPerStripe, and at least MinStripeCount.
	sectorsPerStripe = 64
	MinStripeCount   = 64
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// tableParity locates and corrects the damaged sectors of a table. Sector i belongs
// to stripe i modulo the stripe count, so adjacent sectors are in different stripes.
// One sector of each stripe can be recomputed.
type tableParity struct {
	tableBytes int64
	// checksums has the CRC-32C of each sector, and stripes the XOR of each stripe.
	checksums, stripes []byte
}

// sectorPatch is the original content of a damaged sector.
type sectorPatch struct {
	index   int
	content []byte
}

func computeParitySizes(tableBytes int64) (checksumBytes, stripeBytes int64) {
	sectorCount := (tableBytes-1)/SectorBytes + 1
	return sectorCount * crc32.Size, min(sectorCount, max(sectorCount/sectorsPerStripe, MinStripeCount)) * SectorBytes
}

// visitSectors reads tableBytes from table. Only the last sector may be short.
func visitSectors(table io.ReaderAt, tableBytes int64, visit func(index int, sector []byte)) error {
	buffer, index := tablefs.BufferPool.Grow(nil, int(min(tableBytes, tablefs.PieceBytes))), 0
	defer tablefs.BufferPool.Free(buffer)
	for offset := int64(0); offset < tableBytes; offset += tablefs.PieceBytes {
		piece := buffer[:min(tableBytes-offset, tablefs.PieceBytes)]
		if err := tablefs.ReadFullAt(table, piece, offset); err != nil {
			return err
		}
		for sector := range slices.Chunk(piece, SectorBytes) {
			visit(index, sector)
			index++
		}
	}
	return nil
}

func computeParity(table io.ReaderAt, tableBytes int64) (*tableParity, error) {
	checksumBytes, stripeBytes := computeParitySizes(tableBytes)
	p := &tableParity{tableBytes: tableBytes, checksums: tablefs.BufferPool.Grow(nil, int(checksumBytes))}
	p.stripes = tablefs.BufferPool.Grow(nil, int(stripeBytes))[:stripeBytes]
	clear(p.stripes)
	return p, visitSectors(table, tableBytes, func(index int, sector []byte) {
		p.checksums = binary.BigEndian.AppendUint32(p.checksums, crc32.Checksum(sector, castagnoliTable))
		addToStripe(p.stripes, index, sector)
	})
}

func getStripe(stripes []byte, sectorIndex int) []byte {
	return stripes[sectorIndex*SectorBytes%len(stripes):][:SectorBytes]
}

func addToStripe(stripes []byte, sectorIndex int, sector []byte) {
	stripe := getStripe(stripes, sectorIndex)
	subtle.XORBytes(stripe, stripe, sector)
}

func (p *tableParity) isSectorIntact(index int, sector []byte) bool {
	return crc32.Checksum(sector, castagnoliTable) == binary.BigEndian.Uint32(p.checksums[index*crc32.Size:])
}

// computePatches returns nothing for an intact table. The error matches ErrCorrupt
// if a sector cannot be recomputed.
func (p *tableParity) computePatches(table io.ReaderAt) (patches []sectorPatch, err error) {
	// Without its intact sectors, the XOR of a stripe is the original of the damaged one.
	remainders := slices.Clone(p.stripes)
	err = visitSectors(table, p.tableBytes, func(index int, sector []byte) {
		if p.isSectorIntact(index, sector) {
			addToStripe(remainders, index, sector)
		} else {
			patches = append(patches, sectorPatch{index: index, content: getStripe(remainders, index)[:len(sector)]})
		}
	})
	if err != nil {
		return nil, err
	}
	for _, patch := range patches {
		if !p.isSectorIntact(patch.index, patch.content) {
			return nil, fmt.Errorf("%w: the parity cannot correct sector_index=%d with damaged_sector_count=%d", rowcodec.ErrCorrupt, patch.index, len(patches))
		}
	}
	return patches, nil
}

// Code implements codec.Value.
func (p *tableParity) Code(c *codec.Codec) {
	c.Version("table parity", parityFormatVersion)
	codec.Int(c, &p.tableBytes)
	c.Bytes(&p.checksums)
	c.Bytes(&p.stripes)
}

// computeChecksumsOffset returns the size of what Code writes before the checksums.
func computeChecksumsOffset(tableBytes int64) int64 {
	checksumBytes, _ := computeParitySizes(tableBytes)
	header := append(make([]byte, 0, 1+2*binary.MaxVarintLen64), parityFormatVersion)
	return int64(len(binary.AppendUvarint(binary.AppendVarint(header, tableBytes), uint64(checksumBytes))))
}

func encodeParity(p *tableParity) []byte {
	const maxHeaderBytes = 64
	encoded := codec.Append(tablefs.BufferPool.Grow(nil, maxHeaderBytes+len(p.checksums)+len(p.stripes)), p)
	return binary.BigEndian.AppendUint32(encoded, crc32.Checksum(encoded, castagnoliTable))
}

func decodeParity(encoded []byte) (*tableParity, error) {
	end := len(encoded) - crc32.Size
	if end < 0 || crc32.Checksum(encoded[:end], castagnoliTable) != binary.BigEndian.Uint32(encoded[end:]) {
		return nil, errors.New("the parity file fails its checksum")
	}
	p := &tableParity{}
	if err := codec.Decode(encoded[:end], p); err != nil {
		return nil, err
	}
	if checksumBytes, stripeBytes := computeParitySizes(p.tableBytes); p.tableBytes < 1 || int64(len(p.checksums)) != checksumBytes || int64(len(p.stripes)) != stripeBytes {
		return nil, fmt.Errorf("checksum_bytes=%d and stripe_bytes=%d do not fit table_bytes=%d", len(p.checksums), len(p.stripes), p.tableBytes)
	}
	return p, nil
}
