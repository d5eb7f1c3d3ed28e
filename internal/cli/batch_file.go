package cli

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
)

// maxBatchLineBytes fits the largest value with every byte as a 6-byte escape.
const maxBatchLineBytes = 8 * parakvv1.MaxValueBytes

// batchLine is one line of a batch file. Its pointers tell a missing field from
// an empty one, so that a forgotten value or delta is an error.
type batchLine struct {
	Type    string  `json:"type"`
	Key     string  `json:"key"`
	Value   *string `json:"value"`
	Delta   *int64  `json:"delta"`
	Minimum *int64  `json:"minimum"`
	Maximum *int64  `json:"maximum"`
	// The wide fields are decimal text, because most JSON tools round large numbers.
	WideDelta      *string `json:"wide_delta"`
	WideMinimum    *string `json:"wide_minimum"`
	WideMaximum    *string `json:"wide_maximum"`
	AllowNegative  bool    `json:"allow_negative"`
	CreateIfAbsent bool    `json:"create_if_absent"`
	WithResult     bool    `json:"with_result"`
}

// parseBatch reads JSON Lines. It stops at the first line past a transaction
// limit, so its memory is bounded.
func parseBatch(input io.Reader, encoding byteEncoding) (operationList, error) {
	scanner := bufio.NewScanner(decodeByteOrderMark(input))
	scanner.Buffer(nil, maxBatchLineBytes)
	var list operationList
	var size parakvv1.TransactionSize
	lineNumber := 1
	for ; scanner.Scan(); lineNumber++ {
		text := bytes.TrimSpace(scanner.Bytes())
		if len(text) == 0 {
			continue
		}
		operation, err := parseBatchLine(text, encoding, &size)
		if err != nil {
			return operationList{}, fmt.Errorf("line %d: %w", lineNumber, err)
		}
		list.operations, list.lines = append(list.operations, operation), append(list.lines, lineNumber)
	}
	switch err := scanner.Err(); {
	case errors.Is(err, bufio.ErrTooLong):
		return operationList{}, fmt.Errorf("line %d exceeds max_line_bytes=%d", lineNumber, maxBatchLineBytes)
	case err != nil:
		return operationList{}, fmt.Errorf("line %d: %w", lineNumber, err)
	case len(list.operations) == 0:
		return operationList{}, errors.New("the input has no operations; expected one JSON object per line")
	}
	return list, nil
}

func parseBatchLine(text []byte, encoding byteEncoding, size *parakvv1.TransactionSize) (client.Operation, error) {
	line, err := decodeBatchLine(text)
	if err != nil {
		return client.Operation{}, err
	}
	message := &parakvv1.Operation{
		Type:           parakvv1.OperationType(parakvv1.OperationType_value["OPERATION_TYPE_"+strings.ToUpper(line.Type)]),
		Minimum:        line.Minimum,
		Maximum:        line.Maximum,
		AllowNegative:  line.AllowNegative,
		CreateIfAbsent: line.CreateIfAbsent,
		WithResult:     line.WithResult,
	}
	if message.Key, err = encoding.decodeBytes("key", line.Key); err != nil {
		return client.Operation{}, err
	}
	if line.Value != nil {
		if message.Value, err = encoding.decodeBytes("value", *line.Value); err != nil {
			return client.Operation{}, err
		}
	}
	if line.Delta != nil {
		message.Delta = *line.Delta
	}
	if err := setWideAmounts(message, line); err != nil {
		return client.Operation{}, err
	}
	operation, err := buildOperation(message, line)
	if err != nil {
		return client.Operation{}, err
	}
	if failure := size.AddOperation(message); failure != nil {
		return client.Operation{}, errors.New(failure.Message)
	}
	return operation, nil
}

// decodeBatchLine rejects what encoding/json would silently alter: an unpaired
// surrogate, a duplicate field, and a field name in another letter case.
func decodeBatchLine(text []byte) (line batchLine, err error) {
	if err := validateTextLine(text); err != nil {
		return line, err
	}
	decoder := jsontext.NewDecoder(bytes.NewBuffer(text))
	if decoder.PeekKind() != '{' {
		return line, errors.New(`expected one JSON object per line, such as {"type":"put","key":"a","value":"1"}`)
	}
	err = json.UnmarshalDecode(decoder, &line, json.RejectUnknownMembers(true))
	// The text of a SemanticError may contain the value, so it is not wrapped.
	if mismatch, ok := errors.AsType[*json.SemanticError](err); ok {
		if errors.Is(err, json.ErrUnknownName) {
			return line, fmt.Errorf("unknown field %.40q", mismatch.JSONPointer.LastToken())
		}
		return line, fmt.Errorf("field %q must have type %v", mismatch.JSONPointer.LastToken(), mismatch.GoType)
	}
	if err != nil {
		return line, describeSyntaxError(err)
	}
	if decoder.InputOffset() != int64(len(text)) {
		return line, fmt.Errorf("expected one JSON object per line, ended by LF or CRLF: more text follows at byte %d", decoder.InputOffset()+1)
	}
	return line, nil
}

func buildOperation(message *parakvv1.Operation, line batchLine) (client.Operation, error) {
	requireField := func(name string, present bool) error {
		if present {
			return nil
		}
		return fmt.Errorf("type=%q needs the field %q", line.Type, name)
	}
	switch message.Type {
	case parakvv1.OperationType_OPERATION_TYPE_PUT:
		return client.Put(message.Key, message.Value), requireField("value", line.Value != nil)
	case parakvv1.OperationType_OPERATION_TYPE_PUT_IF_ABSENT:
		return client.PutIfAbsent(message.Key, message.Value), requireField("value", line.Value != nil)
	case parakvv1.OperationType_OPERATION_TYPE_CHECK_VALUE:
		return client.CheckValue(message.Key, message.Value), requireField("value", line.Value != nil)
	case parakvv1.OperationType_OPERATION_TYPE_DELETE:
		return client.Delete(message.Key), nil
	case parakvv1.OperationType_OPERATION_TYPE_CHECK_EXISTS:
		return client.CheckExists(message.Key), nil
	case parakvv1.OperationType_OPERATION_TYPE_CHECK_ABSENT:
		return client.CheckAbsent(message.Key), nil
	case parakvv1.OperationType_OPERATION_TYPE_ADD:
		return buildAdd(message), requireField("delta", line.Delta != nil || line.WideDelta != nil)
	default:
		return client.Operation{}, fmt.Errorf(
			"type=%.40q, expected put, put_if_absent, delete, add, check_value, check_exists or check_absent", line.Type)
	}
}

func buildAdd(message *parakvv1.Operation) client.Operation {
	operation := client.Add(message.Key, message.Delta)
	if message.IsWideAdd() {
		operation = buildWideAdd(message)
	}
	if message.Maximum != nil {
		operation = operation.WithMaximum(*message.Maximum)
	}
	if message.Minimum != nil {
		operation = operation.WithMinimum(*message.Minimum)
	}
	if message.AllowNegative {
		operation = operation.AllowNegative()
	}
	if message.CreateIfAbsent {
		operation = operation.CreateIfAbsent()
	}
	if message.WithResult {
		operation = operation.WithResult()
	}
	return operation
}
