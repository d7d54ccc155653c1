package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInitRefusesAnOddVoterCountUnlessTheProtectionIsWaived(t *testing.T) {
	for _, test := range []struct {
		voterCount     int
		variable       string
		flags          []string
		expectedStatus int
		expectedOutput string
	}{
		{voterCount: 6, expectedStatus: exitSuccess, expectedOutput: "formatted"},
		{voterCount: 4, expectedStatus: exitSuccess, expectedOutput: "formatted"},
		{voterCount: 3, expectedStatus: exitRefused, expectedOutput: "--rollback-tolerance 0"},
		{voterCount: 5, expectedStatus: exitRefused, expectedOutput: "--rollback-tolerance 0"},
		{voterCount: 5, variable: "0", expectedStatus: exitSuccess, expectedOutput: "formatted"},
		{voterCount: 5, flags: []string{"--rollback-tolerance=0"}, expectedStatus: exitSuccess, expectedOutput: "formatted"},
		{voterCount: 5, variable: "0", flags: []string{"--rollback-tolerance=1"}, expectedStatus: exitRefused, expectedOutput: "5 voters"},
		{voterCount: 6, variable: "2", expectedStatus: exitUsage, expectedOutput: "expected 0 or 1"},
	} {
		directory := t.TempDir()
		settings := "cluster = 'test'\nname = 'v0'\ndata_dir = 'data'\n"
		for index := range test.voterCount {
			settings += fmt.Sprintf("[[voters]]\nname = 'v%d'\nregion = 'r%[1]d'\naddress = '127.0.0.1:100%[1]d'\n", index)
		}
		path := filepath.Join(directory, "voter.toml")
		require.NoError(t, os.WriteFile(path, []byte(settings), 0o600))
		t.Setenv(rollbackToleranceVariable, test.variable)
		var output strings.Builder
		require.Equal(t, test.expectedStatus, Run(append([]string{"init", "--config", path}, test.flags...), nil, &output, &output), "%+v: %s", test, &output)
		require.Contains(t, output.String(), test.expectedOutput)
		if test.expectedStatus != exitSuccess {
			require.NoDirExists(t, filepath.Join(directory, "data"))
		}
	}
}
