package roster

import (
	"bytes"
	"context"
	"crypto/sha256"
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
	// maxRemovalAttemptCount bounds the attempts of a removal whose rows an eviction changes first.
	maxRemovalAttemptCount = 5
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
	return convertSaveError(err)
}

// readLatestState returns a state with every change that was saved before the call.
func (s adminServer) readLatestState(ctx context.Context) (*clusterstate.State, error) {
	if _, err := s.agent.options.SaveRequest(ctx, Request{}); err != nil { // An empty request is a read barrier.
		return nil, convertSaveError(err)
	}
	return s.agent.options.Store.GetHead().State, nil
}

// computeSettingVersion hashes the row of key, which includes the nonce of its latest change. The result is never empty.
func computeSettingVersion(state *clusterstate.State, key string) []byte {
	hash := sha256.Sum256([]byte(state.GetRows(clusterstate.Settings).GetValue(key)))
	return hash[:]
}

func (s adminServer) GetSettingVersions(ctx context.Context, _ *peerpb.GetSettingVersionsRequest) (*peerpb.SettingVersions, error) {
	if err := s.checkIsVoter(); err != nil {
		return nil, err
	}
	state, err := s.readLatestState(ctx)
	if err != nil {
		return nil, err
	}
	return &peerpb.SettingVersions{
		MaxStaleness:    computeSettingVersion(state, maxStalenessKey),
		PrefixStaleness: computeSettingVersion(state, prefixBoundsKey),
		MemberTimeout:   computeSettingVersion(state, memberTimeoutKey),
	}, nil
}

// saveSetting saves update only if its row still has expectedVersion, so that a delayed attempt of a command undoes no later change.
// An empty expectedVersion, as from an older CLI, stands for the version at the time of the call.
func (s adminServer) saveSetting(ctx context.Context, update *peerpb.StateUpdate, expectedVersion []byte) error {
	state, err := s.readLatestState(ctx)
	if err != nil {
		return err
	}
	change := newUpdate(state)
	for _, row := range peerpb.DecodeStateRows(update.Changes) {
		if len(expectedVersion) > 0 && !bytes.Equal(expectedVersion, computeSettingVersion(state, row.Key)) {
			return status.Errorf(codes.FailedPrecondition, "a concurrent change of %s was saved first; repeat the command to replace it", row.Key)
		}
		change.setRow(row.Table, row.Key, row.Value)
	}
	change.Expected = append(change.Expected, update.Expected...)
	return s.saveUpdate(ctx, change.StateUpdate)
}

// ListProcessIDs returns the condition for a RemoveMembers with the same selection. It omits
// the processes that a successful attempt would keep, so that a delayed one cannot remove them.
func (s adminServer) ListProcessIDs(ctx context.Context, request *peerpb.ListProcessIDsRequest) (*peerpb.ProcessIDs, error) {
	if err := s.checkIsVoter(); err != nil {
		return nil, err
	}
	index, err := s.agent.PassBarrier(ctx)
	if err != nil {
		return nil, status.FromContextError(ctx.Err()).Err()
	}
	state, processes, isNameListed := s.agent.options.Store.GetHead().State, new(peerpb.ProcessIDs), map[string]bool{}
	for _, table := range clusterstate.MemberTables {
		for _, value := range state.GetRows(table).ListFrom("") {
			if entry := peerpb.DecodeRosterEntry(value); len(request.Names) == 0 || slices.Contains(request.Names, entry.GetName()) {
				processes.Ids, isNameListed[entry.GetName()] = append(processes.Ids, entry.GetProcessID()), true
			}
		}
	}
	// If each name has one row, a removal by name alone either removes all of them or is refused.
	hasSharedName := len(request.Names) > 0 && len(processes.Ids) > len(isNameListed)
	if hasSharedName || request.SilentForNanos > 0 {
		if processes.Ids, err = s.listSilentProcessIDs(ctx, request, index); err != nil {
			return nil, err
		}
	}
	slices.Sort(processes.Ids)
	return processes, nil
}

// listSilentProcessIDs returns the processes that RemoveMembers would remove after the barrier at index.
func (s adminServer) listSilentProcessIDs(ctx context.Context, request *peerpb.ListProcessIDsRequest, index uint64) (processIDs []uint64, err error) {
	a, removal := s.agent, Removal{RemoveMembersRequest: &peerpb.RemoveMembersRequest{Names: request.Names, SilentForNanos: request.SilentForNanos}}
	if err := a.findRunningMembers(ctx, &removal, index); err != nil {
		return nil, status.FromContextError(err).Err()
	}
	var rows []removedRow
	a.usePositions(func(now time.Duration) { rows, err = a.positions.selectRows(removal, now) })
	if err != nil {
		return nil, status.Error(codes.FailedPrecondition, err.Error())
	}
	for _, row := range rows {
		processIDs = append(processIDs, row.GetProcessID())
	}
	return processIDs, nil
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
	if err := a.findRunningMembers(ctx, &removal, index); err != nil {
		return nil, status.FromContextError(err).Err()
	}
	for attemptCount := 1; ; attemptCount++ {
		var plan RemovalPlan
		a.usePositions(func(now time.Duration) { plan, err = a.positions.PlanRemoval(removal, now, a.random) })
		if err != nil {
			return nil, status.Error(codes.FailedPrecondition, err.Error())
		}
		err = a.saveUpdates(ctx, caller, plan.Updates)
		a.options.Logger.Info("removal of members", "role", caller.Role, "name", caller.Name,
			"removed", plan.RemovedNames, "pending", plan.PendingNames, "data_erased", request.IsDataErased, "error", err)
		if !errors.Is(err, ErrRefused) || attemptCount == maxRemovalAttemptCount {
			return plan.RemoveMembersResponse, convertSaveError(err)
		}
	}
}

func (s adminServer) SetMemberTimeout(ctx context.Context, request *peerpb.SetMemberTimeoutRequest) (*peerpb.SetMemberTimeoutResponse, error) {
	timeout := time.Duration(request.MemberTimeoutNanos)
	if err := ValidateMemberTimeout(timeout); err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	if err := s.checkIsVoter(); err != nil {
		return nil, err
	}
	return &peerpb.SetMemberTimeoutResponse{}, s.saveSetting(ctx, NewMemberTimeoutUpdate(timeout, rand.Uint64()), request.ExpectedVersion)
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
	return s.saveBound(ctx, NewMaxStalenessUpdate(bound, rand.Uint64()), request.ExpectedVersion)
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
	return s.saveBound(ctx, update, request.ExpectedVersion)
}

// saveBound saves update, and gives the members time to adopt it.
func (s adminServer) saveBound(ctx context.Context, update *peerpb.StateUpdate, expectedVersion []byte) (*peerpb.SetMaxStalenessResponse, error) {
	if err := s.saveSetting(ctx, update, expectedVersion); err != nil {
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
