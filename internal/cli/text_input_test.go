package cli

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"
	"testing"
	"testing/iotest"
	"unicode/utf16"
	"unicode/utf8"
)

var allByteOrders = []binary.AppendByteOrder{binary.LittleEndian, binary.BigEndian}

func encodeCodeUnits(order binary.AppendByteOrder, units []uint16) []byte {
	encoded := order.AppendUint16(nil, 0xfeff)
	for _, unit := range units {
		encoded = order.AppendUint16(encoded, unit)
	}
	return encoded
}

func TestEveryTextFileRejectsInvalidUnicode(t *testing.T) {
	shell := startDataShell(t)
	for command, line := range map[string]struct{ prefix, suffix string }{
		"import":                        {`{"key":"a","value":"x`, `"}`},
		"batch":                         {`{"type":"put","key":"a","value":"x`, `"}`},
		"init --nodes 3 --split-keys -": {"x", ""},
	} {
		prefix := "\n" + line.prefix
		causesByInput := map[string]string{
			prefix + "\xe9" + line.suffix:            "the text is not UTF-8",
			"\ufeff" + prefix + "\xe9" + line.suffix: "the text is not UTF-8",
			prefix + "\xed\xb0\x80" + line.suffix:    "the text has an unpaired surrogate",
			"\n\x1f\x8b\x08":                         "the text is compressed with gzip",
			"\n\ufeff" + line.prefix + line.suffix:   "a byte order mark is valid only at the start",
		}
		for _, order := range allByteOrders {
			encodeFile := func(units ...uint16) string {
				return string(encodeCodeUnits(order, slices.Concat(utf16.Encode([]rune(prefix)), units, utf16.Encode([]rune(line.suffix)))))
			}
			for _, units := range [][]uint16{{0xd83d}, {0xde00}, {0xde00, 0xd83d}, {0xd83d, 0xd83d, 0xde00}} {
				causesByInput[encodeFile(units...)] = "the text has an unpaired surrogate"
			}
			causesByInput[encodeFile()+"\n"] = "the text ends within the character"
		}
		for input, expected := range causesByInput {
			shell.checkError(command, input, exitFailure, "line 2: "+expected)
		}
	}
	shell.checkOutput("export", "", exitSuccess, "")
}

func FuzzDecodeUTF16(f *testing.F) {
	f.Add([]byte("a\x00\xfd\xff\x3d\xd8\x00\xde"))
	f.Add(bytes.Repeat([]byte("\xac\x20\x3d\xd8\x00\xde"), 3000))
	f.Add([]byte("\x3d\xd8\n\x00"))
	f.Fuzz(func(t *testing.T, input []byte) {
		var units []uint16
		for ; len(input) >= codeUnitBytes; input = input[codeUnitBytes:] {
			units = append(units, binary.LittleEndian.Uint16(input))
		}
		expected := utf16.Decode(units)
		isValid := len(input) == 0 && slices.Equal(utf16.Encode(expected), units)
		for _, order := range allByteOrders {
			file := append(encodeCodeUnits(order, units), input...)
			for _, reader := range []io.Reader{bytes.NewReader(file), iotest.OneByteReader(bytes.NewReader(file))} {
				text, err := io.ReadAll(decodeByteOrderMark(reader))
				if err != nil || utf8.Valid(text) != isValid || (isValid && string(text) != string(expected)) || (!isValid && validateTextLine(text) == nil) {
					t.Fatalf("file=%q has text=%q and error=%v, expected is_valid=%t", file, text, err, isValid)
				}
			}
		}
	})
}
