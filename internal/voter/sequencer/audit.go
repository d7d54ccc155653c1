package sequencer

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/dosmark/tidemark/internal/model/access"
	"github.com/dosmark/tidemark/internal/model/audit"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// recordAuditEntry adds the entry of an applied update to the batch of the update itself, so neither is saved alone.
func (s *Sequencer) recordAuditEntry(update *peerpb.StateUpdate, client *peerpb.Client) {
	if client.GetRole() == "" || !s.builder.GetCluster().GetFeatures().HasGrantRows {
		return
	}
	description := cmp.Or(update.Description, describeChanges(update))
	if description != "" {
		entry := audit.Entry{Time: s.builder.GetWallTime(), Role: client.GetRole(), Name: client.GetName(), Change: description}
		s.builder.ChangeState(entry.ListChanges(s.builder.GetCluster().State)...)
	}
}

// describeChanges names the revocations and settings that update changes.
func describeChanges(update *peerpb.StateUpdate) string {
	var parts []string
	for _, row := range peerpb.DecodeStateRows(update.Changes) {
		switch row.Table {
		case clusterstate.Revocations:
			parts = append(parts, access.DescribeRevocationRow(row))
		case clusterstate.Settings:
			parts = append(parts, describeSetting(row))
		}
	}
	return strings.Join(parts, "; ")
}

func describeSetting(row clusterstate.Change) string {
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
