package node_test

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/voter/consensus"
)

// newForeignReport returns a well-formed report of a voter with another cluster ID.
func newForeignReport(name string) *peerpb.VoterReport {
	id := bytes.Repeat([]byte{1}, len(batch.Incarnation{}))
	return &peerpb.VoterReport{
		Name: name, Incarnation: id, ClusterId: id, Vote: id, EchoIncarnation: id, Positions: make([]byte, 3*batch.PositionSize), Disk: 1, ReplacementCount: 7,
	}
}

// sendReport returns the error with which the first voter ends the stream, after it has handled report.
func (c *testCluster) sendReport(files config.TLS, report *peerpb.VoterReport) error {
	ctx := metadata.AppendToOutgoingContext(testnode.NewContext(c.t), "tidemark-cluster-bin", c.voters[0].Cluster)
	stream, err := peerpb.NewConsensusClient(c.connectWith(files, c.voters[0].Listen)).SendReports(ctx)
	require.NoError(c.t, err)
	require.NoError(c.t, stream.Send(report))
	_, err = stream.CloseAndRecv()
	return err
}

func TestReportCountsOnlyUnderTheNameOfItsCertificate(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	require.ErrorContains(t, c.sendReport(c.voters[1].TLS, newForeignReport(c.voters[2].Name)), `does not count for voter "voter-3"`)
}

func TestReplacementsOfAnotherClusterAdmitNoVoterCertificate(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	require.ErrorContains(t, c.sendReport(c.voters[1].TLS, newForeignReport(c.voters[1].Name)), "EOF")
	former := api.NewTidemarkClient(c.connectWith(c.issueFiles(auth.RoleVoter, "former"), c.voters[0].Listen))
	testnode.WaitUntil(t, "a denial arrives before the voter closes the connection", func() bool {
		_, err := former.Get(testnode.NewContext(t), &api.GetRequest{Key: []byte("secret")})
		require.Error(t, err)
		return strings.Contains(err.Error(), "not in the cluster's membership")
	})
}

func TestVoterWithARevokedKeyIsMissingWhileItRuns(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	testnode.WaitUntil(t, "the key is revoked", func() bool { return c.revokeCertificate(c.readCertificate(c.voters[2].TLS)) == nil })
	voter := peerpb.NewAdminClient(c.connectWith(c.issueFiles(auth.RoleAdministrator, "ops"), c.voters[0].Listen))
	isPresent := func() bool {
		listed, err := voter.ListVoters(context.Background(), &peerpb.ListVotersRequest{})
		return err != nil || slices.ContainsFunc(listed.Voters, func(slot *peerpb.VoterSlot) bool {
			return slot.Name == c.voters[2].Name && slot.State != string(consensus.StateMissing)
		})
	}
	testnode.WaitUntil(t, "the voter is missing", func() bool { return !isPresent() })
	require.Never(t, isPresent, 2*time.Second, 20*time.Millisecond, "its reports count after it has reconnected")
}
