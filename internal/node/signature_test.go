package node_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// A replica passes on only the signatures that it has verified.
func TestReplicaVerifiesBatchesThroughARenewalOfTheVoters(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t), testnode.NewContext(t)
	connection := c.connectWith(c.issueFiles(auth.RoleReplica, "child"), c.replica.Listen)
	status, err := peerpb.NewInspectionClient(connection).Probe(ctx, &peerpb.ProbeRequest{})
	require.NoError(t, err)
	stream, err := peerpb.NewReplicationClient(connection).Subscribe(ctx, &peerpb.SubscribeRequest{AfterIndex: status.Head.Index})
	require.NoError(t, err)
	waitForSigner := func(certificates [][]byte) {
		for isFound := false; !isFound; {
			group, err := stream.Recv()
			require.NoError(t, err)
			require.Len(t, group.Signatures, len(group.Batches))
			for _, signature := range group.Signatures {
				require.NotEmpty(t, signature.Data)
				isSigner := func(certificate []byte) bool { return bytes.Equal(certificate, signature.Key.Chain[0]) }
				isFound = isFound || signature.Key != nil && slices.ContainsFunc(certificates, isSigner)
			}
		}
	}

	var certificates [][]byte
	for _, voter := range c.voters {
		certificates = append(certificates, c.readCertificate(voter.TLS))
	}
	waitForSigner(certificates)
	for i, voter := range c.voters {
		certificates[i] = c.readCertificate(c.issueFiles(auth.RoleVoter, voter.Name))
	}
	waitForSigner(certificates)
}
