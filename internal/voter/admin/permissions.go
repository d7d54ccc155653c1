package admin

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/model/access"
	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/serving/forward"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

var errNoTLS = errors.New("TLS is off, so callers have no identity and everyone may do everything")

func (s *Server) checkPolicyAvailable() error {
	if s.Permissions == nil {
		return s.convertError(errNoTLS)
	}
	return nil
}

// waitForLatestPolicy returns once this voter has every change of the policy that was saved before the call.
func (s *Server) waitForLatestPolicy(ctx context.Context) error {
	if err := s.checkPolicyAvailable(); err != nil {
		return err
	}
	// An empty update is a barrier that also needs the upgrade.
	return s.saveRequest(ctx, forward.Request{StateUpdate: peerpb.NewStateUpdate()})
}

// GetPolicy returns the grants and the revocations in the journal.
func (s *Server) GetPolicy(ctx context.Context, request *peerpb.GetPolicyRequest) (*peerpb.Policy, error) {
	if err := s.waitForLatestPolicy(ctx); err != nil {
		return nil, err
	}
	state := s.Store.GetHead().State
	if request.GetIsAuditOnly() {
		return getAuditTrail(auth.GetClient(ctx), s.Store.GetHead().Cluster)
	}
	response := &peerpb.Policy{GrantsNonce: new(access.GetGrantsNonce(state)), GrantsVersion: access.GetGrantsVersion(state)}
	if request.GetIsVersionOnly() {
		return response, nil
	}
	policy := s.Permissions.GetPolicy()
	head, caller := s.Store.GetHead(), auth.GetClient(ctx)
	response.HasGrantRows, response.Cursor, response.IsUnderReview = head.GetFeatures().HasGrantRows, head.Cursor, policy.IsUnderReview()
	if response.HasGrantRows {
		rows, err := encodeManagedRows(ctx, policy)
		if err != nil {
			return nil, err
		}
		response.GrantRows, response.GrantsVersion = rows, fmt.Sprintf("%016x", policy.Grants.GetDigest())
	} else {
		response.Grants = []byte(policy.Grants.GetRow().Value)
	}
	if caller.Role != identity.RoleAdministrator {
		response.GrantsVersion = access.PartialVersion
		return response, nil
	}
	for _, revocation := range policy.ListRevocations() {
		response.Revocations = append(response.Revocations, &peerpb.Revocation{
			KeyFingerprint: hex.EncodeToString([]byte(revocation.KeyFingerprint)), Description: revocation.Description,
		})
	}
	return response, nil
}

// ReplaceGrants makes request.Edit. In format version 3 it replaces all grants, unless they have changed since request.BaseVersion or request.ExpectedNonce.
func (s *Server) ReplaceGrants(ctx context.Context, request *peerpb.ReplaceGrantsRequest) (*peerpb.PolicyChange, error) {
	if request.Edit != nil {
		return s.editGrants(ctx, request)
	}
	if caller := auth.GetClient(ctx); caller.Role == identity.RoleClient {
		return nil, status.Errorf(codes.PermissionDenied, "%v may not replace all grants", caller)
	}
	if err := s.waitForLatestPolicy(ctx); err != nil {
		return nil, err
	}
	head := s.Store.GetHead()
	if head.GetFeatures().HasGrantRows {
		return nil, s.convertError(errors.New("the cluster has format version 4; repeat the command with the CLI of this voter's release"))
	}
	grants, err := access.ParseGrants(string(request.Grants))
	update := peerpb.NewStateUpdate(grants.ListReplacementRows()...)
	if err := errors.Join(err, update.Validate()); err != nil {
		return nil, status.Errorf(codes.InvalidArgument, "grants: %v", err)
	}
	state := head.State
	expected, err := grants.NewReplacementCondition(state, request.BaseVersion)
	if err != nil {
		return nil, s.convertError(err)
	}
	if request.ExpectedNonce != nil && *request.ExpectedNonce != access.GetGrantsNonce(state) {
		return nil, newRedirectError(errConcurrentChange, nil) // A caller that has not abandoned this attempt repeats it with the new nonce.
	}
	update.Expected = peerpb.EncodeStateRows(expected)
	err = s.saveRequest(ctx, forward.Request{StateUpdate: update})
	if request.BaseVersion == nil && errors.Is(err, s.convertError(errConcurrentChange)) {
		err = newRedirectError(errConcurrentChange, nil) // Only the caller may repeat it, because it may have abandoned this attempt.
	}
	s.Logger.Info("administrator applies permissions", "name", auth.GetClient(ctx).Name, "grant_count", len(grants.ListGrants()), "error", err)
	return &peerpb.PolicyChange{Cursor: s.Store.GetHead().Cursor}, err
}

// IsGrantsConflict reports whether ReplaceGrants saved nothing because of a concurrent change, and may be repeated with a new nonce.
func IsGrantsConflict(err error) bool {
	return findRedirect(err) != nil && status.Convert(err).Message() == errConcurrentChange.Error()
}

// ApproveAccess ends the review of a restored cluster. During it, only the reviewer can call this.
func (s *Server) ApproveAccess(ctx context.Context, _ *peerpb.ApproveAccessRequest) (*peerpb.PolicyChange, error) {
	if err := s.checkPolicyAvailable(); err != nil {
		return nil, err
	}
	err := s.saveRequest(ctx, forward.Request{StateUpdate: peerpb.NewStateUpdate(access.NewReview(identity.Client{}))})
	s.Logger.Info("administrator approves the access of a restored cluster", "name", auth.GetClient(ctx).Name, "error", err)
	return &peerpb.PolicyChange{Cursor: s.Store.GetHead().Cursor}, err
}
