package history

import (
	"math"
	"math/big"
	"slices"
	"time"
)

// account accumulates the committed adds to one key in real-time order. The sums
// can exceed 64 bits even though no balance does.
type account struct {
	firstAddInvoked time.Duration
	// opening is the only overwrite of the key, if any. It counts as an add.
	opening *transaction
	// excluded is set if overwrites make the balance depend on the serial order.
	excluded bool

	invoked, acknowledged deltaSums
}

type deltaSums struct{ credits, debits big.Int }

func (s *deltaSums) addDelta(delta *big.Int) {
	sum := &s.credits
	if delta.Sign() < 0 {
		sum = &s.debits
	}
	sum.Add(sum, delta)
}

// checkBalances bounds each read and decline of an account without using timestamps: it
// includes every add acknowledged before it began, and none invoked after it
// completed. With no concurrent add the bounds are equal, so the check is exact.
func (c *checker) checkBalances() {
	accounts := c.findAccounts()
	var events timeline
	for _, t := range c.writers {
		events.addAction(t.Invoked, phaseInvocation, func() {
			visitDeltas(t, accounts, func(a *account, delta *big.Int) { a.invoked.addDelta(delta) })
		})
		events.addAction(t.acknowledged, phaseCompletion, func() {
			visitDeltas(t, accounts, func(a *account, delta *big.Int) { a.acknowledged.addDelta(delta) })
		})
	}
	for _, t := range c.transactions {
		for key, row := range c.walkFreshRows(t) {
			if a := accounts[key]; a != nil {
				c.addBalanceCheck(&events, t, a, row.read.Invoked, row.read.Completed, row.Key, row.getContent())
			}
		}
		// A decline reads the balance, unless an earlier operation of its transaction has changed that.
		if failed := t.FailedCondition; failed != nil {
			key := t.operationKeys[failed.OperationIndex]
			if a := accounts[key]; a != nil && slices.Index(t.operationKeys, key) == failed.OperationIndex {
				c.addBalanceCheck(&events, t, a, t.Invoked, t.Completed, c.keys.sorted[key], content{failed.Value, failed.Exists})
			}
		}
	}
	events.runActions()
}

// addBalanceCheck bounds the value of key that t has read between invoked and completed.
func (c *checker) addBalanceCheck(events *timeline, t *transaction, a *account, invoked, completed time.Duration, key string, read content) {
	var lowest, highest big.Int
	events.addAction(invoked, phaseInvocation, func() {
		lowest.Set(&a.acknowledged.credits)
		highest.Set(&a.acknowledged.debits)
	})
	events.addAction(completed, phaseCompletion, func() {
		lowest.Add(&lowest, &a.invoked.debits)
		highest.Add(&highest, &a.invoked.credits)
		balance, isInteger := parseWideBalance(read)
		if !isInteger || balance.Cmp(&lowest) < 0 || balance.Cmp(&highest) > 0 {
			c.addViolation(KindBalance, t, "read key=%q value=%v, expected %v to %v", key, read, &lowest, &highest)
		}
	})
}

// findAccounts returns, by key index, the keys that are written only by adds, apart from one
// put of an opening balance that was acknowledged before them.
func (c *checker) findAccounts() []*account {
	accounts := make([]*account, len(c.keys.sorted))
	for _, t := range c.writers {
		for key, operation := range t.walkOperations() {
			if operation.Type != OperationAdd {
				continue
			}
			if accounts[key] == nil {
				accounts[key] = &account{firstAddInvoked: math.MaxInt64}
			}
			a := accounts[key]
			a.firstAddInvoked = min(a.firstAddInvoked, t.Invoked)
		}
	}
	for _, t := range c.writers {
		for key, operation := range t.walkOperations() {
			if a := accounts[key]; a != nil && operation.isOverwrite() {
				_, isInteger := parseWideBalance(content{operation.Value, true})
				a.excluded = a.excluded || a.opening != nil || !isInteger || t.acknowledged >= a.firstAddInvoked
				a.opening = t
			}
		}
	}
	for key, a := range accounts {
		if a != nil && a.excluded {
			accounts[key] = nil
		}
	}
	return accounts
}

func visitDeltas(t *transaction, accounts []*account, visit func(*account, *big.Int)) {
	for key, operation := range t.walkOperations() {
		switch a := accounts[key]; {
		case a == nil:
		case operation.Type == OperationAdd:
			visit(a, operation.getWideDelta())
		case operation.isPut():
			openingBalance, _ := parseWideBalance(content{operation.Value, true})
			visit(a, openingBalance)
		}
	}
}
