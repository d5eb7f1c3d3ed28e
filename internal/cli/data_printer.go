package cli

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"unicode/utf8"

	"github.com/lemonfield-pay/parakv/client"
)

// outputBufferBytes is the capacity of a pipe on Linux.
const outputBufferBytes = 64 << 10

// dataPrinter writes the results of a data command as text or JSON Lines.
type dataPrinter struct {
	output   *bufio.Writer
	json     bool
	encoding byteEncoding
}

// rowColumns selects what is printed of a row.
type rowColumns int

const (
	columnsKeyAndValue rowColumns = iota
	columnsKeyOnly
	// columnsValueOnly applies to text. JSON always has the key.
	columnsValueOnly
)

// Timestamps are JSON strings, because they exceed the 53 bits of a double.
type rowRecord struct {
	Key             string           `json:"key"`
	Value           *string          `json:"value,omitempty"`
	Exists          bool             `json:"exists"`
	CommitTimestamp client.Timestamp `json:"commit_timestamp,string,omitempty"`
}

func newDataPrinter(output io.Writer, flags *dataFlags) *dataPrinter {
	return &dataPrinter{output: bufio.NewWriterSize(output, outputBufferBytes), json: flags.json, encoding: flags.encoding}
}

// printRecord prints record as JSON, or else text if that is not empty.
func (p *dataPrinter) printRecord(record any, text string) error {
	if p.json {
		var line strings.Builder
		encoder := json.NewEncoder(&line)
		encoder.SetEscapeHTML(false)
		if err := encoder.Encode(record); err != nil {
			return err
		}
		text = escapeUnprintable(line.String())
	}
	_, err := p.output.WriteString(text)
	return err
}

// printRow prints no text for an absent key.
func (p *dataPrinter) printRow(row client.Row, columns rowColumns) error {
	key, value := p.encoding.encodeBytes(row.Key), ""
	record := rowRecord{Key: key, Exists: row.Exists, CommitTimestamp: row.CommitTimestamp}
	if row.Exists && columns != columnsKeyOnly {
		value = p.encoding.encodeBytes(row.Value)
		record.Value = &value
	}
	var text string
	switch {
	case p.json:
		if !utf8.ValidString(key) || !utf8.ValidString(value) {
			return newNotUTF8Error(row.Key)
		}
	case !row.Exists:
	case columns == columnsKeyOnly:
		text = quoteIfUnprintable(key) + "\n"
	case columns == columnsValueOnly:
		text = quoteIfUnprintable(value) + "\n"
	default:
		text = quoteIfUnprintable(key) + "\t" + quoteIfUnprintable(value) + "\n"
	}
	return p.printRecord(record, text)
}

func newNotUTF8Error(key []byte) error {
	return fmt.Errorf("key=%.80q or its value is not UTF-8, which JSON requires; use --encoding=hex or --encoding=base64", key)
}
