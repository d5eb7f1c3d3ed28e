package coordinator

import (
	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/transaction/recovery"
	"github.com/lemonfield-pay/parakv/internal/transaction/router"
)

// bufferedKeyCount is the size of a transaction that needs no memory beside its
// buffers. A transfer has at most 13 keys.
const bufferedKeyCount = 16

// A transaction that commits returns its buffers for reuse, while they are still
// in the processor's cache. Any other leaves them to the garbage collector.

// transactionBuffers back a transaction's slices until its locks are resolved.
type transactionBuffers struct {
	lockedGroups [bufferedKeyCount]kv.GroupID
	written      [bufferedKeyCount]int
	operations   [bufferedKeyCount]*parakvv1.Operation
	calls        [bufferedKeyCount]*router.Call
	keys         [bufferedKeyCount]keyEntry
	resolutions  [bufferedKeyCount]recovery.ResolveCall
}

// prepareBuffers back the Prepares of a commit until they have landed.
type prepareBuffers struct {
	prepareCount, writeCount int
	prepares                 [bufferedKeyCount]prepareCall
	writes                   [bufferedKeyCount]kv.Write
}

func (t *transaction) takeBuffers() {
	b := t.freeTransactionBuffers.Take()
	t.buffers, t.lockedGroups, t.written, t.operations, t.keys = b, b.lockedGroups[:0], b.written[:0], b.operations[:0], b.keys[:0]
	t.calls = router.MakeCallSet(b.calls[:0])
}

// freeBuffers requires an ended transaction without outstanding calls.
func (t *transaction) freeBuffers() {
	b := t.buffers
	clear(b.keys[:min(len(t.keys), bufferedKeyCount)])
	clear(b.resolutions[:min(len(t.lockedGroups), bufferedKeyCount)])
	clear(b.operations[:])
	clear(b.calls[:])
	t.buffers, t.lockedGroups, t.written, t.operations, t.keys, t.calls = nil, nil, nil, nil, nil, router.CallSet{}
	t.freeTransactionBuffers.Free(b)
}

// allocatePrepares returns zeroed slices.
func (t *transaction) allocatePrepares(prepareCount, writeCount int) ([]prepareCall, []kv.Write) {
	if t.phase != phaseCommitting || max(prepareCount, writeCount) > bufferedKeyCount {
		return make([]prepareCall, prepareCount), make([]kv.Write, writeCount)
	}
	b := t.freePrepareBuffers.Take()
	t.prepareBuffers, b.prepareCount, b.writeCount = b, prepareCount, writeCount
	return b.prepares[:prepareCount], b.writes[:writeCount]
}

// freePrepares requires that every Prepare has landed.
func (t *transaction) freePrepares() {
	t.calls.Cancel(t.router)
	if b := t.prepareBuffers; b != nil {
		clear(b.prepares[:b.prepareCount])
		clear(b.writes[:b.writeCount])
		t.prepareBuffers = nil
		t.freePrepareBuffers.Free(b)
	}
}
