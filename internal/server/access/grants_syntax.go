package access

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
)

const (
	quotedStyles = yaml.SingleQuotedStyle | yaml.DoubleQuotedStyle
	blockStyles  = yaml.LiteralStyle | yaml.FoldedStyle
)

var (
	permittedTags = []string{"!!binary", "!!str", "!!seq", "!!map", "!!null"}
	// bareTagPattern matches the tag "!", also as "!<!>", of which the parser leaves no trace, and the same text in strings and comments.
	bareTagPattern = regexp.MustCompile(`!([\s>\x{85}\x{2028}\x{2029}])`)
	// splitWordPattern matches a prefix and its comment if they read as one text, like `user #1/`.
	splitWordPattern = regexp.MustCompile(`[\pL\pN]\n#\S`)
)

// grantsSyntax finds the YAML that would grant other keys than its text shows.
type grantsSyntax struct {
	aliasNames map[string]bool
	// unterminatedWord is the file's last word, if no line break follows it.
	unterminatedWord string
}

// readSyntax fails for a tag that the decoder would ignore. content is valid YAML in UTF-8.
func readSyntax(content []byte) (grantsSyntax, error) {
	syntax := grantsSyntax{aliasNames: map[string]bool{}}
	lastLine := string(content)
	lastLine = lastLine[strings.LastIndexAny(lastLine, "\r\n")+1:]
	syntax.unterminatedWord = findLastWord(lastLine)
	var root yaml.Node
	if err := yaml.Unmarshal(bareTagPattern.ReplaceAll(content, []byte("!_$1")), &root); err != nil {
		return syntax, err
	}
	return syntax, syntax.visitNode(&root)
}

func (s grantsSyntax) visitNode(node *yaml.Node) error {
	if node.Style&yaml.TaggedStyle != 0 && !slices.Contains(permittedTags, node.Tag) {
		return fmt.Errorf(`line %d: "!" starts a YAML tag; put text that starts with it in quotes. Grants cannot exclude keys`, node.Line)
	}
	if node.Kind == yaml.AliasNode {
		s.aliasNames[node.Value] = true
	}
	for _, child := range node.Content {
		if err := s.visitNode(child); err != nil {
			return err
		}
	}
	return nil
}

// checkPrefix takes a scalar and its decoded text.
func (s grantsSyntax) checkPrefix(node *yaml.Node, prefix string) error {
	switch isQuoted := node.Style&quotedStyles != 0; {
	case prefix == "" && (!isQuoted || node.Tag == "!!binary"):
		return errors.New(`the prefix is empty; put it in quotes, or write "" for all keys`)
	case node.Anchor != "" && !s.aliasNames[node.Anchor]:
		return fmt.Errorf(`"&%s" is a YAML anchor that nothing refers to; remove it, or put the prefix in quotes`, node.Anchor)
	case node.Style&blockStyles != 0 && node.Tag != "!!binary" && strings.Contains(prefix, "\n"):
		return errors.New(`"|" and ">" start a YAML block, which adds line breaks; put the prefix in quotes`)
	case !isQuoted && splitWordPattern.MatchString(node.Value+"\n"+node.LineComment):
		return fmt.Errorf(`%q is a YAML comment after the prefix %q; put the prefix in quotes, or a space after "#"`, node.LineComment, prefix)
	default:
		return nil
	}
}

// selectUnterminated returns the prefixes that may continue beyond the end of the file.
func (s grantsSyntax) selectUnterminated(nodes []yaml.Node) []yaml.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(node yaml.Node) bool {
		word := findLastWord(node.Value)
		if node.Kind == yaml.AliasNode {
			word = "*" + word
		}
		return node.Style&quotedStyles != 0 || word != s.unterminatedWord
	})
}

func findLastWord(text string) string {
	text = strings.TrimRight(text, " \t\n")
	return text[strings.LastIndexAny(text, " \t\n")+1:]
}
