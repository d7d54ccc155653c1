package main

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const repositoryRoot = "../.."

func TestEveryMutationStillApplies(t *testing.T) {
	for _, m := range mutations {
		_, err := m.applyEdits(repositoryRoot)
		require.NoError(t, err, m.name)
		requireTestExists(t, m.test)
	}
}

func TestEveryScheduleNamesAnExistingTest(t *testing.T) {
	page, err := os.ReadFile(filepath.Join(repositoryRoot, "test", "schedules.md"))
	require.NoError(t, err)
	rows := regexp.MustCompile(`(?m)^\| [SH]\d+ \|.*$`).FindAllString(string(page), -1)
	require.NotEmpty(t, rows)
	for _, row := range rows {
		tests := regexp.MustCompile(`[\w/]+\.Test\w+`).FindAllString(row, -1)
		require.NotEmpty(t, tests, "row names no test: %s", row)
		for _, test := range tests {
			requireTestExists(t, test)
		}
	}
}

// requireTestExists takes a directory, under internal or the root, a dot, and a test's name.
func requireTestExists(t *testing.T, test string) {
	directory, name, _ := parseTest(test)
	for _, parent := range []string{"internal", "."} {
		paths, err := filepath.Glob(filepath.Join(repositoryRoot, parent, directory, "*_test.go"))
		require.NoError(t, err)
		for _, path := range paths {
			source, err := os.ReadFile(path)
			require.NoError(t, err)
			if strings.Contains(string(source), "\nfunc "+name+"(") {
				return
			}
		}
	}
	t.Errorf("test %s does not exist", test)
}
