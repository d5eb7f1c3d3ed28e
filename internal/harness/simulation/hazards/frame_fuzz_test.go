package hazards

import (
	"math"
	"math/rand/v2"
	"reflect"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
	"github.com/lemonfield-pay/parakv/internal/storage/command/commandtest"
)

// appendFields appends the exported fields of value at any depth.
func appendFields(fields []reflect.Value, value reflect.Value) []reflect.Value {
	switch value.Kind() {
	case reflect.Struct:
		if value.Type() == reflect.TypeFor[command.Decision]() {
			break
		}
		for field, fieldValue := range value.Fields() {
			if field.IsExported() {
				fields = appendFields(fields, fieldValue)
			}
		}
		return fields
	case reflect.Pointer:
		if !value.IsNil() {
			fields = appendFields(fields, value.Elem())
		}
	case reflect.Slice:
		for index := 0; index < value.Len() && value.Type().Elem().Kind() != reflect.Uint8; index++ {
			fields = appendFields(fields, value.Index(index))
		}
	default:
	}
	return append(fields, value)
}

func changeField(random *rand.Rand, field reflect.Value) {
	switch {
	case field.Type() == reflect.TypeFor[command.Decision]():
		// Only the timestamp is encoded.
		timestamp := field.Interface().(command.Decision).CommitTimestamp
		changeField(random, reflect.ValueOf(&timestamp).Elem())
		field.Set(reflect.ValueOf(commandtest.MakeDecision(timestamp)))
	case field.CanUint():
		field.SetUint(sampleElement(random, 0, field.Uint()+1, field.Uint()-1, random.Uint64N(16), field.Uint()+1000, math.MaxUint64))
	case field.CanInt():
		field.SetInt(sampleElement(random, 0, field.Int()+1, -1, math.MinInt64, math.MaxInt64))
	case field.Kind() == reflect.Bool:
		field.SetBool(!field.Bool())
	case field.Kind() == reflect.Pointer && field.IsNil():
		field.Set(reflect.New(field.Type().Elem()))
	case field.Kind() != reflect.Slice || random.IntN(3) == 0:
		field.SetZero()
	case field.Type().Elem().Kind() == reflect.Uint8:
		field.SetBytes([]byte(sampleElement(random, fuzzKeys...)))
	case field.Len() > 0 && random.IntN(2) == 0:
		field.Set(reflect.Append(field, field.Index(0)))
	default:
		field.Set(reflect.Append(field, reflect.Zero(field.Type().Elem())))
	}
}

// frameMutator changes one field of a message, or sends it with the address of another.
type frameMutator struct {
	*rand.Rand
	// kind is the only kind that is changed, so that rare kinds get their share.
	kind          wire.Kind
	previous      wire.Envelope
	mutationCount int
}

func (m *frameMutator) mutateFrame(frame *simulation.Frame) simulation.FrameAction {
	header, envelopes := frame.Decode()
	encoded := codec.Append(nil, &header)
	for _, envelope := range envelopes {
		if envelope.Body.GetKind() == m.kind && m.IntN(3+m.mutationCount) == 0 {
			m.mutationCount++
			body := reflect.ValueOf(envelope.Body).Elem()
			fields := appendFields([]reflect.Value{reflect.ValueOf(&envelope.Group).Elem(), reflect.ValueOf(&envelope.Origin).Elem(), reflect.ValueOf(&envelope.CallID).Elem()}, body)
			if m.previous.Body != nil && m.IntN(8) == 0 {
				envelope.Body = m.previous.Body
			} else {
				changeField(m.Rand, sampleElement(m.Rand, fields...))
			}
		}
		encoded, m.previous = codec.Append(encoded, &envelope), envelope
	}
	if _, _, err := wire.DecodeFrame(frame.From, encoded, nil); err == nil {
		frame.Data = encoded
	}
	return simulation.FrameDeliver
}

// deliberateStops are the failures after which a node must not continue.
var deliberateStops = regexp.MustCompile("cannot apply the committed entry|was implicitly committed at .*, but its record has")

// runWithMutatedFrames returns only a panic, because a peer that lies can also
// cause wrong or missing responses. A restart brings about elections and snapshots.
func runWithMutatedFrames(t *testing.T, seed uint64, kind wire.Kind) (mutationCount int, err error) {
	cluster, random := startFuzzCluster(t, seed), rand.New(rand.NewPCG(seed, 0))
	defer cluster.Close()
	mutator := &frameMutator{Rand: random, kind: kind}
	cluster.Network.Interceptor = mutator.mutateFrame
	crashed := sampleElement(random, cluster.Hosts...)
	cluster.Schedule(300*time.Millisecond, func() { crashed.Crash(simulation.CrashPowerLoss) })
	cluster.Schedule(1500*time.Millisecond, crashed.Restart)
	if _, err = submitRandomRequests(cluster, random, 500); err != nil && (!strings.Contains(err.Error(), "panicked") || deliberateStops.MatchString(err.Error())) {
		err = nil
	}
	return mutator.mutationCount, err
}

// A seed that mutates no message of a rare kind does not count as a run.
func TestInconsistentMessagesCauseNoPanic(t *testing.T) {
	const expectedRunCount, maxSeedCount = 3, 20
	for _, kind := range []wire.Kind{wire.KindPrepareBatch, wire.KindBatchResult, wire.KindPrepareResult, wire.KindReadResult, wire.KindScanResult, wire.KindProgress, wire.KindRaft, wire.KindHeartbeat} {
		runCount := 0
		for seed := uint64(0); seed < maxSeedCount && runCount < expectedRunCount; seed++ {
			mutationCount, err := runWithMutatedFrames(t, seed, kind)
			if err != nil {
				t.Errorf("kind=%d seed=%d mutation_count=%d: %v", kind, seed, mutationCount, err)
			}
			runCount += min(mutationCount, 1)
		}
		if runCount < expectedRunCount {
			t.Errorf("kind=%d was mutated in run_count=%d, expected %d", kind, runCount, expectedRunCount)
		}
	}
}

func FuzzInconsistentMessages(f *testing.F) {
	f.Add(uint64(5040), uint8(wire.KindOutcome))
	f.Add(uint64(5009), uint8(wire.KindHandoverOffer))
	f.Add(uint64(0), uint8(wire.KindSnapshotChunk))
	f.Fuzz(func(t *testing.T, seed uint64, kind uint8) {
		if _, err := runWithMutatedFrames(t, seed, wire.Kind(kind)); err != nil {
			t.Fatal(err)
		}
	})
}
