package rangestatistics

import "math/rand/v2"

const (
	// maxSampleCount bounds the keys that one event loop keeps between two collections.
	maxSampleCount = 8192
	// keyBufferBytes is small, because one kept key keeps its whole buffer alive.
	keyBufferBytes = 1 << 10
)

// Sampler keeps a uniform sample of the keys that requests use, in arrival order.
// The zero value is ready.
type Sampler struct {
	keys [][]byte
	// keyBuffer holds the latest keys. It is never overwritten, because samples refer to it.
	keyBuffer []byte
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
	if s.keys = append(s.keys, s.copyKey(key)); len(s.keys) == maxSampleCount {
		for index := range maxSampleCount / 2 {
			s.keys[index] = s.keys[2*index+random.IntN(2)]
		}
		s.keys, s.shift = s.keys[:maxSampleCount/2], s.shift+1
	}
	// A fixed interval could keep the same position of every transaction.
	s.skipCount = random.IntN(2<<s.shift - 1)
}

func (s *Sampler) copyKey(key []byte) []byte {
	if cap(s.keyBuffer)-len(s.keyBuffer) < len(key) {
		s.keyBuffer = make([]byte, 0, max(keyBufferBytes, len(key)))
	}
	start := len(s.keyBuffer)
	s.keyBuffer = append(s.keyBuffer, key...)
	return s.keyBuffer[start:len(s.keyBuffer):len(s.keyBuffer)]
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
	s.keys = make([][]byte, 0, min(2*len(s.keys), maxSampleCount))
	return sample
}
