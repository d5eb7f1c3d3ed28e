package history

import (
	"time"

	"github.com/anishathalye/porcupine"
)

// Linearizability checking is NP-complete and Porcupine's memory is quadratic in
// the operations of a key, so this cross-check covers a bounded sample.
const (
	maxRegisterOperationCount = 5_000
	maxRegisterCount          = 20_000
	registerTimeout           = time.Second
	linearizabilityTimeout    = 20 * time.Second
)

// register is the history of one key.
type register struct {
	writeCount int
	lastWriter *transaction
	hasAdd     bool
	operations []porcupine.Operation
}

// registerStep is an atomic read, write, or read and write of a register.
type registerStep struct {
	read, written *content
}

var registerModel = porcupine.Model{
	Init: func() any { return content{} },
	Step: func(state, input, _ any) (bool, any) {
		step := input.(*registerStep)
		if step.read != nil && *step.read != state.(content) {
			return false, state
		}
		if step.written != nil {
			return true, *step.written
		}
		return true, state
	},
}

// checkLinearizability checks single keys as registers. It leaves out keys with
// adds, because two adds may be ordered against real time.
func (c *checker) checkLinearizability() {
	registers := c.selectRegisters()
	for _, t := range c.transactions {
		c.addRegisterOperations(t, registers)
	}
	started := time.Now()
	for key, r := range registers {
		if r == nil || len(r.operations) > maxRegisterOperationCount || time.Since(started) > linearizabilityTimeout {
			continue
		}
		result := porcupine.CheckOperationsTimeout(registerModel, r.operations, registerTimeout)
		if result != porcupine.Unknown {
			c.report.LinearizedKeyCount++
		}
		if result == porcupine.Illegal {
			c.addViolation(KindLinearizability, r.lastWriter, "the %d operations on key=%q have no linearization", len(r.operations), c.keys.sorted[key])
		}
	}
}

// selectRegisters returns the sample by key index. It prefers the keys that
// were written more than once.
func (c *checker) selectRegisters() []*register {
	candidates := make([]register, len(c.keys.sorted))
	for _, t := range c.writers {
		for key, operation := range t.walkOperations() {
			if r := &candidates[key]; operation.isWrite() {
				r.writeCount++
				r.lastWriter = t
				r.hasAdd = r.hasAdd || operation.Type == OperationAdd
			}
		}
	}
	registers := make([]*register, len(candidates))
	registerCount := 0
	for _, minimumWriteCount := range []int{2, 1} {
		for key := range candidates {
			if r := &candidates[key]; registers[key] == nil && !r.hasAdd && r.writeCount >= minimumWriteCount && registerCount < maxRegisterCount {
				registers[key] = r
				registerCount++
			}
		}
	}
	return registers
}

func (c *checker) addRegisterOperations(t *transaction, registers []*register) {
	addOperation := func(key int, step *registerStep, invoked, completed time.Duration) {
		r := registers[key]
		r.operations = append(r.operations, porcupine.Operation{Input: step, Call: int64(invoked), Return: int64(completed)})
	}
	writes := map[int]*registerStep{}
	for key, operation := range t.walkOperations() {
		if !t.committed || !operation.isWrite() || registers[key] == nil {
			continue
		}
		if writes[key] == nil {
			writes[key] = &registerStep{}
			addOperation(key, writes[key], t.Invoked, t.acknowledged)
		}
		written, _ := operation.applyTo(content{})
		writes[key].written = &written
	}
	for key, row := range c.walkFreshRows(t) {
		if write := writes[key]; write != nil {
			write.read = new(row.getContent())
		} else if registers[key] != nil {
			addOperation(key, &registerStep{read: new(row.getContent())}, row.read.Invoked, row.read.Completed)
		}
	}
}
