package node_test

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/voter/admin"
)

// renameReplica replaces the files of c.replica by a certificate with name.
func (c *testCluster) renameReplica(name string) {
	files := c.issueFiles(auth.RoleReplica, name)
	require.NoError(c.t, os.Rename(files.CertificateFile, c.replica.TLS.CertificateFile))
	require.NoError(c.t, os.Rename(files.KeyFile, c.replica.TLS.KeyFile))
}

// listReplicaOwners returns the owner of each row of a replica, in the roster or expired.
func (c *testCluster) listReplicaOwners(fleet peerpb.FleetClient) (owners []string) {
	listed, err := fleet.ListMembers(testnode.NewContext(c.t), &peerpb.ListMembersRequest{})
	require.NoError(c.t, err)
	for _, member := range slices.Concat(listed.Members, listed.Expired) {
		if !member.Entry.IsVoter {
			owners = append(owners, member.Entry.Owner)
		}
	}
	return owners
}

func TestReplicaWhoseCertificateIsRenamedKeepsOneEntry(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	fleet := peerpb.NewFleetClient(c.connectWith(c.issueFiles(auth.RoleAdministrator, "ops"), c.voters[0].Listen))
	for _, name := range []string{"fleet", "south"} {
		c.renameReplica(name)
		testnode.WaitUntil(t, "the only entry is that of "+name, func() bool {
			return slices.Equal(c.listReplicaOwners(fleet), []string{"replica " + name})
		})
	}
}

func TestEntryOfARevokedNameIsRemovedWhileItsProcessRuns(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	connection := c.connectWith(c.issueFiles(auth.RoleAdministrator, "remover"), c.voters[0].Listen)
	fleet, fleetAdmin := peerpb.NewFleetClient(connection), peerpb.NewFleetAdminClient(new(admin.Attempts).TrackCalls(connection))
	require.NoError(t, c.revokeCertificate(c.readCertificate(c.replica.TLS)))
	c.renameReplica("fleet")
	testnode.WaitUntil(t, "the new name has an entry", func() bool { return slices.Contains(c.listReplicaOwners(fleet), "replica fleet") })

	request := &peerpb.RemoveMembersRequest{Names: []string{c.replica.Name}}
	var removedNames []string
	testnode.WaitUntil(t, "only the running process is left", func() bool {
		response, err := fleetAdmin.RemoveMembers(testnode.NewContext(t), request)
		removedNames = append(removedNames, response.GetRemovedNames()...)
		return err != nil && strings.Contains(err.Error(), "is running")
	})
	require.LessOrEqual(t, len(removedNames), 1, "the entry of the new name was removed too")
	owners := c.listReplicaOwners(fleet)
	require.Contains(t, owners, "replica fleet")
	require.NotContains(t, owners, "replica edge")
}
