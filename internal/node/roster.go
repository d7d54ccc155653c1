package node

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/dosmark/tidemark/internal/replica/roster"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/serving/forward"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

func (n *Node) newRosterEntry() (roster.Entry, error) {
	hostName, hostErr := os.Hostname()
	advertisedHost, _, addressErr := net.SplitHostPort(n.identity.Address)
	directory, directoryErr := filepath.Abs(n.settings.DataDirectory)
	return roster.Entry{
		Location: roster.NewLocation(hostName, advertisedHost, directory),
		RosterEntry: &peerpb.RosterEntry{
			MemberId: rand.Uint64() | 1, // 0 stands for no member.
			Name:     strings.ToValidUTF8(n.identity.Name, "?"), Region: n.identity.Region, Address: n.identity.Address,
			IsVoter: n.identity.IsVoter, ServesStale: n.settings.ServeStale,
		},
	}, errors.Join(hostErr, addressErr, directoryErr)
}

func (n *Node) newRosterAgent(entry roster.Entry) (*roster.Agent, error) {
	return roster.NewAgent(roster.Options{
		MemberOptions: roster.MemberOptions{
			Entry: entry, Clock: n.environment.Clock, GetProofTime: n.getProofTime,
			Store: n.store, FS: n.environment.FS, DataDirectory: n.settings.DataDirectory,
		},
		SaveRequest: n.saveRosterRequest,
		GetParents:  n.replica.GetParents,
		Network:     n.newNetwork(auth.RoleVoter, auth.RoleReplica),
		Logger:      n.logger,
	})
}

func (n *Node) getProofTime() time.Duration {
	if n.voter != nil {
		return n.voter.GetProofTime()
	}
	return n.replica.GetProofTime()
}

func (n *Node) listRosterWarnings() []string {
	if head := n.store.GetHead(); n.roster.IsFenced(head) {
		return []string{fmt.Sprintf("fenced: the node refuses reads, because it may be more than %v behind", n.roster.GetBound(head))}
	}
	return nil
}

func (n *Node) saveRosterRequest(ctx context.Context, request roster.Request) (reportIndex uint64, err error) {
	result := n.forwarder.Write(ctx, forward.Request{StateUpdate: request.StateUpdate, ReportRecipient: string(request.ReportRecipient)})
	if result.Outcome == forward.Refused {
		return 0, fmt.Errorf("%w: %w", roster.ErrRefused, result.Err)
	}
	return result.ReportIndex, result.Err
}
