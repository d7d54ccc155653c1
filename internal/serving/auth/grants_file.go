package auth

import (
	"fmt"
	"strings"

	"github.com/pelletier/go-toml/v2/unstable"

	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/model/access"
	"github.com/dosmark/tidemark/internal/model/kv"
)

// maxSeedSize bounds the grants that the writer puts in one batch.
const maxSeedSize = 2 * kv.MaxTransactionSize

// InvalidGrantError is an error of access.Grant.Validate. An earlier release may have accepted the file.
type InvalidGrantError struct{ error }

// GrantsFile is the content of a permissions file.
type GrantsFile struct {
	// BaseVersion, if set, is the version of the grants that the file is an edit of.
	BaseVersion *string        `toml:"base_version,omitempty" comment:"apply refuses this file if the cluster's grants have changed since this version."`
	Grants      []access.Grant `toml:"grants,omitempty"`
}

// LoadGrants reads a permissions file, and refuses all of it if a line is invalid. An empty path grants nothing.
func LoadGrants(path string) (*access.Grants, error) {
	if path == "" {
		return access.NewGrants(), nil
	}
	grants, _, err := LoadGrantsEdit(path)
	if err == nil && len(access.EncodeRows(grants.ListRows())) > maxSeedSize {
		return nil, fmt.Errorf("%s: a node's permissions file can hold %d bytes of names and prefixes; use tidemark admin permissions apply", path, maxSeedSize)
	}
	return grants, err
}

// LoadGrantsEdit is LoadGrants that also returns GrantsFile.BaseVersion.
func LoadGrantsEdit(path string) (_ *access.Grants, baseVersion *string, _ error) {
	text, err := config.ReadText(path)
	if err != nil {
		return nil, nil, err
	}
	return parseGrantsFile(path, text)
}

func parseGrantsFile(path string, text []byte) (_ *access.Grants, baseVersion *string, _ error) {
	var file GrantsFile
	if err := config.DecodeText(path, text, &file); err != nil {
		return nil, nil, err
	}
	for i, grant := range file.Grants {
		if err := grant.Validate(); err != nil {
			return nil, nil, fmt.Errorf("%s:%d: grant %d %w", path, findGrantLine(text, i), i+1, InvalidGrantError{err})
		}
	}
	grants := access.NewGrants(file.Grants...)
	if err := grants.CheckLimits(); err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	return grants, file.BaseVersion, nil
}

// findGrantLine returns the line on which a grant starts, as a table header or an inline table.
func findGrantLine(text []byte, grantIndex int) int {
	var parser unstable.Parser
	var starts []unstable.Range
	for parser.Reset(text); parser.NextExpression(); {
		expression := parser.Expression()
		key := expression.Key()
		switch key.Next(); {
		case !strings.EqualFold(string(key.Node().Data), "grants"):
		case expression.Kind == unstable.KeyValue && expression.Value().Kind == unstable.Array:
			for tables := expression.Value().Children(); tables.Next(); {
				starts = append(starts, tables.Node().Raw)
			}
		default:
			starts = append(starts, key.Node().Raw)
		}
	}
	return parser.Shape(starts[grantIndex]).Start.Line
}
