package cli

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/bulk"
)

// rowLineParser decodes the lines of `import`. Unlike encoding/json, jsontext
// rejects duplicate fields and unpaired surrogates instead of altering the row.
type rowLineParser struct {
	encoding byteEncoding
	input    bytes.Buffer
	decoder  jsontext.Decoder
	unquoted []byte
}

// parseLine is a bulk.LineParser. It also accepts the output of `scan --json`.
func (p *rowLineParser) parseLine(line, buffer []byte) (row bulk.Row, extended []byte, err error) {
	if err := validateTextLine(line); err != nil {
		return row, nil, err
	}
	p.input = *bytes.NewBuffer(line)
	p.decoder.Reset(&p.input)
	if token, err := p.decoder.ReadToken(); err != nil || token.Kind() != '{' {
		return row, nil, errors.New(`expected one JSON object per line, such as {"key":"a","value":"1"}`)
	}
	for p.decoder.PeekKind() != '}' {
		if buffer, err = p.parseField(&row, buffer); err != nil {
			return row, nil, err
		}
	}
	if _, err := p.decoder.ReadToken(); err != nil {
		return row, nil, describeSyntaxError(err)
	}
	switch offset := p.decoder.InputOffset(); {
	case offset != int64(len(line)):
		return row, nil, fmt.Errorf("expected one JSON object per line, ended by LF or CRLF: more text follows at byte %d", offset+1)
	case row.Key == nil || row.Value == nil:
		return row, nil, errors.New(`a row needs the fields "key" and "value"`)
	}
	return row, buffer, nil
}

// parseField sets Key or Value to a slice that is not nil.
func (p *rowLineParser) parseField(row *bulk.Row, buffer []byte) ([]byte, error) {
	quotedName, err := p.decoder.ReadValue()
	if err != nil {
		return nil, describeSyntaxError(err)
	}
	var field *[]byte
	var name string
	switch text := p.unquoteString(quotedName); string(text) {
	case "key":
		field, name = &row.Key, "key"
	case "value":
		field, name = &row.Value, "value"
	case "exists":
		name = "exists"
	case "commit_timestamp":
	default:
		return nil, fmt.Errorf(`field %.40q is unknown, expected "key" and "value"`, text)
	}
	value, err := p.decoder.ReadValue()
	switch {
	case err != nil:
		return nil, describeSyntaxError(err)
	case name == "exists" && value.Kind() != 't':
		return nil, errors.New(`field "exists" must be true, because an import deletes no key`)
	case field == nil:
		return buffer, nil
	case value.Kind() != '"':
		return nil, fmt.Errorf("field %q must be a string, in quotes", name)
	}
	start := len(buffer)
	buffer, err = p.encoding.appendDecoded(slices.Grow(buffer, 1), name, p.unquoteString(value))
	if err != nil {
		return nil, err
	}
	*field = buffer[start:len(buffer):len(buffer)]
	return buffer, nil
}

// unquoteString takes a string that the decoder has validated. The result is
// valid until the next call.
func (p *rowLineParser) unquoteString(quoted []byte) []byte {
	if bytes.IndexByte(quoted, '\\') < 0 {
		return quoted[1 : len(quoted)-1]
	}
	p.unquoted, _ = jsontext.AppendUnquote(p.unquoted[:0], quoted)
	return p.unquoted
}

func describeSyntaxError(err error) error {
	if errors.Is(err, io.ErrUnexpectedEOF) {
		return errors.New("expected one JSON object per line, but the line ends within the object")
	}
	if syntax, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		// jsontext quotes an invalid escape with the bytes after it, which may be part of a value.
		reason, _, _ := strings.Cut(syntax.Err.Error(), " `")
		reason, _, _ = strings.Cut(reason, ` "`)
		return fmt.Errorf("the JSON is invalid at byte %d: %s", syntax.ByteOffset+1, reason)
	}
	return err
}

// formatRowLines returns the lines of `export`.
func formatRowLines(rows []client.Row, encoding byteEncoding) ([]byte, error) {
	var text []byte
	for index, row := range rows {
		var keyErr, valueErr error
		text, keyErr = encoding.appendJSONString(append(text, `{"key":`...), row.Key)
		text, valueErr = encoding.appendJSONString(append(text, `,"value":`...), row.Value)
		if cmp.Or(keyErr, valueErr) != nil {
			return nil, newNotUTF8Error(row.Key)
		}
		if text = append(text, "}\n"...); index == 0 {
			// Most rows of a page are about as large as its first.
			text = slices.Grow(text, min(len(text)*len(rows)*9/8, 1<<20))
		}
	}
	return text, nil
}

// appendJSONString fails for text that is not UTF-8.
func (e byteEncoding) appendJSONString(buffer, data []byte) ([]byte, error) {
	if e != encodingText {
		return append(e.appendEncoded(append(buffer, '"'), data), '"'), nil
	}
	// Growing in steps would allocate several times the size of a value with many escapes.
	const escapeBytes = len(`\u0000`)
	quotedBytes := len(data) + len(`""}`+"\n")
	for _, character := range data {
		if character < ' ' {
			quotedBytes += escapeBytes - 1
		}
	}
	quoted, err := jsontext.AppendQuote(slices.Grow(buffer, quotedBytes), data)
	// AppendQuote has escaped the control characters below DEL.
	if slices.ContainsFunc(data, func(character byte) bool { return character >= 0x7f }) {
		return append(quoted[:len(buffer)], escapeUnprintable(string(quoted[len(buffer):]))...), err
	}
	return quoted, err
}
