package sequencer

import (
	"fmt"
	"strings"
	"time"

	"github.com/dosmark/tidemark/internal/model/access"
	"github.com/dosmark/tidemark/internal/model/audit"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/model/lease"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// recordAuditEntries adds an entry for each description to the batch of the change itself, so neither is saved alone.
func (s *Sequencer) recordAuditEntries(category audit.Category, client *peerpb.Client, descriptions []string) {
	cluster := s.builder.GetCluster()
	if len(descriptions) == 0 || client.GetRole() == "" || !cluster.GetFeatures().HasGrantRows {
		return
	}
	entries := make([]audit.Entry, len(descriptions))
	for i, description := range descriptions {
		entries[i] = audit.Entry{Time: s.builder.GetWallTime(), Role: client.GetRole(), Name: client.GetName(), Change: description}
	}
	s.builder.ChangeState(category.ListChanges(cluster.State, entries)...)
}

func getGrantCategory(client *peerpb.Client) audit.Category {
	if client.GetRole() == identity.RoleClient {
		return audit.ManagerGrants
	}
	return audit.AdministratorGrants
}

func getRowCategory(rows []clusterstate.Change) audit.Category {
	if len(rows) > 0 && rows[0].Table == clusterstate.Schemas {
		return audit.Schemas
	}
	return audit.RevocationsAndSettings
}

// describeChanges names the revocations, settings and schemas that update changes.
func describeChanges(state *clusterstate.State, update *peerpb.StateUpdate) []string {
	var parts []string
	for _, row := range peerpb.DecodeStateRows(update.Changes) {
		switch row.Table {
		case clusterstate.Revocations:
			parts = append(parts, access.DescribeRevocationRow(row))
		case clusterstate.Settings:
			parts = append(parts, describeSetting(row))
		case clusterstate.Schemas:
			if state.GetRow(row.Table, row.Key).Value != row.Value {
				parts = append(parts, describeSchemaRow(row))
			}
		}
	}
	if len(parts) == 0 {
		return nil
	}
	return []string{strings.Join(parts, "; ")}
}

func describeSetting(row clusterstate.Change) string {
	var head store.Head
	head.State = new(clusterstate.State).ApplyChanges(row)
	if cursor := head.GetPurgeCursor(); cursor > 0 {
		return fmt.Sprintf("purge of the history through cursor %d", cursor)
	}
	if downtime := lease.GetDowntime(head.State); downtime != (lease.Downtime{}) {
		return fmt.Sprintf("resumption of TTLs, with a total downtime of %d ms", downtime.Total)
	}
	var prefixes peerpb.PrefixBounds
	if row.Key != "prefix-staleness" || prefixes.UnmarshalVT([]byte(row.Value)) != nil {
		return fmt.Sprintf("%q = %q", row.Key, row.Value)
	}
	bounds := map[string]time.Duration{}
	for _, bound := range prefixes.Bounds {
		bounds[string(bound.Prefix)] = time.Duration(bound.MaxStalenessNanos)
	}
	return fmt.Sprintf("%q = %q", row.Key, bounds)
}
