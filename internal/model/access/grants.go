package access

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/wire"
)

// summaryKey names the row of clusterstate.Permissions that holds a summary. So that table changes with every grant.
const summaryKey = "summary"

var grantTables = [...]clusterstate.Table{clusterstate.Grants, clusterstate.GrantTemplates}

// summary holds the sums of the hashes and of the sizes of all rows of grantTables.
type summary struct{ digest, size uint64 }

func getSummary(state *clusterstate.State) summary {
	decoder := wire.NewDecoder([]byte(state.GetRows(clusterstate.Permissions).GetValue(summaryKey)), 0)
	return summary{decoder.ReadUvarint(), decoder.ReadUvarint()}
}

func summarizeRow(row clusterstate.Change) summary {
	if row.Value == "" {
		return summary{}
	}
	return summary{xxh3.HashStringSeed(row.Value, xxh3.HashStringSeed(row.Key, uint64(row.Table))), uint64(len(row.Key) + len(row.Value))}
}

// appendSummary appends the summary of state after rows, which must have distinct keys.
func appendSummary(state *clusterstate.State, rows []clusterstate.Change) []clusterstate.Change {
	total := getSummary(state)
	for _, row := range rows {
		added, removed := summarizeRow(row), summarizeRow(state.GetRow(row.Table, row.Key))
		total = summary{total.digest + added.digest - removed.digest, total.size + added.size - removed.size}
	}
	value := binary.AppendUvarint(binary.AppendUvarint(nil, total.digest), total.size)
	return append(slices.Clip(rows), clusterstate.Change{Table: clusterstate.Permissions, Key: summaryKey, Value: string(value)})
}

// Grants is an immutable set of grants. It shares the tables of a cluster state, so a change of one grant copies no other.
type Grants struct {
	state     *clusterstate.State
	templates *templateNode
	// everyClient is the grant of the client "*".
	everyClient ruleList
	digest      uint64
	// serial differs between any two Grants of a process.
	serial uint64
	// listHash is the hash of the argument of ParseGrants, or else 0.
	listHash uint64
}

var (
	lastSerial atomic.Uint64
	noGrants   = NewGrants()
)

// NewGrants returns the union of list. It validates nothing.
func NewGrants(list ...Grant) *Grants {
	var rows []clusterstate.Change
	indexByKey := make(map[clusterstate.Change]int, len(list))
	for _, grant := range list {
		for _, row := range grant.ListRows() {
			key := clusterstate.Change{Table: row.Table, Key: row.Key}
			if index, isRepeated := indexByKey[key]; isRepeated {
				rows[index].Value += row.Value
			} else {
				indexByKey[key], rows = len(rows), append(rows, row)
			}
		}
	}
	for i := range rows {
		rows[i].Value = encodeRules(decodeRules(rows[i].Value))
	}
	return NewGrantsFromRows(rows)
}

// NewGrantsFromRows is the inverse of Grants.ListRows.
func NewGrantsFromRows(rows []clusterstate.Change) *Grants {
	return indexGrants(new(clusterstate.State).ApplyChanges(appendSummary(nil, rows)...), nil)
}

// indexGrants returns the grants in the rows of state. previous may be nil.
func indexGrants(state *clusterstate.State, previous *Grants) *Grants {
	grants := &Grants{state: state, digest: getSummary(state).digest, serial: lastSerial.Add(1)}
	grants.everyClient = grants.getRules("", wildcardName)
	templateRows := state.GetRows(clusterstate.GrantTemplates)
	if previous != nil && previous.state.GetRows(clusterstate.GrantTemplates) == templateRows {
		grants.templates = previous.templates
	} else {
		grants.templates = indexTemplates(templateRows)
	}
	return grants
}

func (g *Grants) getRules(replica, client string) ruleList {
	return ruleList(g.state.GetRows(clusterstate.Grants).GetValue(encodeRowKey(replica, client)))
}

// matchClient returns the rules of the grants that name client, exactly or by a template.
func (g *Grants) matchClient(replica, client string) ruleList {
	rules := g.getRules(replica, client)
	if root := g.templates.literals[replica]; root != nil {
		rules += ruleList(root.appendMatches(make([]byte, 0, 128), strings.Split(client, "/"), make([]string, 0, 4)))
	}
	return rules
}

// GetDigest returns the same value for equal sets of grants.
func (g *Grants) GetDigest() uint64 { return g.digest }

// GetHash returns the same value for the grants of one cluster state on every node, also one of the previous release.
func (g *Grants) GetHash() uint64 { return cmp.Or(g.listHash, g.digest) }

// ListRows returns the rows of all grants.
func (g *Grants) ListRows() []clusterstate.Change { return slices.Collect(g.iterateRows()) }

func (g *Grants) iterateRows() iter.Seq[clusterstate.Change] {
	return func(yield func(clusterstate.Change) bool) {
		for _, table := range grantTables {
			for key, value := range g.state.GetRows(table).ListFrom("") {
				if !yield(clusterstate.Change{Table: table, Key: key, Value: value}) {
					return
				}
			}
		}
	}
}

// ListGrants returns one grant for each row.
func (g *Grants) ListGrants() []Grant {
	list := []Grant{}
	for _, row := range g.ListRows() {
		list = append(list, decodeGrant(row))
	}
	return list
}

// listDifference returns the changes that turn g into target. The removals come
// last, so that a client keeps its access while a template replaces its own grant.
func (g *Grants) listDifference(target *Grants) []clusterstate.Change {
	changes := slices.DeleteFunc(target.ListRows(), func(row clusterstate.Change) bool { return g.state.GetRow(row.Table, row.Key) == row })
	for _, row := range g.ListRows() {
		if replacement := target.state.GetRow(row.Table, row.Key); replacement.Value == "" {
			changes = append(changes, replacement)
		}
	}
	return changes
}
