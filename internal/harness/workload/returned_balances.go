package workload

import (
	"strconv"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
)

// recordBalance records the returned balance of source as a read of the version that result's commit wrote.
func (l *Load) recordBalance(r request, source account, result client.CommitResult) {
	if len(result.Balances) == 0 || !result.Balances[0].IsKnown {
		l.unknownBalanceCount.Add(1)
		return
	}
	l.returnedBalanceCount.Add(1)
	r.chunk.addRead(balanceRead{owner: source, balance: result.Balances[0].Value, timestamp: result.CommitTimestamp})
}

func convertBalances(returned []*parakvv1.ReturnedBalance) (balances []client.Balance) {
	for _, balance := range returned {
		value, err := strconv.ParseInt(balance.Value, 10, 64)
		balances = append(balances, client.Balance{OperationIndex: int(balance.OperationIndex), Value: value, IsKnown: err == nil})
	}
	return balances
}
