package admin

import (
	"cmp"
	"context"
	"crypto/x509"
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
	"github.com/dosmark/tidemark/internal/voter/sequencer"
)

// certificateProbeTimeout covers the handshakes with a voter in any region.
const certificateProbeTimeout = 3 * time.Second

// RevokeCertificates denies a certificate's key and the earlier certificates of its name,
// for good. It refuses to leave the cluster without an administrator or without a quorum.
func (s *Server) RevokeCertificates(ctx context.Context, request *peerpb.RevokeCertificatesRequest) (*peerpb.PolicyChange, error) {
	if err := s.checkPolicyAvailable(); err != nil {
		return nil, err
	}
	chain, err := x509.ParseCertificates(request.Certificate) // Its intermediate CAs may follow it.
	if len(chain) == 0 {
		return nil, status.Errorf(codes.InvalidArgument, "certificate: %v", cmp.Or(err, errors.New("it is empty")))
	}
	certificate := chain[0]
	// Another cluster's certificate can have the name of one of this cluster's.
	if err := s.Permissions.CheckIssuer(chain); err != nil && !request.KeyOnly {
		return nil, s.convertError(fmt.Errorf("%w; check the file and the endpoint, append any intermediate CAs to the file, or pass --key-only", err))
	}
	err = s.saveRevocation(ctx, certificate, request.KeyOnly)
	s.Logger.Info("administrator revokes a certificate", "name", auth.GetClient(ctx).Name, "subject", auth.ParseClient(certificate).String(),
		"serial_number", certificate.SerialNumber.Text(16), "is_key_only", request.KeyOnly, "error", err)
	return &peerpb.PolicyChange{Cursor: s.Store.GetHead().Cursor}, err
}

// saveRevocation repeats its checks if a concurrent revocation or replacement has changed sequencer.VoterChangeSetting.
func (s *Server) saveRevocation(ctx context.Context, certificate *x509.Certificate, isKeyOnly bool) error {
	for {
		update, err := s.newRevocationUpdate(ctx, certificate, isKeyOnly)
		if err != nil {
			return s.convertError(err)
		}
		if err := s.saveRequest(ctx, forward.Request{StateUpdate: update}); !errors.Is(err, s.convertError(errConcurrentChange)) {
			return err
		}
	}
}

func (s *Server) newRevocationUpdate(ctx context.Context, certificate *x509.Certificate, isKeyOnly bool) (*peerpb.StateUpdate, error) {
	head, caller, subject := s.Store.GetHead(), auth.GetClient(ctx), auth.ParseClient(certificate)
	rows := []clusterstate.Change{access.NewKeyRevocation(subject, fmt.Sprintf("%v, serial number %x, expires %s, revoked by %q",
		subject, certificate.SerialNumber, certificate.NotAfter.UTC().Format(time.DateOnly), caller.Name))}
	if !isKeyOnly {
		rows = append(rows, access.NewNameRevocation(subject, fmt.Sprintf("%v, every certificate that is valid from %s or earlier, revoked by %q",
			subject, certificate.NotBefore.UTC().Format(time.RFC3339), caller.Name)))
	}
	revocations := head.State.ApplyChanges(rows...).GetRows(clusterstate.Revocations)
	switch {
	case subject.Role == "":
		return nil, fmt.Errorf("certificate %q has no role; to stop trusting a CA, remove it from every node's CA file", certificate.Subject.CommonName)
	case access.IsRevoked(revocations, caller):
		// The writer checks the caller too, so of two administrators who revoke each other, one remains.
		return nil, errors.New("this command runs with that certificate's key, or with an earlier certificate of that name; issue a certificate with a new key, and run it with that")
	}
	// A certificate of any role can have a voter's key.
	view := s.Voter.GetStatus()
	admittedCount, remainingNames := s.findRemainingVoters(ctx, view.Voters, revocations)
	switch {
	case subject.Role != identity.RoleVoter && len(remainingNames) == admittedCount:
		return peerpb.NewStateUpdate(rows...), nil
	case !view.IsQuorum(remainingNames):
		return nil, fmt.Errorf("only %d of %d voters would remain in the quorum without the key of %v; "+
			"first give each voter that uses it a certificate with a new key, or bring the missing voters back", len(remainingNames), len(view.Voters), subject)
	}
	expected := head.State.GetRow(clusterstate.Settings, sequencer.VoterChangeSetting)
	rows = append(rows, clusterstate.Change{Table: clusterstate.Settings, Key: sequencer.VoterChangeSetting, Value: fmt.Sprint(head.Index)})
	return &peerpb.StateUpdate{Expected: peerpb.EncodeStateRows(expected), Changes: peerpb.EncodeStateRows(rows...)}, nil
}

// findRemainingVoters counts the admitted voters, and names those of them that answer with a certificate outside revocations.
func (s *Server) findRemainingVoters(ctx context.Context, slots []consensus.VoterStatus, revocations *clusterstate.Rows) (admittedCount int, remainingNames []string) {
	ctx, cancel := context.WithTimeout(ctx, certificateProbeTimeout)
	defer cancel()
	presented := make(chan identity.Client, len(slots))
	for _, slot := range slots {
		// During a catch-up, the store can have a replacement that slots lacks.
		if slot.State == consensus.StateAdmitted && s.Store.GetHead().Membership.HasVoter(slot.Name) {
			admittedCount++
			go func() { presented <- s.probeCertificate(ctx, slot.Address) }()
		}
	}
	for range admittedCount {
		if voter := <-presented; voter.Certificate != "" && !access.IsRevoked(revocations, voter) {
			remainingNames = append(remainingNames, voter.Name)
		}
	}
	return admittedCount, remainingNames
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
