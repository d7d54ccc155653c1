package cli

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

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

// fakeEarlierVoter answers as a voter of 0.4.0. It fails each change that reaches it with the message "received by" and its name.
type fakeEarlierVoter struct {
	peerpb.UnimplementedAdminServer
	view *peerpb.ListVotersResponse
}

func (fakeEarlierVoter) GetMembershipVersion(context.Context, *peerpb.GetMembershipVersionRequest) (*peerpb.MembershipVersion, error) {
	return &peerpb.MembershipVersion{Epoch: 1}, nil
}

func (f fakeEarlierVoter) ListVoters(context.Context, *peerpb.ListVotersRequest) (*peerpb.ListVotersResponse, error) {
	return f.view, nil
}

func (f fakeEarlierVoter) ChangeVoters(context.Context, *peerpb.ChangeVotersRequest) (*peerpb.ChangeVotersResponse, error) {
	return nil, status.Error(codes.FailedPrecondition, "received by "+f.view.Observer)
}

func (f fakeEarlierVoter) ReplaceVoter(context.Context, *peerpb.ReplaceVoterRequest) (*peerpb.ReplaceVoterResponse, error) {
	return nil, status.Error(codes.FailedPrecondition, "received by "+f.view.Observer)
}

// K1282. Each command starts at a follower, whose list of voters is outdated.
func TestRemovalIsNotSentToAWriterThatDoesNotCheckTheHistory(t *testing.T) {
	t.Parallel()
	writer := serveFakeService(t, &peerpb.Admin_ServiceDesc, fakeEarlierVoter{view: &peerpb.ListVotersResponse{
		Observer: "writer", Writer: "writer",
		Voters: []*peerpb.VoterSlot{{Name: "writer"}, {Name: "holder"}, {Name: "new", Transition: string(batch.TransitionLearner)}},
	}})
	follower := serveFakeService(t, &peerpb.Admin_ServiceDesc, fakeEarlierVoter{view: &peerpb.ListVotersResponse{
		Observer: "follower", Writer: "writer", Voters: []*peerpb.VoterSlot{{Name: "writer", Address: writer}},
	}})
	const refusal = "the writer writer runs an earlier release"
	for commandLine, expectedOutput := range map[string]string{
		"remove-voter holder":                                           refusal,
		"replace-voter holder other west 127.0.0.1:1":                   refusal,
		"remove-voter new":                                              "received by writer",
		"add-voter other west 127.0.0.1:1":                              "received by",
		"remove-voter holder --abandon-history":                         "received by",
		"replace-voter holder other west 127.0.0.1:1 --abandon-history": "received by",
	} {
		output := runWithoutTLS(t, exitRefused, strings.Fields("admin "+commandLine+" --timeout 1m --endpoint "+follower)...)
		require.Contains(t, output, expectedOutput, commandLine)
	}
}
