package access

import (
	"slices"
	"strconv"

	"github.com/zeebo/xxh3"

	"github.com/dosmark/tidemark/internal/model/clusterstate"
)

// The request of an abandoned command can arrive after any later change. So each edit, even a refused withdrawal, sets marks: rows of
// clusterstate.Permissions whose versions tell when its holder and its author's prefix were last edited. A request that is older than
// both marks of one of its rules is a conflict. The versions of the grants' own rows would let any manager delay every other author,
// even the administrator who withdraws its grant. See journal/bugs/K826-delayed-grant-undoes-withdrawal.md.
const (
	// replacementMark is set by each EditSet, whose file also names all the grants that it lacks.
	replacementMark   = "mark:replacement"
	administratorMark = "mark:administrator"
	// managerMarkPrefix precedes the widest prefix of a manager that covers a rule of its edit.
	managerMarkPrefix = "mark:manager:"
	// These precede a hash of the holder, so their number is bounded.
	grantMarkPrefix, withdrawalMarkPrefix = "mark:grant:", "mark:withdrawal:"
	holderMarkCount                       = 1024
)

// formatHolderMark gives all rows of a replica one mark, since a withdrawal from it covers those that do not exist.
func formatHolderMark(markPrefix, rowKey string) string {
	if replica, _ := cutSized(rowKey); replica != "" {
		rowKey = replica
	}
	return markPrefix + strconv.FormatUint(xxh3.HashString(rowKey)%holderMarkCount, 10)
}

// ListMarks returns the changes that make ConflictsAfter hold for the earlier requests that would undo e.
func (e Edit) ListMarks(caller *Rights) (changes []clusterstate.Change) {
	keys := []string{replacementMark}
	if e.Kind != EditSet {
		keys = e.listAuthorMarks(caller)
		for _, row := range e.Rows {
			keys = append(keys, formatHolderMark([...]string{EditAdd: grantMarkPrefix, EditWithdraw: withdrawalMarkPrefix}[e.Kind], row.Key))
		}
	}
	slices.Sort(keys)
	for _, key := range slices.Compact(keys) {
		changes = append(changes, clusterstate.Change{Table: clusterstate.Permissions, Key: key, Value: "1"})
	}
	return changes
}

func (e Edit) listAuthorMarks(caller *Rights) (keys []string) {
	if !caller.isManager() {
		return []string{administratorMark}
	}
	for edited := range ruleList(e.Rows[0].Value).listRules { // A manager's edit has one row.
		prefix, _ := caller.findManagedPrefix(edited.prefix)
		keys = append(keys, managerMarkPrefix+prefix)
	}
	if len(keys) == 0 {
		for _, prefix := range caller.listWidestManagedPrefixes() {
			keys = append(keys, managerMarkPrefix+prefix)
		}
	}
	return keys
}

// ConflictsAfter reports whether e, which has passed caller.CheckEdit, may undo an edit that state has had since version.
// No manager's edit conflicts with an administrator's withdrawal.
func (e Edit) ConflictsAfter(version uint64, state *clusterstate.State, caller *Rights) bool {
	marks := state.GetRows(clusterstate.Permissions)
	isNewer := func(key string) bool { return marks.GetValue(key) != "" && marks.GetVersion(key) > version }
	hasNewerAuthor := func(changed rule) bool {
		for prefix := range listRecordedPrefixes(state, managerMarkPrefix, changed.prefix) {
			if isNewer(managerMarkPrefix + prefix) {
				return true
			}
		}
		return isNewer(administratorMark)
	}
	return isNewer(replacementMark) || slices.ContainsFunc(e.Rows, func(row clusterstate.Change) bool {
		hasNewerGrant, hasNewerWithdrawal := isNewer(formatHolderMark(grantMarkPrefix, row.Key)), isNewer(formatHolderMark(withdrawalMarkPrefix, row.Key))
		if !hasNewerGrant && !hasNewerWithdrawal {
			return false
		}
		current := state.GetRow(row.Table, row.Key).Value
		next, err := e.combineRules(current, row, caller)
		if err != nil {
			return false // It is refused.
		}
		added, removed := subtractRules(ruleList(next), ruleList(current)), subtractRules(ruleList(current), ruleList(next))
		switch {
		case hasNewerWithdrawal && slices.ContainsFunc(added, hasNewerAuthor):
			return true
		case !hasNewerGrant || len(removed) == 0:
			return false
		case caller.isManager():
			return slices.ContainsFunc(removed, hasNewerAuthor)
		}
		return isNewer(administratorMark)
	})
}
