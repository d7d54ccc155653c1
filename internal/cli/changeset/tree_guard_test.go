package changeset

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/cli/filetree"
)

func TestTreeThatOwnsItsPrefixDependsOnEveryKeyOfIt(t *testing.T) {
	filePath := filepath.Join(t.TempDir(), "rule")
	require.NoError(t, os.WriteFile(filePath, []byte("deny"), 0o600))
	isGuarded := func(prunes bool, records ...client.Record) bool {
		pages := func(yield func(client.Page, error) bool) { yield(client.Page{Records: records}, nil) }
		plan, err := PlanTree(t.Context(), filetree.Tree{Paths: map[string]string{"rule": filePath}}, pages, TreeOptions{Prefix: "p/", Prunes: prunes})
		require.NoError(t, err)
		push, _ := plan.BuildPush()
		return push.Unchanged != nil
	}
	foreign := client.Record{Key: "p/other", Version: 2}
	require.True(t, isGuarded(false))
	require.True(t, isGuarded(true, foreign))
	require.False(t, isGuarded(false, foreign))
	require.True(t, isGuarded(true, client.Record{Key: "p/.heartbeat", Version: 2}))
}
