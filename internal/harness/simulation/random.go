package simulation

import (
	"math"
	"math/rand/v2"
	"time"
)

// Each consumer has its own stream of a seed, so that a change to one of them
// does not change the samples of the others.
const (
	streamScenario = iota + 1
	streamCluster
	streamFaults
	streamWorkload
	streamLayoutScenario
	streamLayoutChanges
	streamOperator
	streamFeedScenario
	streamFeedConsumers
	streamVerification
	streamDeletions
	streamInitialVersion
)

type random struct{ *rand.Rand }

func newRandom(seed, stream uint64) random {
	// PCG mixes consecutive seeds poorly in its first outputs.
	mixer := rand.New(rand.NewChaCha8([32]byte{byte(stream)}))
	return random{rand.New(rand.NewPCG(seed*(mixer.Uint64()|1), mixer.Uint64()^seed))}
}

func (r random) sampleChance(probability float64) bool { return r.Float64() < probability }

// sampleInteger returns a value from lowest to highest, both inclusive.
func (r random) sampleInteger(lowest, highest int) int { return lowest + r.IntN(highest-lowest+1) }

// sampleDuration is log-uniform, so that every order of magnitude is as likely.
func (r random) sampleDuration(lowest, highest time.Duration) time.Duration {
	return time.Duration(float64(lowest) * math.Pow(float64(highest)/float64(lowest), r.Float64()))
}

func sampleElement[T any](r random, elements ...T) T { return elements[r.IntN(len(elements))] }
