package filetree

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/testing/knownbug"
)

func TestListRefusesALinkInThePathOfTheDirectory(t *testing.T) {
	links := []string{"../secrets/rules/key", "real/rule", "outside -> ../secrets", "inside -> real", "../machine -> tree"}
	checkout, archive := createTree(t, append(links, ".git/config", "git -> .git")...), createTree(t, links...)
	for workingDirectory, paths := range map[string][]string{
		checkout:              {"git", "git/", "git/.", "./outside", "outside/rules", "outside/../secrets", "real/../inside", checkout + "/git"},
		archive:               {"outside", "outside/rules", archive + "/outside"},
		archive + "/real":     {"../outside"},
		checkout + "/git":     {"."},
		checkout + "/outside": {"rules"},
		"/":                   {checkout + "/git", checkout + "/../machine/outside/rules"},
	} {
		t.Chdir(workingDirectory)
		for _, path := range paths {
			_, err := List(t.Context(), path, Filter{})
			require.ErrorContains(t, err, "is a symbolic link", path)
		}
		tree, err := List(t.Context(), checkout+"/../machine/real", Filter{})
		require.NoError(t, err)
		require.Len(t, tree.Paths, 1)
	}
}

// enterLinkedDirectory is what a job's runner does, which leaves no trace of the link in the environment.
func enterLinkedDirectory(t *testing.T, link string, files ...string) (entered string) {
	entered, err := filepath.EvalSymlinks(createTree(t, append(files, ".git/config", link)...) + "/policies")
	require.NoError(t, err)
	t.Chdir(entered)
	return entered
}

func TestListRefusesADirectoryThatWasEnteredThroughALink(t *testing.T) {
	for _, link := range []string{"policies -> ../secrets", "policies -> ."} {
		entered := enterLinkedDirectory(t, link, "../secrets/token", "../secrets/empty/.keep", "empty/.keep")
		for _, path := range []string{".", "./", "..", "empty/..", entered} {
			_, err := List(t.Context(), path, Filter{})
			require.ErrorContains(t, err, "contains the working directory", path)
		}
	}
}

func TestListRefusesASubdirectoryOfALinkedWorkingDirectory(t *testing.T) {
	enterLinkedDirectory(t, "policies -> ../secrets", "../secrets/rules/token")
	var err error
	if tree, _ := List(t.Context(), "rules", Filter{}); tree.Paths["token"] != "" {
		err = errors.New("the token is listed")
	}
	knownbug.ExpectFailure(t, "K852", err, "the token is listed")
}

func TestListRefusesGitsOwnDirectory(t *testing.T) {
	_, err := List(t.Context(), createTree(t, ".git/config")+"/.git", Filter{})
	require.ErrorContains(t, err, "is in .git")
}

func TestListRefusesASubmoduleThatIsNotCheckedOut(t *testing.T) {
	checkout := createTree(t, ".git/config", "policies/rule")
	require.NoError(t, os.WriteFile(filepath.Join(checkout, ".gitmodules"), []byte("[submodule \"a\"]\r\n\tpath = policies/team a\r\n"), 0o600))
	require.NoError(t, os.Mkdir(filepath.Join(checkout, "policies/team"), 0o700))
	_, err := List(t.Context(), checkout+"/policies", Filter{})
	require.NoError(t, err)

	require.NoError(t, os.Mkdir(filepath.Join(checkout, "policies/team a"), 0o700))
	for _, path := range []string{"/policies", "/policies/team a"} {
		_, err = List(t.Context(), checkout+path, Filter{})
		require.ErrorContains(t, err, `the submodule "policies/team a" is not checked out`)
	}

	require.NoError(t, os.RemoveAll(filepath.Join(checkout, ".git")))
	_, err = List(t.Context(), checkout+"/policies", Filter{})
	require.ErrorContains(t, err, "is not checked out", "in an archive")
	require.NoError(t, os.WriteFile(filepath.Join(checkout, "policies/team a/.git"), nil, 0o600))
	_, err = List(t.Context(), checkout+"/policies", Filter{})
	require.ErrorContains(t, err, "is not checked out", "after a failed update")
	require.NoError(t, os.WriteFile(filepath.Join(checkout, "policies/team a/.DS_Store"), nil, 0o600))
	_, err = List(t.Context(), checkout+"/policies", Filter{})
	require.ErrorContains(t, err, "is not checked out", "with an ignored file")
}
