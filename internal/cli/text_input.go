package cli

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"unicode/utf16"
	"unicode/utf8"

	"golang.org/x/text/transform"
)

const (
	utf8ByteOrderMark = "\ufeff"
	gzipPrefix        = "\x1f\x8b"
	codeUnitBytes     = 2
	// The UTF-8 form of a surrogate, which is invalid, is 0xed and then a byte from 0xa0 to 0xbf.
	surrogatePrefix = "\xed\xa0"
	// truncatedCharacter is a lead byte of UTF-8 without its continuation.
	truncatedCharacter = "\xe0"
)

var errInputNotUTF8 = errors.New("the text is not UTF-8; convert the file, or use --encoding=hex or --encoding=base64 for binary data")

// decodeByteOrderMark removes a leading byte order mark, and converts the UTF-16
// that it declares to UTF-8. Invalid text stays invalid, so the caller must pass
// each line to validateTextLine.
func decodeByteOrderMark(input io.Reader) io.Reader {
	// A transform.Reader repeats its error, which Peek would otherwise consume.
	buffered := bufio.NewReader(transform.NewReader(input, transform.Nop))
	prefix, _ := buffered.Peek(len(utf8ByteOrderMark))
	if string(prefix) == utf8ByteOrderMark {
		_, _ = buffered.Discard(len(prefix))
		return buffered
	}
	for _, order := range []binary.ByteOrder{binary.LittleEndian, binary.BigEndian} {
		if len(prefix) >= codeUnitBytes && order.Uint16(prefix) == '\ufeff' {
			_, _ = buffered.Discard(codeUnitBytes)
			return transform.NewReader(buffered, utf16Decoder{order: order})
		}
	}
	return buffered
}

// utf16Decoder converts invalid UTF-16 to invalid UTF-8. The decoders of the
// standard library and of x/text substitute U+FFFD, which is valid text.
type utf16Decoder struct {
	transform.NopResetter
	order binary.ByteOrder
}

// Transform implements transform.Transformer.
func (d utf16Decoder) Transform(destination, source []byte, atEOF bool) (writtenBytes, readBytes int, err error) {
	for readBytes < len(source) {
		remaining := source[readBytes:]
		switch {
		case len(remaining) < 2*codeUnitBytes && !atEOF:
			return writtenBytes, readBytes, transform.ErrShortSrc
		case len(destination)-writtenBytes < utf8.UTFMax:
			return writtenBytes, readBytes, transform.ErrShortDst
		case len(remaining) < codeUnitBytes:
			return writtenBytes + copy(destination[writtenBytes:], truncatedCharacter), len(source), nil
		}
		character := rune(d.order.Uint16(remaining))
		readBytes += codeUnitBytes
		if utf16.IsSurrogate(character) && len(remaining) >= 2*codeUnitBytes {
			if pair := utf16.DecodeRune(character, rune(d.order.Uint16(remaining[codeUnitBytes:]))); pair != utf8.RuneError {
				character, readBytes = pair, readBytes+codeUnitBytes
			}
		}
		if utf16.IsSurrogate(character) {
			writtenBytes += copy(destination[writtenBytes:], surrogatePrefix)
		} else {
			writtenBytes += utf8.EncodeRune(destination[writtenBytes:], character)
		}
	}
	return writtenBytes, readBytes, nil
}

// validateTextLine rejects a line that is not valid Unicode. It also rejects NUL,
// which indicates UTF-32, or UTF-16 without a byte order mark.
func validateTextLine(line []byte) error {
	switch {
	case bytes.HasPrefix(line, []byte(utf8ByteOrderMark)):
		return errors.New("a byte order mark is valid only at the start of the file; remove it")
	case bytes.HasPrefix(line, []byte(gzipPrefix)):
		return errors.New("the text is compressed with gzip; decompress it")
	case bytes.IndexByte(line, 0) >= 0:
		return errInputNotUTF8
	case utf8.Valid(line):
		return nil
	}
	for column := 1; ; column++ {
		character, byteCount := utf8.DecodeRune(line)
		switch {
		case character != utf8.RuneError || byteCount > 1:
			line = line[byteCount:]
		case len(line) > 1 && line[0] == surrogatePrefix[0] && line[1]&0xe0 == surrogatePrefix[1]:
			return fmt.Errorf("the text has an unpaired surrogate at column %d", column)
		case string(line) == truncatedCharacter:
			return fmt.Errorf("the text ends within the character at column %d; the file is truncated, or is neither UTF-8 nor UTF-16", column)
		default:
			return errInputNotUTF8
		}
	}
}
