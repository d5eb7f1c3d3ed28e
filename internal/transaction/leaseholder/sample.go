package leaseholder

import "github.com/lemonfield-pay/parakv/internal/network/wire"

// sampleKeys counts the keys of a new request toward the load of their ranges.
func (l *Leaseholder) sampleKeys(body wire.Message) {
	switch body := body.(type) {
	case *wire.Prepare:
		if body.DeletionCause != 0 {
			return // A split would not spread this load, which moves through the keys.
		}
		for index := range body.Writes {
			l.Sampler.ObserveKey(body.Writes[index].Key, l.Context.Random)
		}
	case *wire.Read:
		for _, key := range body.Keys {
			l.Sampler.ObserveKey(key, l.Context.Random)
		}
	case *wire.Scan:
		l.Sampler.ObserveKey(body.Span.Start, l.Context.Random)
	}
}
