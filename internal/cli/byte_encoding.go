package cli

import (
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf16"
	"unicode/utf8"
)

// byteEncoding is the form of keys and values on the command line. It implements
// pflag.Value.
type byteEncoding string

const (
	encodingText   byteEncoding = "text"
	encodingHex    byteEncoding = "hex"
	encodingBase64 byteEncoding = "base64"
)

func (e *byteEncoding) String() string { return string(*e) }
func (e *byteEncoding) Type() string   { return "string" }

func (e *byteEncoding) Set(name string) error {
	switch encoding := byteEncoding(name); encoding {
	case encodingText, encodingHex, encodingBase64:
		*e = encoding
		return nil
	}
	return errors.New("expected text, hex or base64")
}

func (e byteEncoding) decodeBytes(parameter, text string) ([]byte, error) {
	return e.appendDecoded([]byte{}, parameter, []byte(text))
}

// appendDecoded names the parameter in its error, but not text, which may be a value.
func (e byteEncoding) appendDecoded(buffer []byte, parameter string, text []byte) (data []byte, err error) {
	switch e {
	case encodingHex:
		data, err = hex.AppendDecode(buffer, text)
	case encodingBase64:
		data, err = base64.StdEncoding.AppendDecode(buffer, text)
	default:
		return append(buffer, text...), nil
	}
	if err != nil {
		return nil, fmt.Errorf("%s is not valid for --encoding=%s: %w", parameter, e, err)
	}
	return data, nil
}

func (e byteEncoding) decodeKeys(arguments []string) (keys [][]byte, err error) {
	keys = make([][]byte, len(arguments))
	for index, argument := range arguments {
		if keys[index], err = e.decodeBytes(fmt.Sprintf("KEY=%.80q", argument), argument); err != nil {
			return nil, err
		}
	}
	return keys, nil
}

// encodeBytes is the inverse of decodeBytes.
func (e byteEncoding) encodeBytes(data []byte) string {
	if e == encodingText {
		return string(data)
	}
	return string(e.appendEncoded(nil, data))
}

func (e byteEncoding) appendEncoded(buffer, data []byte) []byte {
	switch e {
	case encodingHex:
		return hex.AppendEncode(buffer, data)
	case encodingBase64:
		return base64.StdEncoding.AppendEncode(buffer, data)
	default:
		return append(buffer, data...)
	}
}

// quoteIfUnprintable returns text as it is, or as a Go string literal if it is
// not printable or could be mistaken for a literal.
func quoteIfUnprintable(text string) string {
	if !utf8.ValidString(text) || strings.HasPrefix(text, `"`) || strings.ContainsFunc(text, isUnprintable) {
		return strconv.Quote(text)
	}
	return text
}

func isUnprintable(character rune) bool { return !unicode.IsPrint(character) }

// escapeUnprintable writes unprintable characters other than newline and tab as
// JSON escapes, so that they cannot control a terminal.
func escapeUnprintable(text string) string {
	var escaped strings.Builder
	escaped.Grow(len(text))
	for _, character := range text {
		if character == '\n' || character == '\t' || !isUnprintable(character) {
			escaped.WriteRune(character)
			continue
		}
		for _, unit := range utf16.AppendRune(nil, character) {
			fmt.Fprintf(&escaped, `\u%04x`, unit)
		}
	}
	return escaped.String()
}
