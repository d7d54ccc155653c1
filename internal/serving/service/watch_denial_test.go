package service_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/servingstate"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/serving/service"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/testing/testtls"
)

// K1238.
func TestStartingNodeCountsNoDenialForAWatch(t *testing.T) {
	node := testnode.Start(t, testnode.Options{Authority: testtls.NewAuthority(t.TempDir(), "grants = []"), StartPaused: true})
	ctx := auth.WithIdentity(testnode.NewContext(t), auth.Identity{Role: auth.RoleClient, Name: "reader"})
	_, err := node.Service.OpenWatch(ctx, service.WatchOptions{Keys: kv.Range{Key: []byte("key")}}, func() {})
	require.ErrorIs(t, err, servingstate.ErrStarting)
	require.Zero(t, node.Permissions.GetDeniedCount())
}
