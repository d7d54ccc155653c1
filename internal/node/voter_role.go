package node

import (
	"cmp"
	"context"
	"io"
	"log/slog"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/coverage"
	"github.com/dosmark/tidemark/internal/model/flowlimit"
	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/node/monitoring"
	"github.com/dosmark/tidemark/internal/replica"
	"github.com/dosmark/tidemark/internal/replica/liveness"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/serving/forward"
	"github.com/dosmark/tidemark/internal/serving/history"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/store/ttlclock"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// VoterRole is the part of a voter that holds unsaved data. Package voternode implements it, so a replica does not link it.
type VoterRole interface {
	Run(context.Context) error
	// Leave hands the writer's role to another voter.
	Leave(context.Context)
	// Register adds the services between voters to server.
	Register(server *grpc.Server)
	// RegisterAdmin adds the Admin service to server.
	RegisterAdmin(server grpc.ServiceRegistrar)
	// SaveCommand is that of admin.Server.
	SaveCommand(ctx context.Context, header *peerpb.CommandHeader, update *peerpb.StateUpdate) (isRepeat bool, err error)
	SetArchiveState(copiesHistory, lacksHistorySpace bool, summary coverage.Summary)
	UpdateListedCoverage(ctx context.Context, fetchCoverage func(ctx context.Context, name string) *coverage.Summary)
	// IsPromoted reports whether the voter counts toward the quorum.
	IsPromoted() bool
	// IsRevertError reports whether err, a result of Run, says that the process was restored from a memory snapshot.
	IsRevertError(err error) bool
	GetIncarnation() batch.Incarnation
	GetSafeTime() time.Duration
	GetFlowStatus() flowlimit.Status
	ListMissingVoters() []string
	ListUnreadyVoters() []string
	ListConfigurationWarnings() []string
	// CheckResumeFile returns an error if the voter could not open a resume file in Environment.ResumeDirectory, or has lost it.
	CheckResumeFile() error
	HasUnsavedSlot(name string) bool
	MayBeJoining(name string) bool
	IsKnownUnrevoked(caller identity.Client) bool
}

// VoterParts is what a node shares with its VoterRole.
type VoterParts struct {
	// Settings has the resolved data directory, and ConfiguredPath the configured one.
	Settings       *config.Voter
	ConfiguredPath string
	Environment    Environment
	Logger         *slog.Logger
	// Network connects only to voters.
	Network        transport.Network
	Store          *store.Store
	Liveness       *liveness.Tracker
	TTLClock       *ttlclock.Estimator
	Permissions    *auth.Permissions
	Replicator     *replica.Replicator
	Forwarder      *forward.Forwarder
	Monitor        *monitoring.Monitor
	ArchiveBacklog *history.BacklogMonitor
	// AddCloser makes the node close a resource when it stops.
	AddCloser func(io.Closer)
}

// redirectAdminCall is the interceptor with which a replica sends each caller of the Admin service to the voters.
// It does not relay the call, which would lend an operator's rights to replicas.
func (n *Node) redirectAdminCall(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	if !strings.HasPrefix(info.FullMethod, adminPrefix) {
		return handler(ctx, request)
	}
	return nil, n.newRedirectError()
}

func (n *Node) newRedirectError() error {
	redirect, err := status.New(codes.Unavailable, "this node is not a voter").WithDetails(peerpb.NewAdminRedirect(n.store.GetHead().Membership))
	return cmp.Or(err, redirect.Err())
}
