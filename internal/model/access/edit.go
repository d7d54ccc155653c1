package access

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/wire"
)

const (
	// maxEditRowCount and targetEditSize keep one step of the writer to a few milliseconds (I12).
	maxEditRowCount = 1000
	targetEditSize  = 256 << 10
	// maxAddedRowSize bounds the prefixes that EditAdd accumulates for one client, which each of its checks reads.
	maxAddedRowSize = 64 << 10
	// MaxPartialEditSize bounds the encoded rows of an EditAdd or an EditWithdraw.
	MaxPartialEditSize = maxAddedRowSize
	// maxTemplateCount bounds the index that each node rebuilds when a template changes.
	maxTemplateCount = 10_000
	// maxTotalSize and maxRowCount let one message hold the cluster state.
	maxTotalSize = 32 << 20
	maxRowCount  = 500_000
)

// getLimit returns the part of limit that caller may use. A manager leaves an eighth, so that an administrator can always add a grant.
func getLimit(limit int, caller *Rights) int {
	if !caller.isManager() {
		return limit
	}
	return limit - limit/8
}

// ErrGrantsChanged is the refusal of an Edit whose BaseDigest is outdated.
var ErrGrantsChanged = errors.New("the grants have since changed")

// EditKind says how an Edit combines its rows with those in force. Its values are part of the protocol.
type EditKind uint32

// The kinds of Edit.
const (
	EditSet EditKind = iota + 1
	EditAdd
	// EditWithdraw removes the rules of each row, which must exist. A row without any stands for all that the caller may withdraw.
	EditWithdraw
)

// Edit is an atomic change of some grants. The writer evaluates it in order, so concurrent edits do not conflict.
type Edit struct {
	Kind EditKind
	Rows []clusterstate.Change
	// BaseDigest, if set, is the required Grants.GetDigest.
	BaseDigest *uint64
}

// ListEdits returns the edits that turn g into target. Each is conditional on the result of the previous one.
func (g *Grants) ListEdits(target *Grants) (edits []Edit) {
	state := g.state
	for changes := g.listDifference(target); len(changes) > 0; {
		count := countEditRows(changes, targetEditSize)
		edits = append(edits, Edit{Kind: EditSet, Rows: changes[:count], BaseDigest: new(getSummary(state).digest)})
		state, changes = state.ApplyChanges(appendSummary(state, changes[:count])...), changes[count:]
	}
	return edits
}

// countEditRows returns the number of the first rows that form one edit of at most maxSize bytes, or else 1.
func countEditRows(rows []clusterstate.Change, maxSize uint64) int {
	count, size := 1, summarizeRow(rows[0]).size
	for count < min(len(rows), maxEditRowCount) && size+summarizeRow(rows[count]).size <= maxSize {
		count, size = count+1, size+summarizeRow(rows[count]).size
	}
	return count
}

// NewNeutralEdit returns an EditSet that leaves g as it is. Like any other, it ends the abandoned commands that precede it.
func (g *Grants) NewNeutralEdit() Edit {
	edit := Edit{Kind: EditSet, BaseDigest: new(g.digest)}
	for row := range g.iterateRows() { // A writer of the previous release audits the row, and an absent one as a withdrawal.
		if edit.Rows = []clusterstate.Change{row}; edit.Validate() == nil {
			return edit
		}
	}
	edit.Rows = []clusterstate.Change{g.state.GetRow(clusterstate.Grants, encodeRowKey("", wildcardName))}
	return edit
}

// ListReplicaWithdrawals returns the edits that withdraw the prefixes of grant, or else all, from its replica for
// every caller and for each named client. If requiresAll, and a prefix is in none of those rows, it returns one edit that fails.
func (g *Grants) ListReplicaWithdrawals(grant Grant, requiresAll bool) (edits []Edit) {
	named := grant.ListRows()[0]
	var rows []clusterstate.Change
	missingRules := named.Value
	for row := range g.iterateRows() {
		if replica, _ := cutSized(row.Key); replica != grant.Replica {
			continue
		}
		held := ruleList(row.Value)
		row.Value = encodeRules(subtractRules(ruleList(named.Value), ruleList(encodeRules(subtractRules(ruleList(named.Value), held)))))
		if row.Value != "" || named.Value == "" {
			rows, missingRules = append(rows, row), encodeRules(subtractRules(ruleList(missingRules), held))
		}
	}
	if requiresAll && (len(rows) == 0 || missingRules != "") {
		named.Value = missingRules
		rows = []clusterstate.Change{named}
	}
	for len(rows) > 0 {
		count := countEditRows(rows, MaxPartialEditSize/2) // The encoding adds a few bytes to each row.
		edits, rows = append(edits, Edit{Kind: EditWithdraw, Rows: rows[:count]}), rows[count:]
	}
	return edits
}

// ParseEditRows is the inverse of EncodeRows for the rows of an Edit. It stops at their limit, since a row takes 16 times the size of its encoding.
func ParseEditRows(encoded []byte) (rows []clusterstate.Change, _ error) {
	for decoder := wire.NewDecoder(encoded, 0); decoder.HasRemaining(); {
		row, err := clusterstate.ReadChange(&decoder)
		if err != nil {
			return nil, err
		}
		if len(rows) == maxEditRowCount {
			return nil, fmt.Errorf("the edit has over %d grants", maxEditRowCount)
		}
		rows = append(rows, row)
	}
	return rows, nil
}

// Validate returns an error unless e holds valid and distinct grants, within the limits.
func (e Edit) Validate() error {
	switch size := len(EncodeRows(e.Rows)); {
	case e.Kind < EditSet || e.Kind > EditWithdraw:
		return fmt.Errorf("edit kind %d is unknown", e.Kind)
	case len(e.Rows) == 0 || len(e.Rows) > maxEditRowCount:
		return fmt.Errorf("the edit has %d grants, expected from 1 to %d", len(e.Rows), maxEditRowCount)
	case e.Kind != EditSet && size > MaxPartialEditSize:
		return fmt.Errorf("the edit has %d bytes; the limit is %d", size, MaxPartialEditSize)
	}
	isSeen := map[clusterstate.Change]bool{}
	for _, row := range e.Rows {
		grant, key := decodeGrant(row), clusterstate.Change{Table: row.Table, Key: row.Key}
		if err := grant.Validate(); err != nil {
			return fmt.Errorf("the grant %w", err)
		}
		if isSeen[key] || grant.ListRows()[0] != row {
			return fmt.Errorf("the row of %.200v is repeated or malformed", grant)
		}
		isSeen[key] = true
	}
	return nil
}

// mayEditRule reports whether the caller may grant and withdraw a rule. A manager cannot
// appoint another, so that the withdrawal of its own grant ends all of its influence on later ones.
func (r *Rights) mayEditRule(edited rule) bool {
	_, isManaged := r.findManagedPrefix(edited.prefix)
	return r.writesAll || edited.action != actionManage && isManaged
}

// findManagedPrefix returns the widest prefix of text that the caller manages.
func (r *Rights) findManagedPrefix(text string) (prefix string, isFound bool) {
	key := append(make([]byte, 0, 128), text...)
	prefix, isFound = r.own.findWidestPrefix(actionManage, key)
	if other, hasOther := r.wildcard.findWidestPrefix(actionManage, key); hasOther && (!isFound || len(other) < len(prefix)) {
		return other, true
	}
	return prefix, isFound
}

// CheckAnyManage returns an error unless the caller may change some grant.
func (r *Rights) CheckAnyManage() error {
	if r.writesAll || r.hasAction(actionManage) {
		return nil
	}
	return r.newDenial("manage", "any grant")
}

// CheckEdit returns an error unless the caller may make edit. A manager adds to and withdraws from the grant of one named client.
func (r *Rights) CheckEdit(edit Edit) error {
	if err := r.CheckAnyManage(); err != nil || r.writesAll {
		return err
	}
	if edit.Kind == EditSet || len(edit.Rows) != 1 || !isForNamedClient(edit.Rows[0]) {
		return fmt.Errorf("%w: %v may only grant to and withdraw from one client, by its exact name", ErrDenied, r.caller)
	}
	for edited := range ruleList(edit.Rows[0].Value).listRules {
		if !r.mayEditRule(edited) {
			return fmt.Errorf("%w: %v may only grant and withdraw read and write access within %.200q", ErrDenied, r.caller, r.listPrefixes(actionManage))
		}
	}
	return nil
}

func isForNamedClient(row clusterstate.Change) bool {
	replica, client := cutSized(row.Key)
	return row.Table == clusterstate.Grants && replica == "" && client != wildcardName
}

// ListManagedRows iterates over the rows of grants, without the rules outside the prefixes that the caller
// manages. It also yields the size of each whole row, and so yields a row that has no rule left too.
func (r *Rights) ListManagedRows(grants *Grants) iter.Seq2[clusterstate.Change, int] {
	return func(yield func(clusterstate.Change, int) bool) {
		var managed []byte
		for row := range grants.iterateRows() {
			size := len(row.Key) + len(row.Value)
			if !r.writesAll {
				managed = managed[:0]
				for listed := range ruleList(row.Value).listRules {
					if r.mayEditRule(listed) {
						managed = appendRule(managed, listed.action, listed.prefix)
					}
				}
				row.Value = string(managed)
			}
			if !yield(row, size) {
				return
			}
		}
	}
}

// ListChanges returns the effect on state of e, which has passed Validate and caller.CheckEdit.
func (e Edit) ListChanges(state *clusterstate.State, caller *Rights) (changes []clusterstate.Change, err error) {
	previous := getSummary(state)
	if e.BaseDigest != nil && *e.BaseDigest != previous.digest {
		return nil, ErrGrantsChanged
	}
	for _, row := range e.Rows {
		if row.Value, err = e.combineRules(state.GetRow(row.Table, row.Key).Value, row, caller); err != nil {
			return nil, err
		}
		changes = append(changes, row)
	}
	usage := newUsageUpdate(state, changes, caller)
	changes = append(appendSummary(state, changes), usage.listChanges()...)
	if next := state.ApplyChanges(changes...); getSummary(next).size > previous.size {
		err = cmp.Or(checkLimits(next, caller), usage.checkQuotas(next, caller))
	}
	return changes, err
}

// CheckLimits returns an error if a cluster cannot hold g.
func (g *Grants) CheckLimits() error { return checkLimits(g.state, nil) }

func checkLimits(state *clusterstate.State, caller *Rights) error {
	for _, quantity := range []struct {
		unit         string
		value, limit int
	}{
		{"bytes", int(getSummary(state).size), getLimit(maxTotalSize, caller)},
		{"rows", state.GetRows(clusterstate.Grants).GetCount(), getLimit(maxRowCount, caller)},
		{"templates", state.GetRows(clusterstate.GrantTemplates).GetCount(), maxTemplateCount},
	} {
		if quantity.value > quantity.limit {
			return fmt.Errorf("the grants would have %d %s; the limit is %d", quantity.value, quantity.unit, quantity.limit)
		}
	}
	return nil
}

func (e Edit) combineRules(current string, row clusterstate.Change, caller *Rights) (string, error) {
	switch {
	case e.Kind == EditSet:
		return row.Value, nil
	case e.Kind == EditWithdraw:
		return withdrawRules(current, row, caller)
	case len(current)+len(row.Value) > getLimit(maxAddedRowSize, caller):
		return "", fmt.Errorf("the prefixes of the grant would have %d bytes; the limit is %d", len(current)+len(row.Value), getLimit(maxAddedRowSize, caller))
	}
	combined := encodeRules(decodeRules(current + row.Value))
	if caller.isManager() && len(combined) > len(current) {
		return combined, checkGrantQuota(ruleList(combined), caller)
	}
	return combined, nil
}

// withdrawRules fails for a rule that current lacks, so that a misspelled withdrawal does not seem to end any access.
func withdrawRules(current string, row clusterstate.Change, caller *Rights) (string, error) {
	isNamed := map[rule]bool{}
	for named := range ruleList(row.Value).listRules {
		isNamed[named] = true
	}
	rules := decodeRules(current)
	remaining := slices.DeleteFunc(rules, func(held rule) bool { return isNamed[held] || len(isNamed) == 0 && caller.mayEditRule(held) })
	if len(rules)-len(remaining) < max(len(isNamed), 1) {
		return "", fmt.Errorf("no grant has exactly %.1000v; tidemark admin permissions show lists the grants", decodeGrant(row))
	}
	return encodeRules(remaining), nil
}

// OmitUnchangedRows returns e without the rows that it sets to their values in state.
func (e Edit) OmitUnchangedRows(state *clusterstate.State) Edit {
	e.Rows = slices.DeleteFunc(slices.Clone(e.Rows), func(row clusterstate.Change) bool {
		return e.Kind == EditSet && state.GetRow(row.Table, row.Key).Value == row.Value
	})
	return e
}

// DescribeRows returns one line for each row, for the audit trail.
func (e Edit) DescribeRows() (lines []string) {
	for _, row := range e.Rows {
		verb := [...]string{EditSet: "set", EditAdd: "grant", EditWithdraw: "withdraw"}[e.Kind]
		if row.Value == "" && e.Kind == EditSet {
			verb = "withdraw"
		}
		lines = append(lines, verb+" "+decodeGrant(row).String())
	}
	return lines
}
