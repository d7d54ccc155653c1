package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const sampleFile = `cluster = "policy"
name = "a"
data_dir = "data"
preferred_writer_region = "east"
voters = [
  {name = "a", region = "east", address = "127.0.0.1:1"},
  {name = "b", region = "west", address = "127.0.0.1:2"},
  {name = "c", region = "north", address = "127.0.0.1:3"},
]
[retention]
duration = "5m"
`

func loadText(t *testing.T, directory, text string) (*Voter, error) {
	path := filepath.Join(directory, "voter.toml")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	voter, err := LoadVoter(path)
	if err != nil {
		return nil, err
	}
	return voter, voter.Validate()
}

func TestLoadVoterAcceptsFilesAsUsersSaveThem(t *testing.T) {
	directory := t.TempDir()
	expected, err := loadText(t, directory, sampleFile)
	require.NoError(t, err)
	require.Equal(t, filepath.Join(directory, "data"), expected.DataDirectory)
	require.Equal(t, "127.0.0.1:1", expected.Listen)
	require.Equal(t, 5*time.Minute, expected.Retention.Duration.Duration)
	for _, text := range []string{"\ufeff" + sampleFile, strings.ReplaceAll(sampleFile, "\n", "\r\n\r\n")} {
		actual, err := loadText(t, directory, text)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestInvalidFileNamesTheCause(t *testing.T) {
	for _, test := range []struct{ old, new, expected string }{
		{"data_dir", "datadir", `voter.toml:3: unknown setting "datadir"`},
		{`"5m"`, `"soon"`, `invalid duration "soon"`},
		{`"policy"`, `policy`, "voter.toml:1:"},
		{`"north"`, `"west"`, `region "west" holds at least half`},
		{`  {name = "c"`, `# {name = "c"`, "3 to 6 voters, not 2"},
		{"127.0.0.1:3", "127.0.0.1:2", "share a name or an address"},
		{"127.0.0.1:3", "127.0.0.1", "missing port"},
		{"127.0.0.1:1", "0.0.0.0:1", "not loopback and TLS is off"},
		{"name = \"a\"\n", "name = \"d\"\n", `name "d" is not one of the voters`},
		{`writer_region = "east"`, `writer_region = "south"`, `"south" has no voter`},
		{"[retention]", "[tls]\nca_file = \"ca.pem\"\n[retention]", "TLS needs"},
	} {
		_, err := loadText(t, t.TempDir(), strings.Replace(sampleFile, test.old, test.new, 1))
		require.ErrorContains(t, err, test.expected)
	}
}

func TestPlacementSurvivesTheLossOfAnyRegion(t *testing.T) {
	for _, regions := range []string{"abc", "abcd", "aabbc", "aabbcc", "aabcde"} {
		require.NoError(t, ValidatePlacement(strings.Split(regions, "")), regions)
	}
	for regions, expected := range map[string]string{"aabc": "at most 1 in each", "aaabbc": "at most 2 in each", "aabbccd": "not 7"} {
		require.ErrorContains(t, ValidatePlacement(strings.Split(regions, "")), expected)
	}
}
