package node_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/node"
	"github.com/dosmark/tidemark/internal/node/voternode"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/serving/service"
	"github.com/dosmark/tidemark/internal/testing/testcluster"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/voter"
	"github.com/dosmark/tidemark/internal/voter/admin"
	"github.com/dosmark/tidemark/internal/voter/consensus"
)

// restartableCluster is a testCluster whose nodes stop and start one by one, and so miss changes.
type restartableCluster struct {
	*testCluster
	slots []config.Slot
	nodes []*node.Node
	stops []func() error
}

func startRestartableCluster(t *testing.T, voterCount int) *restartableCluster {
	c := &restartableCluster{testCluster: newEmptyCluster(t), nodes: make([]*node.Node, voterCount), stops: make([]func() error, voterCount)}
	resumeDirectory, err := os.MkdirTemp(voter.DefaultResumeDirectory, "tidemark-test-")
	require.NoError(t, err)
	t.Cleanup(func() { os.RemoveAll(resumeDirectory) })
	c.voters, c.environment.ResumeDirectory = make([]*config.Voter, voterCount), resumeDirectory
	for index := range voterCount {
		c.slots = append(c.slots, config.Slot{Name: fmt.Sprint("voter-", index), Region: fmt.Sprint("region-", index), Address: testnode.ReserveAddress(t)})
	}
	for index := range voterCount {
		c.configureVoter(index)
		require.NoError(t, voternode.FormatVoter(c.voters[index]))
		c.startVoter(index)
	}
	for index, n := range c.nodes {
		waitUntilServing(t, n)
		c.waitForSlot(index, consensus.StateAdmitted, nil)
	}
	return c
}

func waitUntilServing(t *testing.T, n *node.Node) {
	t.Helper()
	testnode.WaitUntil(t, "the node serves", func() bool { return n.GetService().CheckServing() == nil })
}

func (c *restartableCluster) configureVoter(index int) {
	settings := c.newSettings(auth.RoleVoter, c.slots[index].Name, c.slots[index].Address)
	c.voters[index] = &config.Voter{Cluster: "test", Common: settings, Voters: slices.Clone(c.slots), History: testcluster.History}
}

func (c *restartableCluster) startOpenedNode(n *node.Node, err error) (_ *node.Node, stopNode func() error) {
	require.NoError(c.t, err)
	stopNode = sync.OnceValue(startNode(c.t, n))
	c.t.Cleanup(func() { _ = stopNode() })
	return n, stopNode
}

func (c *restartableCluster) startVoter(index int) {
	c.nodes[index], c.stops[index] = c.startOpenedNode(voternode.OpenVoter(c.voters[index], c.environment))
}

func (c *restartableCluster) newStaleReplicaSettings() *config.Replica {
	settings := &config.Replica{Common: c.newSettings(auth.RoleReplica, "edge", testnode.ReserveAddress(c.t)), Region: "south", Join: []string{c.voters[0].Listen}}
	return settings
}

// waitForSlot calls onMismatch, if not nil, until the slot with index has its configured name and the expected state.
func (c *restartableCluster) waitForSlot(index int, expected consensus.VoterState, onMismatch func(context.Context, peerpb.AdminClient) error) {
	testnode.WaitUntil(c.t, "the slot is "+string(expected), func() (isListed bool) {
		ctx := testnode.NewContext(c.t)
		_ = c.callAdmin(func(voter peerpb.AdminClient) error {
			listed, err := voter.ListVoters(ctx, &peerpb.ListVotersRequest{})
			isListed = slices.ContainsFunc(listed.GetVoters(), func(slot *peerpb.VoterSlot) bool {
				return slot.Name == c.slots[index].Name && slot.State == string(expected)
			})
			if err != nil || isListed || onMismatch == nil {
				return err
			}
			return onMismatch(ctx, voter)
		})
		return isListed
	})
}

// replaceSlot gives the slot with index to a new voter, which it does not start.
func (c *restartableCluster) replaceSlot(index int) {
	slot := &c.slots[index]
	request := &peerpb.ReplaceVoterRequest{OldName: slot.Name}
	slot.Name, slot.Address = "new-"+slot.Name, testnode.ReserveAddress(c.t)
	request.Replacement = &peerpb.VoterSlot{Name: slot.Name, Region: slot.Region, Address: slot.Address}
	c.waitForSlot(index, consensus.StateMissing, func(ctx context.Context, voter peerpb.AdminClient) error {
		_, err := voter.ReplaceVoter(ctx, request)
		return err
	})
	c.configureVoter(index)
}

func TestVoterThatMissedTwoReplacementsFormsAQuorumWithThem(t *testing.T) {
	t.Parallel()
	c := startRestartableCluster(t, 5)
	require.NoError(t, c.stops[4]())
	for _, index := range []int{2, 3} {
		require.NoError(t, c.stops[index]())
		c.replaceSlot(index)
		c.startVoter(index)
		c.waitForSlot(index, consensus.StateAdmitted, nil)
	}
	require.NoError(t, errors.Join(c.stops[0](), c.stops[1]()))
	c.startVoter(4)
	waitUntilServing(t, c.nodes[4]) // Its barrier is saved.
}

func TestOneUnknownVoterIsRejectedWithoutAQuorum(t *testing.T) {
	t.Parallel()
	c := startRestartableCluster(t, 3)
	require.NoError(t, errors.Join(c.stops[0](), c.stops[1](), c.stops[2]()))
	c.startVoter(0) // It knows of no writer.
	probed, err := peerpb.NewInspectionClient(c.connectWith(c.voters[1].TLS, c.voters[0].Listen)).Probe(testnode.NewContext(t), &peerpb.ProbeRequest{})
	require.NoError(t, err)
	// The report is malformed, which the voter notices only if it accepts the sender.
	isAccepted := func(name string) bool {
		err := c.sendReport(c.issueFiles(auth.RoleVoter, name), &peerpb.VoterReport{Name: name, ClusterId: probed.ClusterId, ReplacementCount: 7})
		return status.Code(err) == codes.InvalidArgument
	}
	for range 3 {
		require.False(t, isAccepted("first"))
	}
	testnode.WaitUntil(t, "two unknown voters are accepted", func() bool { return isAccepted("second") && isAccepted("first") })
}

func TestReplacedVoterWithARevokedCertificateStops(t *testing.T) {
	t.Parallel()
	c := startRestartableCluster(t, 3)
	require.NoError(t, c.stops[2]())
	replaced := c.voters[2]
	c.replaceSlot(2)
	testnode.WaitUntil(t, "the certificate is revoked", func() bool { return c.revokeCertificate(c.readCertificate(replaced.TLS)) == nil })
	returned, err := voternode.OpenVoter(replaced, c.environment)
	require.NoError(t, err)
	require.ErrorIs(t, returned.Run(testnode.NewContext(t)), consensus.ErrRetired)

	require.NoError(t, errors.Join(c.stops[0](), c.stops[1]()))
	isolated, err := voternode.OpenVoter(replaced, c.environment)
	require.NoError(t, err)
	require.ErrorIs(t, isolated.Run(testnode.NewContext(t)), consensus.ErrRetired, "after a restart without any peer")
}

func TestRevokedReplicaServesNoStaleReadAfterARestart(t *testing.T) {
	t.Parallel()
	c := startRestartableCluster(t, 3)
	settings := c.newStaleReplicaSettings()
	replica, stopReplica := c.startOpenedNode(node.OpenReplica(settings, c.environment))
	waitUntilServing(t, replica)
	testnode.WaitUntil(t, "the certificate is revoked", func() bool { return c.revokeCertificate(c.readCertificate(settings.TLS)) == nil })
	testnode.WaitUntil(t, "the replica knows of it", func() bool { return strings.Contains(fmt.Sprint(replica.GetService().CheckServing()), "is revoked") })
	require.NoError(t, errors.Join(c.stops[0](), c.stops[1](), c.stops[2](), stopReplica()))

	replica, _ = c.startOpenedNode(node.OpenReplica(settings, c.environment))
	require.ErrorIs(t, replica.GetService().CheckServing(), service.ErrUnavailable)
}

func TestFencedNodeIsCopiedOnlyByAReplicaInItsRecoveryFile(t *testing.T) {
	t.Parallel()
	c := startRestartableCluster(t, 3)
	fleet := peerpb.NewFleetAdminClient(new(admin.Attempts).TrackCalls(c.connectWith(c.issueFiles(auth.RoleAdministrator, "ops"), c.voters[2].Listen)))
	testnode.WaitUntil(t, "the bound is set", func() bool {
		_, err := fleet.SetMaxStaleness(testnode.NewContext(t), &peerpb.SetMaxStalenessRequest{MaxStalenessNanos: int64(time.Second)})
		return err == nil
	})
	require.NoError(t, c.stops[2]())
	leakedReplica, leakedVoter := c.issueFiles(auth.RoleReplica, "leaked"), c.voters[1].TLS
	voterConnection, voterCertificate := c.connectWith(leakedVoter, c.voters[2].Listen), c.readCertificate(leakedVoter)
	require.NoError(t, c.stops[1]())
	c.configureVoter(1) // It gets a new key.
	c.startVoter(1)
	for _, certificate := range [][]byte{c.readCertificate(leakedReplica), voterCertificate} {
		testnode.WaitUntil(t, "the key is revoked", func() bool { return c.revokeCertificate(certificate) == nil })
	}
	require.NoError(t, errors.Join(c.stops[0](), c.stops[1]()))
	c.startVoter(2)

	listed := c.issueFiles(auth.RoleReplica, "listed")
	require.NoError(t, os.Link(listed.CertificateFile, filepath.Join(c.voters[2].DataDirectory, node.RecoveryFileName)))
	openSnapshot := func(connection *grpc.ClientConn) error {
		ctx, cancel := context.WithCancel(testnode.NewContext(t))
		defer cancel()
		stream, err := peerpb.NewReplicationClient(connection).OpenSnapshot(ctx, &peerpb.OpenSnapshotRequest{}, grpc.WaitForReady(true))
		require.NoError(t, err)
		_, err = stream.Recv()
		return err
	}
	require.NoError(t, openSnapshot(c.connectWith(listed, c.voters[2].Listen)))
	connection := c.connectWith(leakedReplica, c.voters[2].Listen)
	for _, method := range strings.Fields(`Replication/Subscribe Replication/SubscribeBackup Replication/OpenSnapshot
		Replication/ReadSnapshot Replication/ReadValues History/ReadArchive`) {
		require.ErrorContains(t, callMethod(testnode.NewContext(t), connection, "/tidemark.peer.v1."+method), node.RecoveryFileName, method)
	}

	require.ErrorContains(t, openSnapshot(voterConnection), node.RecoveryFileName)
}

func TestDivergedReplicaServesNoStaleReadAfterARestart(t *testing.T) {
	t.Parallel()
	c := startRestartableCluster(t, 3)
	restartVoters := func(whileStopped func(*config.Voter)) {
		require.NoError(t, errors.Join(c.stops[0](), c.stops[1](), c.stops[2]()))
		c.environment.ResumeDirectory = ""
		for index, settings := range c.voters {
			whileStopped(settings)
			c.startVoter(index)
		}
	}
	restartVoters(func(settings *config.Voter) {
		require.NoError(t, os.CopyFS(settings.DataDirectory+"-copy", os.DirFS(settings.DataDirectory)))
	})
	settings := c.newStaleReplicaSettings()
	replica, stopReplica := c.startOpenedNode(node.OpenReplica(settings, c.environment))
	waitUntilServing(t, replica)
	require.NoError(t, stopReplica())
	restartVoters(func(settings *config.Voter) { settings.DataDirectory += "-copy" })

	replica, err := node.OpenReplica(settings, c.environment)
	require.NoError(t, err)
	require.ErrorIs(t, replica.Run(testnode.NewContext(t)), batch.ErrChainMismatch)
	require.NoError(t, errors.Join(c.stops[0](), c.stops[1](), c.stops[2]()))
	replica, _ = c.startOpenedNode(node.OpenReplica(settings, c.environment))
	require.ErrorIs(t, replica.GetService().CheckServing(), service.ErrUnavailable)
}

func TestFencedReplicaIsNotCopiedWithAVoterKey(t *testing.T) {
	t.Parallel()
	c := startRestartableCluster(t, 3)
	settings := c.newStaleReplicaSettings()
	replica := c.runNode(node.OpenReplica(settings, c.environment))
	waitUntilServing(t, replica)
	fleet := peerpb.NewFleetAdminClient(new(admin.Attempts).TrackCalls(c.connectWith(c.issueFiles(auth.RoleAdministrator, "ops"), c.voters[2].Listen)))
	testnode.WaitUntil(t, "the replica has the bound", func() bool {
		response, err := fleet.SetMaxStaleness(testnode.NewContext(t), &peerpb.SetMaxStalenessRequest{MaxStalenessNanos: int64(time.Second)})
		return err == nil && len(response.PendingNames) == 0
	})
	require.NoError(t, errors.Join(c.stops[0](), c.stops[1](), c.stops[2]()))
	connection := c.connectWith(c.voters[1].TLS, settings.Listen)
	testnode.WaitUntil(t, "the replica refuses a snapshot", func() bool {
		ctx, cancel := context.WithCancel(testnode.NewContext(t))
		defer cancel()
		err := callMethod(ctx, connection, peerpb.Replication_OpenSnapshot_FullMethodName)
		return err != nil && strings.Contains(err.Error(), node.RecoveryFileName)
	})
}
