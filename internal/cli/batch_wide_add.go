package cli

import (
	"errors"
	"fmt"
	"math/big"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/base/int128"
)

// setWideAmounts checks the 128-bit fields of line, and copies them to message.
func setWideAmounts(message *parakvv1.Operation, line batchLine) error {
	isAdd := message.Type == parakvv1.OperationType_OPERATION_TYPE_ADD
	if isAdd && line.Value != nil {
		return errors.New(`type="add" takes no field "value"`)
	}
	var texts [3]string
	for index, field := range []*string{line.WideDelta, line.WideMinimum, line.WideMaximum} {
		if field == nil {
			continue
		}
		name := [...]string{"wide_delta", "wide_minimum", "wide_maximum"}[index]
		if !isAdd || line.Delta != nil {
			return fmt.Errorf(`field %q needs type="add" without the field "delta"`, name)
		}
		if _, isValid := int128.ParseText([]byte(*field)); !isValid {
			return fmt.Errorf("field %q must be canonical decimal text from -2^127 to 2^127-1", name)
		}
		texts[index] = *field
	}
	if texts != [3]string{} {
		message.Value, message.WideBounds = []byte(texts[0]), &parakvv1.WideBounds{Minimum: texts[1], Maximum: texts[2]}
	}
	return nil
}

// buildWideAdd takes a message from setWideAmounts.
func buildWideAdd(message *parakvv1.Operation) client.Operation {
	delta, _ := new(big.Int).SetString(string(message.Value), 10)
	operation := client.AddWide(message.Key, delta)
	if minimum, isSet := new(big.Int).SetString(message.WideBounds.GetMinimum(), 10); isSet {
		operation = operation.WithWideMinimum(minimum)
	}
	if maximum, isSet := new(big.Int).SetString(message.WideBounds.GetMaximum(), 10); isSet {
		operation = operation.WithWideMaximum(maximum)
	}
	return operation
}
