package hazards

import (
	"cmp"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
)

var fuzzKeys = []string{alice, audit, batch, bob, carol, "", "\x00", "\xff\xff", strings.Repeat("b", parakvv1.MaxKeyBytes)}

func sampleElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

// startFuzzCluster returns three nodes with a group for each of five ranges, which
// then split and move. The caller must close the cluster.
func startFuzzCluster(t *testing.T, seed uint64) *simulation.Cluster {
	cluster, err := simulation.NewCluster(simulation.Config{Seed: seed, SplitKeys: []string{audit, batch, bob, carol}, ShardCount: 1 + int(seed%2), RetainedLogBytes: 1 << 10})
	if err == nil {
		err = cluster.WaitUntilConverged(convergenceTimeout)
	}
	if err != nil {
		t.Fatal(err)
	}
	cluster.ScheduleLayoutChanges(3 * time.Second)
	return cluster
}

// requestGenerator fills every field of a request from a few plausible and extreme
// values, so most requests pass the validation and contradict each other.
type requestGenerator struct {
	*rand.Rand
	host *simulation.Host
	// ids and pageTokens are the recent ones.
	ids        []parakvv1.TransactionID
	pageTokens [][]byte
	// stepCounts is indexed by transaction ID.
	stepCounts map[string]uint32
}

func (g *requestGenerator) sampleTransactionID() []byte {
	if len(g.ids) == 0 || g.IntN(4) == 0 {
		encoded, _ := g.host.GetNode().CreateTransactionID(&parakvv1.CreateTransactionIdRequest{
			RecordKey: []byte(sampleElement(g.Rand, fuzzKeys...)), TimeoutMicroseconds: sampleElement[uint64](g.Rand, 1, 3000, 1e6, 1e6),
		})
		id, _ := parakvv1.DecodeTransactionID(encoded)
		g.ids = append(g.ids[max(0, len(g.ids)-3):], id)
		return encoded
	}
	id := sampleElement(g.Rand, g.ids...)
	switch g.IntN(20) {
	case 0, 1, 2:
		id.RecordKey = []byte(sampleElement(g.Rand, fuzzKeys...))
	case 3:
		id.NodeID = sampleElement[uint32](g.Rand, 0, 1, 2, hlc.MaxNodeID)
	case 4:
		id.DeadlineMicroseconds = sampleElement(g.Rand, 0, 1, id.DeadlineMicroseconds+1, 1<<52-1)
	}
	return id.Encode()
}

func (g *requestGenerator) sampleInteger(field protoreflect.FieldDescriptor) uint64 {
	if now := g.host.GetNode().ReadClusterTime(); field.Name() == "read_timestamp" && g.IntN(2) == 0 {
		return uint64(now.Add(sampleElement(g.Rand, -time.Hour, -time.Millisecond, 0, time.Millisecond, time.Second)))
	}
	return sampleElement[uint64](g.Rand, 1, 2, 50, 5000, 1e6, math.MaxInt64, math.MaxInt64+1, math.MaxUint64)
}

func (g *requestGenerator) sampleValue(field protoreflect.FieldDescriptor, value protoreflect.Value) protoreflect.Value {
	switch name := field.Name(); {
	case field.Message() != nil:
		g.fillMessage(value.Message())
		return value
	case name == "transaction_id":
		return protoreflect.ValueOf(g.sampleTransactionID())
	case name == "page_token" && len(g.pageTokens) > 0:
		return protoreflect.ValueOf(sampleElement(g.Rand, g.pageTokens...))
	case name == "value":
		return protoreflect.ValueOf([]byte(sampleElement(g.Rand, "0", "7", "text", "9223372036854775807", "-9223372036854775808")))
	}
	switch field.Kind() {
	case protoreflect.BytesKind:
		return protoreflect.ValueOf([]byte(sampleElement(g.Rand, fuzzKeys...)))
	case protoreflect.StringKind:
		return protoreflect.ValueOf(sampleElement(g.Rand, "0", "-7", "text", "18446744073709551616", "-170141183460469231731687303715884105729"))
	case protoreflect.BoolKind:
		return protoreflect.ValueOf(true)
	case protoreflect.EnumKind:
		return protoreflect.ValueOf(protoreflect.EnumNumber(g.IntN(field.Enum().Values().Len()+2) - 1))
	case protoreflect.Uint32Kind:
		return protoreflect.ValueOf(uint32(g.sampleInteger(field)))
	case protoreflect.Sint64Kind:
		return protoreflect.ValueOf(int64(g.sampleInteger(field)))
	default:
		return protoreflect.ValueOf(g.sampleInteger(field))
	}
}

// fieldPercents holds how often a field is set, if not in 25% of the messages.
var fieldPercents = map[protoreflect.Name]int{
	"transaction_id": 90, "key": 100, "keys": 90, "operations": 80, "step": 50, "commit_batch": 100, "begin": 35, "rollback": 5, "restore_id": 1,
}

func (g *requestGenerator) fillMessage(message protoreflect.Message) {
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		if g.IntN(100) >= cmp.Or(fieldPercents[field.Name()], 25) {
			continue
		}
		if !field.IsList() {
			message.Set(field, g.sampleValue(field, message.NewField(field)))
			continue
		}
		for list := message.Mutable(field).List(); list.Len() == 0 || g.IntN(2) == 0; {
			list.Append(g.sampleValue(field, list.NewElement()))
		}
	}
	if operation, isOperation := message.Interface().(*parakvv1.Operation); isOperation && g.IntN(20) > 0 {
		g.repairOperation(operation)
	}
	if step, isStep := message.Interface().(*parakvv1.TransactionStep); isStep && g.IntN(10) > 0 {
		g.numberStep(step)
	}
}

// numberStep makes step the next one of its transaction.
func (g *requestGenerator) numberStep(step *parakvv1.TransactionStep) {
	g.stepCounts[string(step.TransactionId)]++
	if step.StepNumber = g.stepCounts[string(step.TransactionId)]; step.StepNumber == 1 {
		step.Begin = cmp.Or(step.Begin, &parakvv1.BeginTransaction{})
	} else {
		step.Begin = nil
	}
}

// repairOperation clears the fields that do not fit the type.
func (g *requestGenerator) repairOperation(operation *parakvv1.Operation) {
	const add = parakvv1.OperationType_OPERATION_TYPE_ADD
	if len(operation.Key) == 0 {
		operation.Key = []byte(alice)
	}
	if operation.Type = sampleElement(g.Rand, 1, 1, 1, 2, 3, add, add, add, 5, 6, 7); operation.Type != add {
		operation.Delta, operation.Minimum, operation.AllowNegative, operation.CreateIfAbsent = 0, nil, false, false
	}
	operation.AllowNegative = operation.AllowNegative && operation.Minimum == nil
	operation.OriginalTimestamp = 0 // Only a restore may set it.
	if new(parakvv1.TransactionSize).AddOperation(operation) != nil {
		operation.Value = nil
	}
}

// submitRandomRequests returns the number of commits.
func submitRandomRequests(cluster *simulation.Cluster, random *rand.Rand, requestCount int) (committedCount int, err error) {
	g := &requestGenerator{Rand: random, stepCounts: map[string]uint32{}}
	var calls []*simulation.Call
	for index := 0; index < requestCount && err == nil; index++ {
		if g.host = cluster.Hosts[0]; g.IntN(10) == 0 {
			g.host = sampleElement(random, cluster.Hosts...)
		}
		if g.host.GetNode() != nil {
			request := &parakvv1.Request{}
			g.fillMessage(request.ProtoReflect())
			request.TimeoutMicroseconds = sampleElement[uint64](random, 1, 2000, 1e6, 1e6, 1e6, 1e6)
			calls = append(calls, g.host.Submit(request))
		}
		err = cluster.RunFor(sampleElement(random, 0, 0, 100*time.Microsecond, time.Millisecond, 3*time.Millisecond, 30*time.Millisecond))
		for _, call := range calls[max(0, len(calls)-4):] {
			if token := call.Response.GetScan().GetNextPageToken(); token != nil {
				g.pageTokens = append(g.pageTokens, token)
			}
		}
	}
	for _, call := range calls {
		if err == nil {
			_, err = cluster.AwaitResponse(call)
		}
		if call.Response.GetCommitBatch() != nil || call.Response.GetStep().GetCommit() != nil {
			committedCount++
		}
	}
	return committedCount, err
}

// FuzzInconsistentRequests requires one timely response to each request, no panic,
// and equal replicas without a lock afterwards.
func FuzzInconsistentRequests(f *testing.F) {
	for seed := range uint64(4) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		cluster := startFuzzCluster(t, seed)
		defer cluster.Close()
		committedCount, err := submitRandomRequests(cluster, rand.New(rand.NewPCG(seed, 0)), 1000)
		if err == nil {
			err = cluster.WaitUntilConverged(convergenceTimeout)
		}
		if err != nil || committedCount == 0 {
			t.Fatalf("seed=%d committed_count=%d: %v", seed, committedCount, err)
		}
	})
}
