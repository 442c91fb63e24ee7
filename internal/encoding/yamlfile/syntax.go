package yamlfile

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
	textunicode "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

var (
	// versionDirective matches the directive of YAML 1.2, which the parser refuses. The versions differ in how they
	// guess the type of a scalar, and here the target's type decides.
	versionDirective = regexp.MustCompile(`(?m)^(%YAML[ \t]+1\.)2`)
	// bareTag matches, at the start of a node, the tag "!", which the parser drops.
	bareTag = regexp.MustCompile(`^(?:&\S+\s+)?!(?:\s|$)`)
	// unquotedIPv6Endpoint matches a value that YAML takes for a list.
	unquotedIPv6Endpoint = regexp.MustCompile(`\s(\[[[:xdigit:].]*:[[:xdigit:]:.]*\]:\d+)`)
)

// standardTags only restate a node's type.
var standardTags = []string{"!!str", "!!int", "!!float", "!!bool", "!!null", "!!seq", "!!map", "!!merge"}

// prepareText returns data as UTF-8 without a byte order mark, in a form that the parser accepts.
func prepareText(data []byte) ([]byte, error) {
	text, _, err := transform.Bytes(textunicode.BOMOverride(transform.Nop), data)
	if bytes.Contains(text, []byte("%YAML")) {
		text = versionDirective.ReplaceAll(text, []byte("${1}1"))
	}
	return text, err
}

// addSyntaxHint says how to fix the parser's error, for the mistakes whose cause it does not name.
func addSyntaxHint(err error, text []byte) error {
	if strings.HasSuffix(err.Error(), "cannot start any token") {
		return fmt.Errorf("%w; indent with spaces, not tabs, and quote a value that starts with @, %% or `", err)
	}
	if strings.HasSuffix(err.Error(), "alphabetic or numeric character") && bytes.Contains(text, []byte("*.")) {
		return fmt.Errorf(`%w; quote a value that starts with *, as in "*.example.com"`, err)
	}
	if before, _, isFound := bytes.Cut(text, []byte("\u00a0")); isFound {
		return fmt.Errorf("%w; line %d has a no-break space, which is no space in YAML", err, 1+bytes.Count(before, []byte("\n")))
	}
	if match := unquotedIPv6Endpoint.FindSubmatch(text); match != nil {
		return fmt.Errorf("%w; quote an IPv6 address with a port, as in %q", err, match[1])
	}
	return err
}

// position is that of a character, as the parser counts it.
type position struct{ line, column int }

// findBareTags returns the positions in text at which a node, if one starts there, has the tag "!".
func findBareTags(text []byte) map[position]bool {
	const maxPropertiesLength = 256
	if !bytes.ContainsRune(text, '!') {
		return nil
	}
	positions, current := map[position]bool{}, position{1, 1}
	for offset, character := range string(text) {
		rest := text[offset:min(offset+maxPropertiesLength, len(text))]
		if (character == '!' || character == '&') && bareTag.Match(rest) {
			positions[current] = true
		}
		current.column++
		if strings.ContainsRune("\r\n\u0085\u2028\u2029", character) && !bytes.HasPrefix(rest, []byte("\r\n")) {
			current = position{current.line + 1, 1}
		}
	}
	return positions
}

// checkTag rejects a tag that the decoder would otherwise ignore, so that "[! cellular]" does not mean "[cellular]".
func (d *decoder) checkTag(node *yaml.Node, path string) error {
	tag := node.Tag
	if d.bareTags[position{node.Line, node.Column}] {
		tag = "!"
	} else if node.Style&yaml.TaggedStyle == 0 || slices.Contains(standardTags, tag) {
		return nil
	}
	return Errorf(
		path,
		"%.64q is a YAML tag, which is not supported and does not negate; list the values that apply, or quote text that starts with !",
		tag,
	)
}
