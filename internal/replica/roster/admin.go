package roster

import (
	"context"
	"encoding/hex"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/model/lineage"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	// responseTimeout is ample time for every member that runs to report, or to renew its entry.
	responseTimeout = 2 * time.Second
)

type adminServer struct {
	peerpb.UnsafeFleetAdminServer
	agent *Agent
}

func (s adminServer) checkIsVoter() error {
	if entry := s.agent.options.Entry; !entry.IsVoter {
		return status.Errorf(codes.Unavailable, "%s is not a voter", entry.Name)
	}
	return nil
}

func convertSaveError(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, ErrRefused):
		return status.Error(codes.FailedPrecondition, err.Error())
	default:
		return status.Error(codes.DeadlineExceeded, err.Error())
	}
}

func (s adminServer) saveUpdate(ctx context.Context, update *peerpb.StateUpdate) error {
	caller, err := s.agent.options.Authenticate(ctx)
	if err != nil {
		return status.Error(codes.PermissionDenied, err.Error())
	}
	_, err = s.agent.options.SaveRequest(ctx, Request{StateUpdate: update, Client: caller})
	if errors.Is(err, ErrFailover) || errors.Is(err, ErrUnreachable) { // The CLI repeats the call through an election.
		return status.Error(codes.Unavailable, err.Error())
	}
	return convertSaveError(err)
}

// saveSetting saves update as a command. It expects the current values too, because format version 3 has no row versions.
func (s adminServer) saveSetting(ctx context.Context, update *peerpb.StateUpdate, header *peerpb.CommandHeader) error {
	state := s.agent.options.Store.GetHead().State
	for _, row := range peerpb.DecodeStateRows(update.Changes) {
		update.Expected = append(update.Expected, peerpb.EncodeStateRows(state.GetRow(row.Table, row.Key))...)
	}
	_, err := s.agent.options.SaveCommand(ctx, header, update)
	return err
}

// RemoveMembers first asks the fleet to report, to find the members that are running.
func (s adminServer) RemoveMembers(ctx context.Context, request *peerpb.RemoveMembersRequest) (*peerpb.RemoveMembersResponse, error) {
	if request.SilentForNanos < 0 || len(request.Names) == 0 && request.SilentForNanos == 0 {
		return nil, status.Errorf(codes.InvalidArgument, "silent_for is %v, expected a positive duration, or 0 with names", time.Duration(request.SilentForNanos))
	}
	if err := s.checkIsVoter(); err != nil {
		return nil, err
	}
	a := s.agent
	caller, err := a.options.Authenticate(ctx)
	if err != nil {
		return nil, status.Error(codes.PermissionDenied, err.Error())
	}
	index, err := a.PassBarrier(ctx)
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	removal := Removal{RemoveMembersRequest: request, MayRemovePlaceholders: caller.Role == "" || caller.Role == identity.RoleAdministrator}
	a.waitForAgentSilence(ctx, removal)
	if err := a.findRunningMembers(ctx, &removal, index); err != nil {
		return nil, status.FromContextError(err).Err()
	}
	var plan RemovalPlan
	a.usePositions(func(now time.Duration) { plan, err = a.positions.PlanRemoval(removal, now, a.random) })
	if err != nil {
		return nil, status.Error(codes.FailedPrecondition, err.Error())
	}
	isRepeat, err := a.options.SaveCommand(ctx, request.Header, plan.Update)
	if isRepeat { // The first attempt may have had another plan.
		return &peerpb.RemoveMembersResponse{PendingNames: plan.alreadyPendingNames}, err
	}
	a.options.Logger.Info("removal of members", "role", caller.Role, "name", caller.Name,
		"removed", plan.RemovedNames, "pending", plan.PendingNames, "data_erased", request.IsDataErased, "error", err)
	return plan.RemoveMembersResponse, err
}

func (s adminServer) SetMemberTimeout(ctx context.Context, request *peerpb.SetMemberTimeoutRequest) (*peerpb.SetMemberTimeoutResponse, error) {
	timeout := time.Duration(request.MemberTimeoutNanos)
	if err := ValidateMemberTimeout(timeout); err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	if err := s.checkIsVoter(); err != nil {
		return nil, err
	}
	return &peerpb.SetMemberTimeoutResponse{}, s.saveSetting(ctx, NewMemberTimeoutUpdate(timeout, rand.Uint64()), request.Header)
}

func (s adminServer) AllowRejoin(ctx context.Context, request *peerpb.AllowRejoinRequest) (*peerpb.AllowRejoinResponse, error) {
	if err := s.checkIsVoter(); err != nil {
		return nil, err
	}
	own := s.agent.options.Store.GetHead().ClusterID
	id, err := hex.DecodeString(request.ClusterId)
	switch {
	case err != nil || len(id) != len(own):
		return nil, status.Errorf(codes.InvalidArgument, "the cluster ID is %.64q, expected %d hexadecimal digits", request.ClusterId, 2*len(own))
	case lineage.IsDrill(s.agent.options.Store.GetHead().State):
		return nil, status.Error(codes.InvalidArgument, "this cluster was restored with --drill, so it takes over no replicas")
	case batch.ClusterID(id) == own:
		return nil, status.Errorf(codes.InvalidArgument, "%v is the ID of this cluster, expected that of the former one, which each old replica logs", own)
	}
	formerID := batch.ClusterID(id).String()
	change := clusterstate.Change{Table: clusterstate.Settings, Key: rejoinKeyPrefix + formerID, Value: formerID}
	return &peerpb.AllowRejoinResponse{}, s.saveUpdate(ctx, peerpb.NewStateUpdate(change))
}

func (s adminServer) SetMaxStaleness(ctx context.Context, request *peerpb.SetMaxStalenessRequest) (*peerpb.SetMaxStalenessResponse, error) {
	bound := time.Duration(request.MaxStalenessNanos)
	if err := ValidateMaxStaleness(bound); err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	if err := s.checkIsVoter(); err != nil {
		return nil, err
	}
	return s.saveBound(ctx, NewMaxStalenessUpdate(bound, rand.Uint64()), request.Header)
}

func (s adminServer) SetPrefixStaleness(ctx context.Context, request *peerpb.SetPrefixStalenessRequest) (*peerpb.SetMaxStalenessResponse, error) {
	if err := s.checkIsVoter(); err != nil {
		return nil, err
	}
	bound := &peerpb.PrefixBound{Prefix: request.Prefix, MaxStalenessNanos: request.MaxStalenessNanos}
	update, err := NewPrefixBoundUpdate(s.agent.options.Store.GetHead().State, bound, rand.Uint64())
	if err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	return s.saveBound(ctx, update, request.Header)
}

// saveBound saves update, and gives the members time to adopt it.
func (s adminServer) saveBound(ctx context.Context, update *peerpb.StateUpdate, header *peerpb.CommandHeader) (*peerpb.SetMaxStalenessResponse, error) {
	if err := s.saveSetting(ctx, update, header); err != nil {
		return nil, err
	}
	a := s.agent
	memberCount := a.options.Store.GetHead().State.GetRows(clusterstate.Roster).GetCount()
	ctx, cancel := context.WithTimeout(ctx, responseTimeout+renewalSpacing*time.Duration(memberCount))
	defer cancel()
	for ; ; clock.Sleep(ctx, retryInterval) {
		response := &peerpb.SetMaxStalenessResponse{}
		a.usePositions(func(time.Duration) { response.PendingNames = a.positions.listPendingNames() })
		if len(response.PendingNames) == 0 || ctx.Err() != nil {
			return response, nil
		}
	}
}

// listPendingNames returns the members that have not adopted the current bounds, in order.
func (t *PositionTable) listPendingNames() (names []string) {
	settings := GetSettings(t.head.State)
	for _, m := range t.members {
		if !settings.isAdoptedBy(m.RosterEntry) {
			names = append(names, m.Name)
		}
	}
	for _, m := range t.getExpired().members {
		if m.lacksBound {
			names = append(names, m.Name)
		}
	}
	slices.Sort(names)
	return names
}
