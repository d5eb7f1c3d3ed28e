package kv

import (
	"bytes"
	"math"
	"math/big"
	"math/rand/v2"
	"testing"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/int128"
)

// The integers are closed under most small sums, so bounds are often met exactly.
var sampleIntegers = []int64{
	0, 1, -1, 2, -2, 3, -3, math.MaxInt64, math.MaxInt64 - 1, math.MaxInt64 - 2, math.MinInt64, math.MinInt64 + 1, math.MinInt64 + 2,
}

func listSampleVersions() []Version {
	versions := []Version{{}, {Exists: true}, {Exists: true, Value: []byte("text")}, {Exists: true, Value: []byte("01")}}
	for _, value := range wideTexts {
		versions = append(versions, Version{Exists: true, Value: []byte(value)})
	}
	return versions
}

// wideTexts has sampleIntegers, and the neighbors of the limits of 64 and 128 bits.
var wideTexts = func() (texts []string) {
	for _, value := range sampleIntegers {
		texts = append(texts, int128.FromInt64(value).String())
	}
	for offset := range int64(2) {
		step := int128.FromInt64(offset)
		for _, value := range []int128.Int{int128.MaxValue.Subtract(step), int128.MinValue.Add(step), step.Add(int128.Int{Low: 1 << 63}), step.Subtract(int128.Int{Low: 1<<63 + 2})} {
			texts = append(texts, value.String())
		}
	}
	return texts
}()

func sampleElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}

func generateOperation(random *rand.Rand, versions []Version) *parakvv1.Operation {
	if operationType := parakvv1.OperationType(1 + random.IntN(14)); operationType <= parakvv1.OperationType_OPERATION_TYPE_CHECK_ABSENT {
		return &parakvv1.Operation{Type: operationType, Value: sampleElement(random, versions).Value}
	}
	add := &parakvv1.Operation{Type: parakvv1.OperationType_OPERATION_TYPE_ADD, Delta: sampleElement(random, sampleIntegers), CreateIfAbsent: random.IntN(2) == 0}
	switch random.IntN(3) {
	case 0:
		add.AllowNegative = true
	case 1:
		add.Minimum = new(sampleElement(random, sampleIntegers))
	}
	if random.IntN(4) == 0 {
		add.Maximum = new(sampleElement(random, sampleIntegers))
	}
	if random.IntN(3) == 0 {
		add.Delta, add.Value = 0, []byte(sampleElement(random, wideTexts))
		if add.Minimum != nil {
			add.Minimum, add.Maximum = nil, nil
			add.WideBounds = &parakvv1.WideBounds{Minimum: sampleElement(random, wideTexts), Maximum: sampleElement(random, wideTexts)}
		}
	}
	return add
}

// hasDeltaOverflow reports whether the deltas before the first overwrite sum
// past 128 bits, which Fold may reject although some committed value permits it.
func hasDeltaOverflow(operations []*parakvv1.Operation) bool {
	sum := new(big.Int)
	for _, operation := range operations {
		if operation.Type <= parakvv1.OperationType_OPERATION_TYPE_DELETE {
			return false
		}
		if operation.Type != parakvv1.OperationType_OPERATION_TYPE_ADD {
			continue
		}
		delta, _ := new(big.Int).SetString(makeAddTerms(operation).delta.String(), 10)
		if _, fits := int128.ParseText(sum.Add(sum, delta).Append(nil, 10)); !fits {
			return true
		}
	}
	return false
}

func TestFoldedWriteEqualsSequentialOperations(t *testing.T) {
	random, versions := rand.New(rand.NewPCG(1, 1)), listSampleVersions()
	for range 100_000 {
		var operations []*parakvv1.Operation
		write, isFolded := Write{}, true
		for length := 1 + random.IntN(5); isFolded && len(operations) < length; {
			operations = append(operations, generateOperation(random, versions))
			isFolded = write.Fold(operations[len(operations)-1])
		}
		if hasDeltaOverflow(operations) {
			if isFolded {
				t.Fatalf("operations=%v were folded although their deltas overflow", operations)
			}
			continue
		}
		for _, committed := range versions {
			expected, failure := committed, NoFailure
			for index := 0; index < len(operations) && failure == NoFailure; index++ {
				expected, failure = ApplyOperation(operations[index], expected)
			}
			if isAccepted := isFolded && write.Accepts(committed); isAccepted != (failure == NoFailure) {
				t.Fatalf("operations=%v committed=%+v: accepted=%t, but in sequence failure=%v", operations, committed, isAccepted, failure)
			}
			if actual := write.Apply(committed); failure == NoFailure && (actual.Exists != expected.Exists || !bytes.Equal(actual.Value, expected.Value)) {
				t.Fatalf("operations=%v committed=%+v: result=%+v, expected %+v", operations, committed, actual, expected)
			}
		}
	}
}

func TestOnlyAddsWithoutValueConditionsCommute(t *testing.T) {
	for _, test := range []struct {
		write    Write
		expected bool
	}{
		{Write{Effect: EffectAdd, Requires: RequireInteger | RequireExists}, true},
		{Write{Effect: EffectAdd, Requires: RequireInteger | RequireAbsent}, false},
		{Write{Effect: EffectAdd, Requires: RequireInteger | RequireValue}, false},
		{Write{Effect: EffectAdd, Requires: RequireInteger | RequireVersion}, false},
		{Write{Effect: EffectPut, Requires: RequireInteger}, false},
	} {
		if actual := test.write.IsCommutative(); actual != test.expected {
			t.Errorf("write=%+v: commutative=%t, expected %t", test.write, actual, test.expected)
		}
	}
}
