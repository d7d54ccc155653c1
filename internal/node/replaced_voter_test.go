package node_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/testing/knownbug"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/voter/consensus"
)

func TestRunningVoterThatIsReplacedLeavesTheRoster(t *testing.T) {
	t.Parallel()
	c := startRestartableCluster(t, 3)
	name := c.slots[2].Name
	c.replaceSlot(2)
	testnode.WaitUntil(t, "the replaced voter stops", func() bool { return c.nodes[2].GetService().CheckServing() != nil })
	require.ErrorIs(t, c.stops[2](), consensus.ErrRetired)
	fleet := peerpb.NewFleetClient(c.connectWith(c.voters[1].TLS, c.voters[0].Listen))
	listed, err := fleet.ListMembers(testnode.NewContext(t), &peerpb.ListMembersRequest{})
	require.NoError(t, err)
	if slices.ContainsFunc(slices.Concat(listed.Members, listed.Expired), func(member *peerpb.FleetMember) bool { return member.Entry.Name == name }) {
		err = fmt.Errorf("%s stays in the roster", name)
	}
	knownbug.ExpectFailure(t, "K876", err, "stays in the roster")
}

func TestVoterThatMissedAChangeAcceptsTheNewVoterOfItsFile(t *testing.T) {
	t.Parallel()
	c := startRestartableCluster(t, 3)
	require.NoError(t, errors.Join(c.stops[0](), c.stops[1](), c.stops[2]()))
	c.voters[0].Voters[2].Name = "added"
	c.startVoter(0)
	testnode.WaitUntil(t, "the voter has resumed", func() bool { return c.nodes[0].GetService().GetStatus().IsAdmitted })
	probed, err := peerpb.NewInspectionClient(c.connectWith(c.voters[1].TLS, c.voters[0].Listen)).Probe(testnode.NewContext(t), &peerpb.ProbeRequest{})
	require.NoError(t, err)
	for range 3 { // The report is malformed, which the voter notices only if it accepts the sender.
		err = c.sendReport(c.issueFiles(auth.RoleVoter, "added"), &peerpb.VoterReport{Name: "added", ClusterId: probed.ClusterId, ReplacementCount: 7})
	}
	if status.Code(err) == codes.InvalidArgument {
		err = nil
	} else {
		err = errors.New("the voter ignores the new voter")
	}
	knownbug.ExpectFailure(t, "K875", err, "ignores the new voter")
}
