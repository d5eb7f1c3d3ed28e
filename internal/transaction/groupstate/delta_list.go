package groupstate

import (
	"slices"
	"sort"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/int128"
	"github.com/lemonfield-pay/parakv/internal/base/queue"
)

// A chunk or tail is split in half when it reaches maxChunkDeltaCount.
const maxChunkDeltaCount = 2048

type delta struct {
	timestamp hlc.Timestamp
	amount    int128.Int
}

// deltaChunk is not empty. Its array is immutable, so clones of a list share it.
type deltaChunk struct {
	deltas []delta
	sum    int128.Int
}

// deltaList holds deltas in ascending order of timestamp. Only its encoding
// visits more than the chunk headers and the deltas of one chunk.
type deltaList struct {
	chunks []deltaChunk
	// tail follows the chunks, and is empty only if the list is.
	tail  []delta
	count int
	sum   int128.Int
}

func makeDeltaChunk(deltas []delta) deltaChunk {
	return deltaChunk{deltas: deltas, sum: sumAmounts(deltas)}
}

// sumAmounts may wrap around. The sum of a base and a prefix of its deltas is still exact.
func sumAmounts(deltas []delta) (sum int128.Int) {
	for _, d := range deltas {
		sum = sum.Add(d.amount)
	}
	return sum
}

func countDeltasThrough(deltas []delta, through hlc.Timestamp) int {
	return sort.Search(len(deltas), func(index int) bool { return deltas[index].timestamp > through })
}

// listFirstDeltas returns a prefix of the list, which is empty only if the list is.
func (l *deltaList) listFirstDeltas() []delta {
	if len(l.chunks) > 0 {
		return l.chunks[0].deltas
	}
	return l.tail
}

// getFirstTimestamp returns hlc.MaxTimestamp for an empty list.
func (l *deltaList) getFirstTimestamp() hlc.Timestamp {
	if l.count == 0 {
		return hlc.MaxTimestamp
	}
	return l.listFirstDeltas()[0].timestamp
}

// getLastTimestamp requires a list that is not empty.
func (l *deltaList) getLastTimestamp() hlc.Timestamp { return l.tail[len(l.tail)-1].timestamp }

func (l *deltaList) insertDelta(added delta) {
	l.count, l.sum = l.count+1, l.sum.Add(added.amount)
	if len(l.chunks) == 0 || added.timestamp >= l.tail[0].timestamp {
		if l.tail = slices.Insert(l.tail, countDeltasThrough(l.tail, added.timestamp), added); len(l.tail) == maxChunkDeltaCount {
			l.chunks = append(l.chunks, makeDeltaChunk(slices.Clone(l.tail[:maxChunkDeltaCount/2])))
			l.tail = slices.Delete(l.tail, 0, maxChunkDeltaCount/2)
		}
		return
	}
	index := sort.Search(len(l.chunks)-1, func(index int) bool { return l.chunks[index+1].deltas[0].timestamp > added.timestamp })
	shared := l.chunks[index].deltas
	position := countDeltasThrough(shared, added.timestamp)
	deltas := slices.Concat(shared[:position], []delta{added}, shared[position:])
	if len(deltas) == maxChunkDeltaCount {
		l.chunks = slices.Insert(l.chunks, index+1, makeDeltaChunk(deltas[maxChunkDeltaCount/2:]))
		deltas = deltas[:maxChunkDeltaCount/2]
	}
	l.chunks[index] = makeDeltaChunk(deltas)
}

// removeFirstDeltas removes a prefix of listFirstDeltas.
func (l *deltaList) removeFirstDeltas(count int) {
	first := l.listFirstDeltas()
	sum := sumAmounts(first[:count])
	switch l.count, l.sum = l.count-count, l.sum.Subtract(sum); {
	case len(l.chunks) == 0:
		l.chunks, l.tail = nil, queue.Delete(l.tail, 0, count)
	case count == len(first):
		l.chunks = queue.Delete(l.chunks, 0, 1)
	default:
		l.chunks[0] = deltaChunk{deltas: first[count:], sum: l.chunks[0].sum.Subtract(sum)}
	}
}

// sumThrough returns the sum of the deltas up to a timestamp, of which there must be one, and the timestamp of the last.
// It starts at the end, because most reads are recent.
func (l *deltaList) sumThrough(through hlc.Timestamp) (sum int128.Int, last hlc.Timestamp) {
	sum, deltas := l.sum, l.tail
	if deltas[0].timestamp > through {
		sum = sum.Subtract(sumAmounts(deltas))
		index := len(l.chunks) - 1
		for ; l.chunks[index].deltas[0].timestamp > through; index-- {
			sum = sum.Subtract(l.chunks[index].sum)
		}
		deltas = l.chunks[index].deltas
	}
	count := countDeltasThrough(deltas, through)
	return sum.Subtract(sumAmounts(deltas[count:])), deltas[count-1].timestamp
}

func (l *deltaList) cloneList() deltaList {
	return deltaList{chunks: slices.Clone(l.chunks), tail: slices.Clone(l.tail), count: l.count, sum: l.sum}
}

func (d *delta) code(c *codec.Codec) {
	codec.Fixed(c, &d.timestamp)
	c.WideInt(&d.amount)
}

// code decodes only into an empty list.
func (l *deltaList) code(c *codec.Codec) {
	count := uint64(l.count)
	if codec.Uint(c, &count); c.IsDecoding() {
		for ; count > 0 && c.Err() == nil; count-- {
			var decoded delta
			decoded.code(c)
			l.insertDelta(decoded)
		}
		return
	}
	l.visitDeltas(func(d delta) { d.code(c) })
}

func (l *deltaList) countEncodedBytes() (byteCount int) {
	var encoder codec.Codec
	l.visitDeltas(func(d delta) {
		encoder.Reset(encoder.Buffer()[:0])
		d.code(&encoder)
		byteCount += len(encoder.Buffer())
	})
	return byteCount
}

func (l *deltaList) visitDeltas(visit func(delta)) {
	for _, chunk := range append(slices.Clip(l.chunks), deltaChunk{deltas: l.tail}) {
		for _, d := range chunk.deltas {
			visit(d)
		}
	}
}
