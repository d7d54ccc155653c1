package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/dosmark/tidemark/internal/model/access"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/node/monitoring"
	"github.com/dosmark/tidemark/internal/platform/clock"
)

// securityInterval is the time between two checks of the files and the open connections.
const securityInterval = 500 * time.Millisecond

// securityStatus is the result of the latest check.
type securityStatus struct {
	reloadError error
	// refusalError says why the node serves no client.
	refusalError  error
	isFileIgnored bool
	policy        access.Policy
	// changeCount counts the changes of a permissions file that is in force.
	changeCount int64
}

// monitorSecurity applies changes of the files, the policy and the time to the node's connections, until ctx ends.
func (n *Node) monitorSecurity(ctx context.Context) {
	if n.credentials == nil {
		return
	}
	var queries sync.WaitGroup
	defer queries.Wait()
	queries.Go(func() { n.queryOwnRevocation(ctx) })
	for clock.SleepUntilTick(ctx, securityInterval) {
		previous := n.securityStatus.Load()
		status := &securityStatus{
			reloadError:   errors.Join(n.credentials.Reload(n.checkRenewedIdentity), n.permissions.ReloadFile()),
			isFileIgnored: n.permissions.IsFileIgnored(), policy: n.permissions.GetPolicy(), changeCount: previous.changeCount,
		}
		own := n.credentials.GetClient()
		if status.policy.CheckRevocation(own) != nil {
			n.permissions.MarkOwnRevoked(own)
		}
		status.refusalError = n.permissions.CheckOwnCertificate()
		n.connections.CloseInvalid()
		// The first policy that a node gets, from its file or from the journal, is no change.
		if previous.policy.Grants != nil && status.policy.IsInJournal == previous.policy.IsInJournal && status.policy != previous.policy {
			if !status.policy.IsInJournal {
				status.changeCount++
			}
			n.logger.Info("permissions changed", "is_in_journal", status.policy.IsInJournal, "revocation_count", len(status.policy.ListRevocations()))
		}
		if warnings := n.listSecurityWarnings(status); len(warnings) > 0 && fmt.Sprint(warnings) != fmt.Sprint(n.listSecurityWarnings(previous)) {
			n.logger.Error("security needs an operator", "warnings", warnings)
		}
		n.securityStatus.Store(status)
	}
}

func (n *Node) countPolicyBatch(changes []clusterstate.Change) {
	if status := n.securityStatus.Load(); status == nil || !status.policy.IsInJournal {
		return // The node has yet to get its first policy.
	}
	if slices.ContainsFunc(changes, func(change clusterstate.Change) bool {
		return change.Table == clusterstate.Permissions || change.Table == clusterstate.Revocations
	}) {
		n.policyBatchCount.Add(1)
	}
}

func (n *Node) checkRenewedIdentity(own identity.Client) error {
	return errors.Join(n.checkOwnIdentity(own), n.permissions.GetPolicy().CheckRevocation(own))
}

// listSecurityWarnings takes nil without TLS.
func (n *Node) listSecurityWarnings(status *securityStatus) (warnings []string) {
	if status == nil {
		return nil
	}
	if status.refusalError != nil {
		warnings = append(warnings, status.refusalError.Error())
	}
	if status.policy.IsUnderReview() {
		warnings = append(warnings, "the cluster was restored, and denies clients and replicas until tidemark admin permissions approve")
	}
	if status.reloadError != nil {
		warnings = append(warnings, fmt.Sprintf("cannot reload a file: %v", status.reloadError))
	}
	if status.isFileIgnored {
		warnings = append(warnings, fmt.Sprintf("%s differs from the cluster's permissions and has no effect: "+
			"put it in force with tidemark admin permissions apply, or remove the setting", n.settings.PermissionsFile))
	}
	return warnings
}

func (n *Node) getSecurityMetrics() monitoring.Security {
	status := n.securityStatus.Load()
	return monitoring.Security{
		CertificateExpiry: n.credentials.GetExpiry(), CertificateLifetime: n.credentials.GetLifetime(),
		HasReloadFailed: status.reloadError != nil || status.refusalError != nil, IsFileIgnored: status.isFileIgnored,
		DeniedCount: n.permissions.GetDeniedCount(), ChangeCount: status.changeCount + n.policyBatchCount.Load(),
	}
}
