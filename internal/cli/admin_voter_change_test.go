package cli

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// fakeVoterChange accepts every change, and then lists one voter.
type fakeVoterChange struct {
	peerpb.UnimplementedAdminServer
	address string
	voter   *peerpb.VoterSlot
}

func (f *fakeVoterChange) ChangeVoters(context.Context, *peerpb.ChangeVotersRequest) (*peerpb.ChangeVotersResponse, error) {
	return &peerpb.ChangeVotersResponse{ChangeCount: 1, Addresses: []string{f.address}}, nil
}

func (f *fakeVoterChange) ListVoters(context.Context, *peerpb.ListVotersRequest) (*peerpb.ListVotersResponse, error) {
	return &peerpb.ListVotersResponse{ChangeCount: 2, IsChanging: f.voter.Transition != "", Voters: []*peerpb.VoterSlot{f.voter}}, nil
}

func runAddVoter(t *testing.T, listed *peerpb.VoterSlot, timeout string, expectedStatus int) (output string) {
	viewAddress := serveFakeService(t, &peerpb.Admin_ServiceDesc, &fakeVoterChange{voter: listed})
	endpoint := serveFakeService(t, &peerpb.Admin_ServiceDesc, &fakeVoterChange{address: viewAddress})
	return runWithoutTLS(t, expectedStatus, "admin", "add-voter", "new", "west", "127.0.0.1:1", "--timeout", timeout, "--endpoint", endpoint)
}

func TestAddVoterFailsIfAnotherChangeGaveTheVoterAnotherRegion(t *testing.T) {
	t.Parallel()
	runAddVoter(t, &peerpb.VoterSlot{Name: "new", Region: "west"}, "1m", exitSuccess)
	output := runAddVoter(t, &peerpb.VoterSlot{Name: "new", Region: "east"}, "1m", exitUnknown)
	require.Contains(t, output, "another administrator has changed the voters")
}

func TestTimeoutOffersToAbandonOnlyAPreparedChange(t *testing.T) {
	t.Parallel()
	for transition, expectedAdvice := range map[batch.Transition]string{
		batch.TransitionLearner:  "or abandon it with remove-voter or set-voters",
		batch.TransitionIncoming: "it is in the joint stage, which cannot be abandoned",
		batch.TransitionOutgoing: "it is in the joint stage, which cannot be abandoned",
	} {
		t.Run(string(transition), func(t *testing.T) {
			t.Parallel()
			output := runAddVoter(t, &peerpb.VoterSlot{Name: "new", Region: "west", Transition: string(transition)}, "3s", exitUnknown)
			require.Contains(t, output, expectedAdvice)
		})
	}
}
