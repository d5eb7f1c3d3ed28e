package history

import (
	"fmt"
	"math"
	"strconv"
)

// content is the state of a key, without its timestamp.
type content struct {
	value  string
	exists bool
}

func (c content) String() string {
	if !c.exists {
		return "absent"
	}
	return fmt.Sprintf("%.80q", c.value)
}

func (r Row) getContent() content { return content{r.Value, r.Exists} }

func (o Operation) isPut() bool {
	return o.Type == OperationPut || o.Type == OperationPutIfAbsent || o.Type == OperationAppend
}

// isOverwrite reports whether the operation's result is independent of the key's state.
func (o Operation) isOverwrite() bool { return o.isPut() || o.Type == OperationDelete }

func (o Operation) isWrite() bool { return o.isOverwrite() || o.Type == OperationAdd }

// isConditional reports whether some state of the key makes the operation fail.
func (o Operation) isConditional() bool { return !o.isOverwrite() || o.Type == OperationPutIfAbsent }

// applyTo returns the state after the operation and its failure, if any. After
// a failure the state is still the one that a pipelined read may return.
func (o Operation) applyTo(before content) (after content, failure Failure) {
	after = before
	switch {
	case o.Type == OperationAdd:
		return o.addTo(before)
	case o.isPut():
		after = content{o.Value, true}
	case o.Type == OperationDelete:
		after = content{}
	}
	switch {
	case before.exists && (o.Type == OperationPutIfAbsent || o.Type == OperationCheckAbsent):
		failure = FailureKeyExists
	case !before.exists && (o.Type == OperationCheckExists || o.Type == OperationCheckValue):
		failure = FailureKeyAbsent
	case o.Type == OperationCheckValue && before.value != o.Value:
		failure = FailureValueMismatch
	}
	return after, failure
}

func (o Operation) addTo(before content) (content, Failure) {
	if !before.exists && !o.CreateIfAbsent {
		return before, FailureKeyAbsent
	}
	if o.Wide != nil {
		return o.addWideTo(before)
	}
	balance, isInteger := parseBalance(before)
	if !isInteger {
		return before, FailureNotAnInteger
	}
	if (o.Delta > 0 && balance > math.MaxInt64-o.Delta) || (o.Delta < 0 && balance < math.MinInt64-o.Delta) {
		return before, FailureOverflow
	}
	balance += o.Delta
	after := content{strconv.FormatInt(balance, 10), true}
	if balance < o.getMinimum() {
		return after, FailureBelowMinimum
	}
	if o.HasMaximum && balance > o.Maximum {
		return after, FailureAboveMaximum
	}
	return after, ""
}

func (o Operation) getMinimum() int64 {
	switch {
	case o.HasMinimum:
		return o.Minimum
	case o.Delta < 0 && !o.AllowNegative:
		return 0
	}
	return math.MinInt64
}

// parseBalance reads canonical decimal text. An absent key counts as 0.
func parseBalance(state content) (balance int64, isInteger bool) {
	if !state.exists {
		return 0, true
	}
	balance, err := strconv.ParseInt(state.value, 10, 64)
	return balance, err == nil && strconv.FormatInt(balance, 10) == state.value
}
