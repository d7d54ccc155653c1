package node

import (
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/model/servingstate"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// RecoveryFileName names an optional PEM file in the data directory, with the certificates that may copy a fenced node's data.
const RecoveryFileName = "recovery.pem"

// copyMethods are the calls with which a node begins to receive keys or values. One that began before the
// fence may continue: its caller was allowed to copy the data then, and checkRecipient covers all later data.
var copyMethods = []string{
	peerpb.Replication_Subscribe_FullMethodName, peerpb.Replication_SubscribeBackup_FullMethodName,
	peerpb.Replication_OpenSnapshot_FullMethodName, peerpb.Replication_ReadSnapshot_FullMethodName,
	peerpb.Replication_ReadValues_FullMethodName, peerpb.History_ReadArchive_FullMethodName,
}

// checkFence returns an error if method would give caller the data of a fenced node.
func (n *Node) checkFence(caller identity.Client, method string) error {
	if !slices.Contains(copyMethods, method) || !n.service.GetServingState().ExceedsStalenessBound {
		return nil
	}
	// Voters must catch up to regain the quorum that ends the fence. They never copy from a replica.
	if n.identity.IsVoter && caller.Role == identity.RoleVoter && n.voter.IsKnownUnrevoked(caller) {
		return nil
	}
	return n.checkRecoveryAccess(caller)
}

// checkRecoveryAccess returns an error unless the recovery file has the key of caller.
// No revocation waits for a fenced or starting node, so its own policy does not show that caller is still valid.
func (n *Node) checkRecoveryAccess(caller identity.Client) error {
	if n.permissions == nil || !n.permissions.GetPolicy().IsInJournal {
		return nil // Such a cluster has no revocations.
	}
	refusal := servingstate.ErrStalenessBound
	if !n.service.GetServingState().ExceedsStalenessBound {
		refusal = servingstate.ErrStarting
	}
	path := filepath.Join(n.settings.DataDirectory, RecoveryFileName)
	certificates, err := auth.LoadChain(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w; %w", refusal, err)
	}
	if slices.ContainsFunc(certificates, func(listed *x509.Certificate) bool { return auth.ParseClient(listed).Certificate == caller.Certificate }) {
		return nil
	}
	return fmt.Errorf("%w, so it cannot know whether %v is revoked; to recover its data, add that certificate to %s on the node", refusal, caller, path)
}
