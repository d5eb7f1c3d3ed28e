package cli

import (
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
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
