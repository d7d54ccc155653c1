package auth

import (
	"strings"
	"testing"

	"github.com/pelletier/go-toml/v2"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/dosmark/tidemark/internal/model/access"
)

// A manager chooses names and prefixes, and must not make the output of show mean anything else to apply.
func TestEveryValidGrantSurvivesAFile(t *testing.T) {
	fragments := rapid.SampledFrom([]string{"a", "/", "*", "{a}", "'", `"`, `\`, "\n", "\r", "\x00", "\x1b", "\x7f", "\xff", "\u0085", "\ufeff", "\ufffd", "$"})
	texts := rapid.Map(rapid.SliceOfN(fragments, 1, 3), func(parts []string) string { return strings.Join(parts, "") })
	rapid.Check(t, func(t *rapid.T) {
		grant := access.Grant{Client: texts.Draw(t, "client"), Read: []string{texts.Draw(t, "prefix")}, IsLiteral: rapid.Bool().Draw(t, "isLiteral")}
		if grant.Validate() != nil {
			return
		}
		saved := access.NewGrants(grant)
		text, err := toml.Marshal(GrantsFile{Grants: saved.ListGrants()})
		require.NoError(t, err)
		parsed, _, err := parseGrantsFile("permissions.toml", text)
		require.NoError(t, err)
		require.Equal(t, saved.ListRows(), parsed.ListRows())
	})
}
