package node

import (
	"context"
	"math/rand/v2"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/model/access"
	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	// revocationQueryInterval is the time between two queries of a stale node.
	revocationQueryInterval = 2 * time.Second
	// revocationQueryTimeout covers the handshakes with a voter in any region.
	revocationQueryTimeout = 3 * time.Second
)

// queryOwnRevocation asks the voters, while the node is stale, whether its certificate is revoked.
// It never receives the batch that says so, because no node that has applied that batch feeds it.
func (n *Node) queryOwnRevocation(ctx context.Context) {
	for clock.Sleep(ctx, clock.AddJitter(revocationQueryInterval)) {
		voters := peerpb.ListVoters(n.store.GetHead().Membership)
		if len(voters) == 0 || n.liveness.GetState().Live || n.permissions.CheckOwnCertificate() != nil {
			continue
		}
		own := n.credentials.GetClient()
		if n.isDeniedAsRevoked(ctx, voters[rand.N(len(voters))].Address, own) {
			n.permissions.MarkOwnRevoked(own)
		}
	}
}

// isDeniedAsRevoked uses a new connection, so that the voter judges own and no earlier certificate.
func (n *Node) isDeniedAsRevoked(ctx context.Context, voterAddress string, own identity.Client) bool {
	connection, err := n.newNetwork(auth.RoleVoter).Connect(voterAddress)
	if err != nil {
		return false
	}
	defer connection.Close()
	ctx, cancel := context.WithTimeout(ctx, revocationQueryTimeout)
	defer cancel()
	_, err = peerpb.NewInspectionClient(connection).Probe(ctx, &peerpb.ProbeRequest{})
	return status.Code(err) == codes.PermissionDenied && strings.Contains(err.Error(), access.NewRevocationError(own).Error())
}
