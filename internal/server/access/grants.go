package access

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"

	"go.yaml.in/yaml/v3"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// Grant is the keys that one certificate name may use. The zero value has none.
type Grant struct {
	// readable includes writable, because a condition or an add reveals a value.
	readable, writable kv.SpanSet
}

// grantEntry keeps the prefixes as nodes. A decoded null would be the empty prefix, which is every key.
type grantEntry struct {
	Read  []yaml.Node `yaml:"read"`
	Write []yaml.Node `yaml:"write"`
}

// parseGrants returns the grants by certificate name.
func parseGrants(content []byte) (map[string]*Grant, error) {
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	decoder.KnownFields(true)
	var entries map[string]grantEntry
	if err := decoder.Decode(&entries); errors.Is(err, io.EOF) || (err == nil && entries == nil) {
		// A copy in progress looks like this.
		return nil, errors.New("the file is empty; write {} to grant nothing")
	} else if err != nil {
		return nil, err
	}
	if err := decoder.Decode(&yaml.Node{}); !errors.Is(err, io.EOF) {
		return nil, errors.New("the file has more than one YAML document")
	}
	grants := make(map[string]*Grant, len(entries))
	for name, entry := range entries {
		readable, readErr := parsePrefixes(entry.Read)
		writable, writeErr := parsePrefixes(entry.Write)
		if err := errors.Join(readErr, writeErr); err != nil {
			return nil, fmt.Errorf("name=%q: %w", name, err)
		}
		grants[name] = &Grant{readable: kv.MakeSpanSet(slices.Concat(readable, writable)), writable: kv.MakeSpanSet(writable)}
	}
	return grants, nil
}

func parsePrefixes(nodes []yaml.Node) ([]kv.Span, error) {
	var spans []kv.Span
	for _, node := range nodes {
		var prefix *string
		if err := node.Decode(&prefix); err != nil {
			return nil, err
		}
		if prefix == nil {
			return nil, fmt.Errorf(`line %d: the prefix is null; put it in quotes, or write "" for all keys`, node.Line)
		}
		spans = append(spans, kv.MakePrefixSpan([]byte(*prefix)))
	}
	return spans, nil
}
