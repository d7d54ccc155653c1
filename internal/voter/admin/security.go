package admin

import (
	"context"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/model/access"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/serving/forward"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/voter/consensus"
)

// certificateProbeTimeout covers the handshakes with a voter in any region.
const certificateProbeTimeout = 3 * time.Second

var errNoTLS = errors.New("TLS is off, so callers have no identity and everyone may do everything")

func (s *Server) checkPolicyAvailable() error {
	switch {
	case s.Permissions == nil:
		return s.convertError(errNoTLS)
	case s.Voter == nil:
		return s.convertError(errNotVoter)
	}
	return nil
}

// GetPolicy returns the grants and the revocations in the journal.
func (s *Server) GetPolicy(ctx context.Context, _ *peerpb.GetPolicyRequest) (*peerpb.Policy, error) {
	if err := s.checkPolicyAvailable(); err != nil {
		return nil, err
	}
	// An empty update is a barrier that also needs the upgrade.
	if err := s.saveRequest(ctx, forward.Request{StateUpdate: peerpb.NewStateUpdate()}); err != nil {
		return nil, err
	}
	policy := s.Permissions.GetPolicy()
	response := &peerpb.Policy{Grants: []byte(policy.Grants.GetRow().Value)}
	for fingerprint, description := range policy.Revocations.ListFrom("") {
		response.Revocations = append(response.Revocations, &peerpb.Revocation{KeyFingerprint: hex.EncodeToString([]byte(fingerprint)), Description: description})
	}
	return response, nil
}

// ApplyGrants replaces all grants.
func (s *Server) ApplyGrants(ctx context.Context, request *peerpb.ApplyGrantsRequest) (*peerpb.PolicyChange, error) {
	if err := s.checkPolicyAvailable(); err != nil {
		return nil, err
	}
	grants, err := access.ParseGrants(string(request.Grants))
	update := peerpb.NewStateUpdate(grants.GetRow())
	if err := errors.Join(err, update.Validate()); err != nil {
		return nil, status.Errorf(codes.InvalidArgument, "grants: %v", err)
	}
	err = s.saveRequest(ctx, forward.Request{StateUpdate: update})
	s.Logger.Info("administrator applies permissions", "name", auth.GetClient(ctx).Name, "grant_count", len(grants.ListGrants()), "error", err)
	return &peerpb.PolicyChange{Cursor: s.Store.GetHead().Cursor}, err
}

// RevokeCertificate denies every certificate with the same key, for good. It
// refuses to leave the cluster without an administrator or without a quorum.
func (s *Server) RevokeCertificate(ctx context.Context, request *peerpb.RevokeCertificateRequest) (*peerpb.PolicyChange, error) {
	if err := s.checkPolicyAvailable(); err != nil {
		return nil, err
	}
	certificate, err := x509.ParseCertificate(request.Certificate)
	if err != nil {
		return nil, status.Errorf(codes.InvalidArgument, "certificate: %v", err)
	}
	caller, subject := auth.GetClient(ctx), auth.ParseClient(certificate)
	update := peerpb.NewStateUpdate(newRevocationRow(subject, fmt.Sprintf("%v, serial number %x, expires %s, revoked by %q",
		subject, certificate.SerialNumber, certificate.NotAfter.UTC().Format(time.DateOnly), caller.Name)))
	switch {
	case subject.Role == "":
		err = fmt.Errorf("certificate %q has no role; to stop trusting a CA, remove it from every node's CA file", certificate.Subject.CommonName)
	case subject.Certificate == caller.Certificate:
		// The writer checks the caller too, so of two administrators who revoke each other, one remains.
		err = errors.New("this command runs with that certificate's key; issue a certificate with a new key, and run it with that")
	case subject.Role == identity.RoleVoter:
		update.Expected, err = s.findRemainingQuorum(ctx, subject)
	}
	if err != nil {
		return nil, s.convertError(err)
	}
	err = s.saveRequest(ctx, forward.Request{StateUpdate: update})
	s.Logger.Info("administrator revokes a certificate", "name", caller.Name, "subject", subject.String(), "serial_number", certificate.SerialNumber.Text(16), "error", err)
	return &peerpb.PolicyChange{Cursor: s.Store.GetHead().Cursor}, err
}

func newRevocationRow(subject identity.Client, description string) clusterstate.Change {
	return clusterstate.Change{Table: clusterstate.Revocations, Key: subject.Certificate, Value: description}
}

// findRemainingQuorum finds a majority of admitted voters that answer with another key than that of revoked.
// It returns the condition that their keys are still not revoked when the writer orders the update.
func (s *Server) findRemainingQuorum(ctx context.Context, revoked identity.Client) ([]*peerpb.StateRow, error) {
	ctx, cancel := context.WithTimeout(ctx, certificateProbeTimeout)
	defer cancel()
	slots := s.Voter.GetStatus().Voters
	presented := make(chan identity.Client, len(slots))
	for _, slot := range slots {
		go func() {
			var voter identity.Client
			if slot.State == consensus.StateAdmitted {
				voter = s.probeCertificate(ctx, slot.Address)
			}
			presented <- voter
		}()
	}
	var absentRows []clusterstate.Change
	for range slots {
		if voter := <-presented; voter.Certificate != "" && voter.Certificate != revoked.Certificate {
			absentRows = append(absentRows, newRevocationRow(voter, ""))
		}
		if 2*len(absentRows) > len(slots) {
			return peerpb.EncodeStateRows(absentRows...), nil
		}
	}
	return nil, fmt.Errorf("only %d of %d voters would remain in the quorum; first give %v a certificate with a new key, or bring the missing voters back",
		len(absentRows), len(slots), revoked)
}

// probeCertificate returns the identity that the voter at address presents now, or zero if it does not answer.
func (s *Server) probeCertificate(ctx context.Context, address string) identity.Client {
	connection, err := s.Network.Connect(address)
	if err != nil {
		return identity.Client{}
	}
	defer connection.Close()
	var server peer.Peer
	if _, err := peerpb.NewInspectionClient(connection).Probe(ctx, &peerpb.ProbeRequest{}, grpc.Peer(&server)); err != nil {
		return identity.Client{}
	}
	return auth.ParseClient(server.AuthInfo.(credentials.TLSInfo).State.PeerCertificates[0])
}
