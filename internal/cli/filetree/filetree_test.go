package filetree

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// createTree returns a directory with an empty file for each entry, or a symbolic link for "NAME -> TARGET".
func createTree(t *testing.T, entries ...string) string {
	directory := filepath.Join(t.TempDir(), "tree")
	for _, entry := range entries {
		name, target, isLink := strings.Cut(entry, " -> ")
		name = filepath.Join(directory, name)
		require.NoError(t, os.MkdirAll(filepath.Dir(name), 0o700))
		if isLink {
			require.NoError(t, os.Symlink(strings.Replace(target, "ROOT", directory, 1), name))
		} else {
			require.NoError(t, os.WriteFile(name, nil, 0o600))
		}
	}
	return directory
}

func TestListTakesACheckoutAsUsersHaveIt(t *testing.T) {
	directory := createTree(t, "a b.json", "cafe\u0301", "common/rule", "eu -> common", "us/rule -> ../common/rule", "absolute -> ROOT/common/rule",
		"..data/mounted", "mounted -> ..data/mounted", ".manifest", "../link -> tree", "../sibling/file", "../entered -> sibling",
		".git/config", "vendor/.git", ".gitignore", "a~", "#a#", ".#a -> user@host.1", "us/.a.swp", "a.BAK", "a.orig", "Thumbs.db")
	t.Chdir(filepath.Join(directory, "../entered"))
	for _, spelling := range []string{directory, directory + "/", directory + "/../link", "../tree"} {
		tree, err := List(t.Context(), spelling, Filter{Included: []string{".manifest", ".gi?"}})
		require.NoError(t, err)
		require.Equal(t, []string{".manifest", "a b.json", "absolute", "caf\u00e9", "common/rule", "eu/rule", "mounted", "us/rule"}, slices.Sorted(maps.Keys(tree.Paths)))
		require.ElementsMatch(t, []string{"..data", ".gitignore", "a~", "#a#", ".#a", "us/.a.swp", "a.BAK", "a.orig", "Thumbs.db"}, tree.IgnoredPaths)
	}
}

func TestListNamesWhatItCannotTake(t *testing.T) {
	withPipe := createTree(t, "a")
	require.NoError(t, syscall.Mkfifo(filepath.Join(withPipe, "pipe"), 0o600))
	for directory, expected := range map[string]string{
		createTree(t, "../secret", "a -> ../secret"):     "is outside the directory",
		createTree(t, ".git/config", "a -> .git/config"): "or in .git",
		createTree(t, "a -> absent"):                     `symbolic link "a": its target does not exist`,
		createTree(t, "a -> b", "b -> a"):                `symbolic link "a"`,
		createTree(t, "a/b -> ../c", "c/d -> ../a"):      `"a/b/d" leads to a directory that contains it`,
		createTree(t, "caf\u00e9", "cafe\u0301"):         "different Unicode forms",
		createTree(t, "a") + "/a":                        "is not a directory",
		withPipe:                                         `"pipe" is not a regular file`,
	} {
		_, err := List(t.Context(), directory, Filter{})
		require.ErrorContains(t, err, expected)
	}
}
