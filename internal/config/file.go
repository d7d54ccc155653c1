package config

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"

	"github.com/dosmark/tidemark/internal/platform/textfile"
)

// ReadText returns the content of a file as UTF-8, without a byte order mark.
func ReadText(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	text, err := io.ReadAll(textfile.NewReader(bytes.NewReader(content)))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return text, nil
}

// DecodeFile is DecodeText of the file at path.
func DecodeFile(path string, target any) error {
	text, err := ReadText(path)
	if err != nil {
		return err
	}
	return DecodeText(path, text, target)
}

// DecodeText decodes the TOML text of the file at path into target. Errors name
// the line, and a setting that target does not have is an error.
func DecodeText(path string, text []byte, target any) error {
	err := toml.NewDecoder(bytes.NewReader(lowerKeys(text))).DisallowUnknownFields().Decode(target)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		line, _ := unknown.Errors[0].Position()
		return fmt.Errorf("%s:%d: unknown setting %q", path, line, strings.Join(unknown.Errors[0].Key(), "."))
	}
	if malformed, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := malformed.Position()
		return fmt.Errorf("%s:%d: %w", path, line, err)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// lowerKeys returns text with every key in lower case. The decoder matches fields in any case, but
// finds repeated keys only in the same case, so [[Grants]] would replace an earlier [[grants]].
func lowerKeys(text []byte) []byte {
	lowered := bytes.Clone(text)
	var visitNode func(*unstable.Node)
	visitNode = func(node *unstable.Node) {
		if node.Kind == unstable.Key {
			key := lowered[node.Raw.Offset:][:node.Raw.Length]
			if lower := bytes.ToLower(key); len(lower) == len(key) {
				copy(key, lower)
			}
		}
		for children := node.Children(); children.Next(); {
			visitNode(children.Node())
		}
	}
	var parser unstable.Parser
	for parser.Reset(text); parser.NextExpression(); { // The decoder reports a syntax error.
		visitNode(parser.Expression())
	}
	return lowered
}
