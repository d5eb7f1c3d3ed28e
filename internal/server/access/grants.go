package access

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"go.yaml.in/yaml/v3"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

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

// includes reports whether g permits all that other does. g may be nil, which has no key.
func (g *Grant) includes(other *Grant) bool {
	g = cmp.Or(g, &emptyGrant)
	return other.readable.RemoveSpans(g.readable).CountSpans() == 0 && other.writable.RemoveSpans(g.writable).CountSpans() == 0
}

// parseGrants returns the grants by certificate name. previous has those that they replace, or is nil.
// A name whose keys are unchanged keeps its pointer.
func parseGrants(content []byte, previous map[string]*Grant) (map[string]*Grant, error) {
	content, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	if err != nil {
		return nil, err
	}
	entries, err := decodeEntries(content)
	if err != nil {
		return nil, err
	}
	syntax, err := readSyntax(content)
	if err != nil {
		return nil, err
	}
	grants := make(map[string]*Grant, len(entries))
	for name, entry := range entries {
		grant, err := entry.buildGrant(syntax)
		if err == nil && previous != nil {
			err = entry.checkTruncation(syntax, previous[name])
		}
		if err != nil {
			return nil, fmt.Errorf("name=%q: %w", name, err)
		}
		if earlier := previous[name]; earlier != nil && earlier.includes(grant) && grant.includes(earlier) {
			grant = earlier
		}
		grants[name] = grant
	}
	return grants, nil
}

func decodeEntries(content []byte) (entries map[string]grantEntry, err error) {
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	decoder.KnownFields(true)
	if err := decoder.Decode(&entries); errors.Is(err, io.EOF) || (err == nil && entries == nil) {
		// A copy in progress looks like this.
		return nil, errors.New("the file is empty; write {} to grant nothing")
	} else if err != nil {
		return nil, err
	}
	if err := decoder.Decode(&yaml.Node{}); !errors.Is(err, io.EOF) {
		return nil, errors.New("the file has more than one YAML document")
	}
	return entries, nil
}

func (e grantEntry) buildGrant(syntax grantsSyntax) (*Grant, error) {
	readable, readErr := parsePrefixes(e.Read, syntax)
	writable, writeErr := parsePrefixes(e.Write, syntax)
	return &Grant{readable: kv.MakeSpanSet(slices.Concat(readable, writable)), writable: kv.MakeSpanSet(writable)}, errors.Join(readErr, writeErr)
}

// checkTruncation refuses new keys from a prefix at which an incomplete copy may end: `b` of `balance/` covers more keys.
func (e grantEntry) checkTruncation(syntax grantsSyntax, previous *Grant) error {
	last := grantEntry{Read: syntax.selectUnterminated(e.Read), Write: syntax.selectUnterminated(e.Write)}
	grant, err := last.buildGrant(syntax)
	if err == nil && !previous.includes(grant) {
		err = fmt.Errorf("the file ends within the new prefix %q, like an incomplete copy; end it with a line break", syntax.unterminatedWord)
	}
	return err
}

func parsePrefixes(nodes []yaml.Node, syntax grantsSyntax) ([]kv.Span, error) {
	var spans []kv.Span
	for _, node := range nodes {
		var prefix *string
		if err := node.Decode(&prefix); err != nil {
			return nil, err
		}
		if prefix == nil {
			return nil, fmt.Errorf(`line %d: the prefix is null; put it in quotes, or write "" for all keys`, node.Line)
		}
		if err := syntax.checkPrefix(cmp.Or(node.Alias, &node), *prefix); err != nil {
			return nil, fmt.Errorf("line %d: %w", node.Line, err)
		}
		spans = append(spans, kv.MakePrefixSpan([]byte(*prefix)))
	}
	return spans, nil
}
