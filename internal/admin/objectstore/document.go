package objectstore

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// documentEndFormat ends a document, with the CRC-32C of all bytes before it.
const documentEndFormat = ",\n  \"checksum\": \"%08x\"\n}\n"

// EncodeDocument returns a struct as an indented JSON object, whose last member is the checksum of its text.
func EncodeDocument(document any, maxBytes int) ([]byte, error) {
	text, err := json.Marshal(document, jsontext.WithIndent("  "))
	if err != nil {
		return nil, err
	}
	text = AppendChecksum(bytes.TrimSuffix(text, []byte("\n}")))
	if len(text) > maxBytes {
		return nil, fmt.Errorf("manifest_bytes=%d exceeds max_manifest_bytes=%d", len(text), maxBytes)
	}
	return text, nil
}

// DecodeDocument reverses EncodeDocument. It rejects a wrong checksum and unknown members.
func DecodeDocument(text []byte, document any) error {
	bodyBytes := max(len(text)-len(AppendChecksum(nil)), 0)
	body := text[:bodyBytes:bodyBytes]
	if !bytes.Equal(text, AppendChecksum(body)) {
		return errors.New("it does not end with the checksum of its text")
	}
	return json.Unmarshal(append(body, '}'), document, json.RejectUnknownMembers(true))
}

// AppendChecksum completes the text of a JSON object that lacks its closing brace.
func AppendChecksum(body []byte) []byte {
	return fmt.Appendf(body, documentEndFormat, crc32.Checksum(body, crc32.MakeTable(crc32.Castagnoli)))
}
