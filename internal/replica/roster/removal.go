package roster

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/model/access"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// Removal is an operator's attestation that the selected members are gone.
type Removal struct {
	*peerpb.RemoveMembersRequest
	// Liveness is a confirmation of a batch that was saved after the request. The members that have confirmed it are running.
	Liveness *Confirmation
	// IsRunning holds further processes that are running, however far they lag.
	IsRunning map[processKey]bool
	// MayRemovePlaceholders is true for an administrator.
	MayRemovePlaceholders bool
}

// RemovalPlan holds the update that carries out a Removal.
type RemovalPlan struct {
	Update *peerpb.StateUpdate
	*peerpb.RemoveMembersResponse
	// alreadyPendingNames are the PendingNames that an earlier removal has marked.
	alreadyPendingNames []string
}

// removedRow is a row that a Removal selects.
type removedRow struct {
	table clusterstate.Table
	Entry
}

func (r Removal) selectsEntry(entry *peerpb.RosterEntry, silence time.Duration) bool {
	if len(r.Names) > 0 {
		return slices.Contains(r.Names, entry.Name) && (r.SilentForNanos == 0 || silence >= time.Duration(r.SilentForNanos))
	}
	isPlaceholder := entry.IsPlaceholder() && entry.MergedCount == 0
	return !isPlaceholder && silence >= time.Duration(r.SilentForNanos)
}

// PlanRemoval returns an error if removal must be refused. Several nodes and agents can share a name, and only the silent ones are removed.
func (t *PositionTable) PlanRemoval(removal Removal, now time.Duration, random *rand.Rand) (RemovalPlan, error) {
	rows, err := t.selectRows(removal, now)
	if err != nil {
		return RemovalPlan{}, err
	}
	for _, row := range rows {
		switch {
		case row.table == clusterstate.Roster && row.IsPlaceholder() && !removal.MayRemovePlaceholders:
			return RemovalPlan{}, fmt.Errorf("only an administrator may remove %q, which stands for nodes that the cluster does not know", row.Name)
		case row.Name == peerpb.RestorePlaceholderName && row.IsPlaceholder() &&
			access.Policy{Revocations: t.head.State.GetRows(clusterstate.Revocations)}.IsUnderReview():
			return RemovalPlan{}, fmt.Errorf("%q stands for replicas and agents that cannot register before tidemark admin permissions approve; "+
				"remove it once they have", row.Name)
		case row.ServesStale && row.MaxStalenessNanos == 0 && !removal.IsDataErased:
			return RemovalPlan{}, fmt.Errorf("node %q has --serve-stale, so it would answer from its old data if it started again "+
				"while cut off; erase its data directory, then pass --data-erased", row.Name)
		}
	}
	change := newUpdate(t.head.State)
	plan := RemovalPlan{Update: change.StateUpdate, RemoveMembersResponse: new(peerpb.RemoveMembersResponse)}
	for _, row := range rows {
		// The attestation may be wrong, so a member's bounds must pass first.
		hasBound := row.MaxStalenessNanos != 0 || len(row.PrefixBounds) > 0
		if row.table == clusterstate.Roster && hasBound {
			evicted := newEvictedEntry(row.RosterEntry, random)
			evicted.IsRemoved = true
			change.setEntry(row.table, row.Location, evicted)
			plan.PendingNames = append(plan.PendingNames, row.Name)
			if row.IsRemoved {
				plan.alreadyPendingNames = append(plan.alreadyPendingNames, row.Name)
			}
		} else {
			change.removeEntry(row.table, row.Location)
			plan.RemovedNames = append(plan.RemovedNames, row.Name)
		}
	}
	if t.head.GetFeatures().HasVersionedRows { // The same condition, without a copy of each row.
		plan.Update.Expected, plan.Update.MaxRowVersion = nil, new(t.head.State.GetVersion())
	}
	if err := plan.Update.Validate(); err != nil {
		return RemovalPlan{}, fmt.Errorf("%d nodes are too many for one command, so name some of them first: %w", len(rows), err)
	}
	return plan, nil
}

func (t *PositionTable) selectRows(removal Removal, now time.Duration) (rows []removedRow, err error) {
	var runningNames []string
	for _, m := range removal.Liveness.members {
		switch {
		case m.departure != statusUnconfirmed || !removal.selectsEntry(m.RosterEntry, now-m.record.activeTime):
		case m.record != m.initial || removal.Liveness.hasConfirmed(m.record) || removal.IsRunning[getProcessKey(m.RosterEntry)]:
			runningNames = append(runningNames, m.Name)
		default:
			rows = append(rows, removedRow{clusterstate.Roster, m.Entry})
		}
	}
	for _, m := range t.getExpired().members {
		switch {
		case !removal.selectsEntry(m.RosterEntry, t.head.Uptime-time.Duration(m.ReportUptimeNanos)):
		case removal.IsRunning[getProcessKey(m.RosterEntry)]:
			runningNames = append(runningNames, m.Name)
		default:
			rows = append(rows, removedRow{clusterstate.ExpiredMembers, m.Entry})
		}
	}
	if err := removal.checkAttestation(rows, runningNames); err != nil {
		return nil, err
	}
	agentRows, runningAgentNames := t.selectAgents(removal)
	isBlocking := func(name string) bool {
		return len(removal.Names) > 0 && !slices.ContainsFunc(rows, func(row removedRow) bool { return row.Name == name })
	}
	// An operator names a running node to remove its earlier entries, while an agent on that machine may still have consumers.
	// If the node has none, the role remover is taken to name an agent whose machine is gone.
	keepsAgents := removal.SilentForNanos == 0 && len(removal.Names) > 0
	rows = append(rows, slices.DeleteFunc(agentRows, func(row removedRow) bool {
		return keepsAgents && slices.Contains(runningNames, row.Name) && (removal.MayRemovePlaceholders || !isBlocking(row.Name))
	})...)
	if index := slices.IndexFunc(runningNames, isBlocking); index >= 0 {
		return nil, fmt.Errorf("node %q is running; it leaves the roster when it is stopped "+
			"(to remove a silent agent with that name, pass --silent-for %v)", runningNames[index], SilenceTimeout)
	}
	if index := slices.IndexFunc(runningAgentNames, isBlocking); index >= 0 {
		return nil, newRunningAgentError(runningAgentNames[index])
	}
	return rows, nil
}

// checkAttestation refuses IsDataErased for a name that has several rows with ServesStale and no running process, unless
// SilentForNanos selects among them. The latest row may belong to a copy of the erased directory.
func (r Removal) checkAttestation(rows []removedRow, runningNames []string) error {
	if !r.IsDataErased || r.SilentForNanos != 0 {
		return nil
	}
	rowCounts := map[string]int{}
	for _, row := range rows {
		if row.ServesStale && row.MergedCount == 0 {
			rowCounts[row.Name]++
		}
	}
	for _, row := range rows {
		if rowCounts[row.Name] > 1 && row.MaxStalenessNanos == 0 && !row.IsRemoved && !slices.Contains(runningNames, row.Name) {
			return fmt.Errorf("node %q is not running and has %d entries with --serve-stale, so one may belong to a data directory that still exists; "+
				"start the node first, or select the entries with --silent-for (1ms selects all)", row.Name, rowCounts[row.Name])
		}
	}
	return nil
}
