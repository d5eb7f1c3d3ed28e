package leaseholder

import (
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// A caller limits its reads with wire.Read.IsBulk. The large results of other reads have a budget, beyond which
// the caller's router must repeat them with that flag. Otherwise a burst would overflow the links to the coordinators.

const (
	// A result is large above 1/largeResultDivisor of a piece.
	largeResultDivisor = 16
	// An event loop earns a piece of such results per largeResultPieceTime, which is 32 MiB/s, and saves up to 16 MiB.
	largeResultPieceTime = time.Second / 64
	largeResultBurstTime = 32 * largeResultPieceTime
)

// IsLargeResult reports whether a burst of reads with valueBytes each is refused.
func IsLargeResult(valueBytes, pieceBytes int) bool {
	return valueBytes > pieceBytes/largeResultDivisor
}

func (l *Leaseholder) countLargeResult(read *wire.Read, result *wire.ReadResult) {
	valueBytes := 0
	for index := range result.Versions {
		valueBytes += len(result.Versions[index].Value)
	}
	if !read.IsBulk && IsLargeResult(valueBytes, l.Context.PieceBytes) {
		l.largeResultsPaidAt = max(l.largeResultsPaidAt, l.Context.Now) + largeResultPieceTime*time.Duration(valueBytes)/time.Duration(l.Context.PieceBytes)
	}
}

// mustRefuseLargeRead estimates the result from the resolved versions, which it does not copy. A read that has waited or begun continues.
func (l *Leaseholder) mustRefuseLargeRead(r *request, read *wire.Read) bool {
	if l.largeResultsPaidAt-l.Context.Now < largeResultBurstTime || !read.IsRefusable(r.caller.GetCallID()) || r.hasWaited || r.pieces != nil {
		return false
	}
	at, valueBytes := read.Timestamp, 0
	if read.Fresh {
		at = hlc.MaxTimestamp
	}
	for index := 0; index < len(read.Keys) && !IsLargeResult(valueBytes, l.Context.PieceBytes); index++ {
		valueBytes += len(l.state.PeekVersion(read.Keys[index], at).Value)
	}
	l.readBudget.addBytes(l.Context.Now, valueBytes)
	return IsLargeResult(valueBytes, l.Context.PieceBytes)
}
