package history

import (
	"math"
	"math/big"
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

func (s *deltaSums) addDelta(delta int64) {
	sum := &s.credits
	if delta < 0 {
		sum = &s.debits
	}
	sum.Add(sum, big.NewInt(delta))
}

// checkBalances bounds each read of an account without using timestamps: it
// includes every add acknowledged before it began, and none invoked after it
// completed. With no concurrent add the bounds are equal, so the check is exact.
func (c *checker) checkBalances() {
	accounts := c.findAccounts()
	var events timeline
	for _, t := range c.writers {
		events.addAction(t.Invoked, phaseInvocation, func() {
			visitDeltas(t, accounts, func(a *account, delta int64) { a.invoked.addDelta(delta) })
		})
		events.addAction(t.acknowledged, phaseCompletion, func() {
			visitDeltas(t, accounts, func(a *account, delta int64) { a.acknowledged.addDelta(delta) })
		})
	}
	for _, t := range c.transactions {
		for key, row := range c.walkFreshRows(t) {
			a := accounts[key]
			if a == nil {
				continue
			}
			var lowest, highest big.Int
			events.addAction(row.read.Invoked, phaseInvocation, func() {
				lowest.Set(&a.acknowledged.credits)
				highest.Set(&a.acknowledged.debits)
			})
			events.addAction(row.read.Completed, phaseCompletion, func() {
				lowest.Add(&lowest, &a.invoked.debits)
				highest.Add(&highest, &a.invoked.credits)
				balance, isInteger := parseBalance(row.getContent())
				if value := big.NewInt(balance); !isInteger || value.Cmp(&lowest) < 0 || value.Cmp(&highest) > 0 {
					c.addViolation(KindBalance, t, "read key=%q value=%v, expected %v to %v", row.Key, row.getContent(), &lowest, &highest)
				}
			})
		}
	}
	events.runActions()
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
				_, isInteger := parseBalance(content{operation.Value, true})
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

func visitDeltas(t *transaction, accounts []*account, visit func(*account, int64)) {
	for key, operation := range t.walkOperations() {
		switch a := accounts[key]; {
		case a == nil:
		case operation.Type == OperationAdd:
			visit(a, operation.Delta)
		case operation.isPut():
			openingBalance, _ := parseBalance(content{operation.Value, true})
			visit(a, openingBalance)
		}
	}
}
