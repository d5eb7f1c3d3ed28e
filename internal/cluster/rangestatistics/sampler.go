package rangestatistics

import (
	"bytes"
	"math/rand/v2"
)

// maxSampleCount bounds the keys that one event loop keeps between two collections.
const maxSampleCount = 8192

// Sampler keeps a uniform sample of the keys that requests use, in arrival order.
// The zero value is ready.
type Sampler struct {
	keys [][]byte
	// One key in 1<<shift is kept on average. skipCount keys precede the next.
	shift, skipCount int
}

// Sample is the keys of one period. Each stands for Weight keys.
type Sample struct {
	Keys   [][]byte
	Weight int
}

// ObserveKey counts one use of key.
func (s *Sampler) ObserveKey(key []byte, random *rand.Rand) {
	if s.skipCount--; s.skipCount < 0 {
		s.keepKey(key, random)
	}
}

func (s *Sampler) keepKey(key []byte, random *rand.Rand) {
	if s.keys = append(s.keys, bytes.Clone(key)); len(s.keys) == maxSampleCount {
		for index := range maxSampleCount / 2 {
			s.keys[index] = s.keys[2*index+random.IntN(2)]
		}
		s.keys, s.shift = s.keys[:maxSampleCount/2], s.shift+1
	}
	// A fixed interval could keep the same position of every transaction.
	s.skipCount = random.IntN(2<<s.shift - 1)
}

// TakeSample returns the keys since the previous call.
func (s *Sampler) TakeSample() Sample {
	sample := Sample{Keys: s.keys, Weight: 1 << s.shift}
	if len(s.keys) < maxSampleCount/2 {
		s.shift, s.skipCount = max(s.shift-1, 0), 0
	}
	if len(s.keys) < maxSampleCount/16 {
		s.shift = 0
	}
	s.keys = nil
	return sample
}
