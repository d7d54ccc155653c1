package cli

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/testing/testtls"
)

func TestReplaceVoterWorksThroughTheNewVoter(t *testing.T) {
	shell, cluster := formatSecuredCluster(t)
	replacement := *cluster.Voters[2]
	replacement.Name, replacement.Listen = "voter-4", testnode.ReserveAddress(t)
	replacement.DataDirectory = filepath.Join(filepath.Dir(replacement.DataDirectory), replacement.Name)
	replacement.TLS = testtls.Current.GetFiles(auth.RoleVoter, replacement.Name)
	replacement.Voters = slices.Clone(replacement.Voters)
	replacement.Voters[2].Name, replacement.Voters[2].Address = replacement.Name, replacement.Listen
	startBareMajority(shell, cluster)
	shell.repeatWhileRefused("admin force-quorum")
	nodes, _ := runVoters(shell, cluster, &replacement)

	shell.endpoint = replacement.Listen
	shell.repeatWhileRefused("admin replace-voter voter-3 voter-4 region-3 " + replacement.Listen)
	waitUntilServing(t, nodes...)
}
