package cli

import (
	"fmt"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf16"
	"unicode/utf8"
)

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
