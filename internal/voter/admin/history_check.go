package admin

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// RequireHistoryCheck returns nil if node, which has answered with version, may receive a request that removes the voters that isRemoved selects.
// A node of an earlier release would remove them with their history (K1282). If it is the writer, the result is a refusal, and otherwise a redirect.
func RequireHistoryCheck(ctx context.Context, node peerpb.AdminClient, version *peerpb.MembershipVersion, isRemoved func(name string) bool) error {
	if version.GetChecksHistory() {
		return nil
	}
	view, err := node.ListVoters(ctx, &peerpb.ListVotersRequest{})
	if err != nil {
		return err
	}
	removesArchive := slices.ContainsFunc(view.Voters, func(slot *peerpb.VoterSlot) bool {
		return isRemoved(slot.Name) && batch.Transition(slot.Transition) != batch.TransitionLearner
	})
	switch {
	case view.Observer != view.Writer: // Its list of voters may be outdated, and it may become the writer before the request arrives.
		return newRedirectError(fmt.Errorf("voter %s is not the writer", view.Observer), listAddresses(view))
	case removesArchive:
		return status.Errorf(codes.FailedPrecondition, "the writer %s runs an earlier release, which does not check that the remaining voters have the history; "+
			"upgrade it, move the writer to an upgraded voter with tidemark admin handover, or pass --abandon-history to skip the check", view.Writer)
	}
	return nil
}

func listAddresses(view *peerpb.ListVotersResponse) (addresses []string) {
	for _, slot := range view.GetVoters() {
		addresses = append(addresses, slot.Address)
	}
	return addresses
}
