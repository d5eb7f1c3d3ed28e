package simulation

import (
	"math/big"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/harness/history"
)

// getLargeOpening returns the opening balance of a key of kindLarge. Small deltas take it across a limit of 64 or 128 bits.
func getLargeOpening(partition, number int) *big.Int {
	exponents := [...]uint{63, 127, 64}
	opening := new(big.Int).Lsh(big.NewInt(1), exponents[(partition+number)%len(exponents)])
	opening.Sub(opening, big.NewInt(5))
	if partition%2 == 1 {
		opening.Neg(opening)
	}
	return opening
}

// sampleLargeAdd returns an add on a key of kindLarge. Most have 128 bits, and some a bound near the opening balance.
func (c *client) sampleLargeAdd() history.Operation {
	partition, number := c.samplePartition(), c.random.IntN(c.scenario.keysPerKind)
	delta := int64(c.random.sampleInteger(-6, 6))
	add := history.Operation{Type: history.OperationAdd, Key: formatKey(partition, kindLarge, number), AllowNegative: true, WithResult: c.sampleWithResult()}
	if c.random.sampleChance(0.15) {
		add.Delta = delta
		return add
	}
	add.Wide = &history.WideAmounts{Delta: big.NewInt(delta)}
	switch bound := getLargeOpening(partition, number); c.random.IntN(8) {
	case 0, 1:
		add.Wide.Minimum, add.AllowNegative = bound, false
	case 2, 3:
		add.Wide.Maximum = bound
	case 4:
		add.Wide.Delta.Lsh(big.NewInt(delta%2), 70)
	}
	return add
}

func encodeWideAmounts(wide *history.WideAmounts, add *parakvv1.Operation) {
	add.Value, add.WideBounds = wide.Delta.Append(nil, 10), &parakvv1.WideBounds{}
	if wide.Minimum != nil {
		add.WideBounds.Minimum = wide.Minimum.String()
	}
	if wide.Maximum != nil {
		add.WideBounds.Maximum = wide.Maximum.String()
	}
}
