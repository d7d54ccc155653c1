package access

import (
	"encoding/binary"
	"fmt"
	"iter"
	"maps"
	"slices"

	"github.com/dosmark/tidemark/internal/model/clusterstate"
)

// A manager may use as much of a limit as then remains free. So a single one gets half, and none can exhaust the limit for
// another. Within one grant, its usage is the size of the rules that it may edit. Across all grants, its usage is a counter.
// See journal/bugs/K572-manager-exhausts-other-managers-limits.md.

const (
	// usageKeyPrefix and a managed prefix name a row of clusterstate.Permissions. Its value is the cost of the rules within that
	// prefix that managers have added, less that of the rules that anyone has removed since. The row is absent while that is 0.
	usageKeyPrefix = "usage:"
	// rowCost converts the limit on rows to bytes, so that one counter covers both limits.
	rowCost = maxTotalSize / maxRowCount
	// exemptShareDivisor sets what a manager may use of the free space, divided among its prefixes, whatever its other prefixes
	// hold. Another manager may have filled one that they share.
	exemptShareDivisor = 16
)

func (r *Rights) isManager() bool { return r != nil && !r.writesAll }

func (r rule) getSize() int { return len(appendRule(nil, r.action, r.prefix)) }

// getCost counts r as if it had a row to itself, so the cost does not change with the other rules of rowKey.
func (r rule) getCost(rowKey string) int { return max(len(rowKey)+r.getSize(), rowCost) }

// checkGrantQuota returns an error if manager holds more than its share of the rules of one grant.
func checkGrantQuota(rules ruleList, manager *Rights) error {
	usedSize, freeSize := 0, getLimit(maxAddedRowSize, manager)-len(rules)
	for held := range rules.listRules {
		if manager.mayEditRule(held) {
			usedSize += held.getSize()
		}
	}
	if usedSize > freeSize {
		return fmt.Errorf("the managed prefixes of the grant would have %d bytes; the limit is the %d bytes that would remain free", usedSize, max(freeSize, 0))
	}
	return nil
}

// usageUpdate computes the counters after an edit of state.
type usageUpdate struct {
	state *clusterstate.State
	// growths holds the change of the counter of each managed prefix.
	growths map[string]int
	// chargedPrefixes are those of the caller that have gained a rule.
	chargedPrefixes []string
}

// newUsageUpdate takes rows with their new values.
func newUsageUpdate(state *clusterstate.State, rows []clusterstate.Change, caller *Rights) *usageUpdate {
	u := &usageUpdate{state: state, growths: map[string]int{}}
	for _, row := range rows {
		if !isForNamedClient(row) {
			continue // No manager can add to it.
		}
		previous, next := ruleList(state.GetRow(row.Table, row.Key).Value), ruleList(row.Value)
		for _, removed := range subtractRules(previous, next) {
			for prefix := range listRecordedPrefixes(state, usageKeyPrefix, removed.prefix) {
				u.growths[prefix] -= removed.getCost(row.Key)
			}
		}
		if caller.isManager() {
			for _, added := range subtractRules(next, previous) {
				u.chargeRule(added, added.getCost(row.Key), caller)
			}
		}
	}
	return u
}

// chargeRule raises every counter that the removal of added will lower, and that of the manager's widest prefix that covers added.
func (u *usageUpdate) chargeRule(added rule, cost int, manager *Rights) {
	ownPrefix, _ := manager.findManagedPrefix(added.prefix) // CheckEdit has found it.
	u.growths[ownPrefix] += cost
	u.chargedPrefixes = append(u.chargedPrefixes, ownPrefix)
	for prefix := range listRecordedPrefixes(u.state, usageKeyPrefix, added.prefix) {
		if prefix != ownPrefix {
			u.growths[prefix] += cost
		}
	}
}

func (u *usageUpdate) getUsage(prefix string) int {
	previous, _ := binary.Uvarint([]byte(u.state.GetRows(clusterstate.Permissions).GetValue(usageKeyPrefix + prefix))) // An absent row reads as 0.
	return max(int(previous)+u.growths[prefix], 0)
}

func (u *usageUpdate) listChanges() (changes []clusterstate.Change) {
	for _, prefix := range slices.Sorted(maps.Keys(u.growths)) {
		change := clusterstate.Change{Table: clusterstate.Permissions, Key: usageKeyPrefix + prefix}
		if usage := u.getUsage(prefix); usage > 0 {
			change.Value = string(binary.AppendUvarint(nil, uint64(usage)))
		}
		changes = append(changes, change)
	}
	return changes
}

// checkQuotas returns an error if a prefix of caller has gained a rule, and its prefixes together hold more than its share of next.
func (u *usageUpdate) checkQuotas(next *clusterstate.State, caller *Rights) error {
	if len(u.chargedPrefixes) == 0 {
		return nil
	}
	freeRowCount := getLimit(maxRowCount, caller) - next.GetRows(clusterstate.Grants).GetCount()
	freeSize := min(getLimit(maxTotalSize, caller)-int(getSummary(next).size), freeRowCount*rowCost)
	managedPrefixes, usage := caller.listWidestManagedPrefixes(), 0
	for _, prefix := range managedPrefixes {
		usage += u.getUsage(prefix)
	}
	for _, prefix := range u.chargedPrefixes {
		if usage > freeSize && u.getUsage(prefix)*len(managedPrefixes)*exemptShareDivisor > freeSize {
			return fmt.Errorf("the grants within %.200q and the manager's other prefixes would take %d bytes; the limit is the %d bytes that would remain free", prefix, usage, max(freeSize, 0))
		}
	}
	return nil
}

// listWidestManagedPrefixes returns the prefixes that the caller manages, without those that another one covers.
func (r *Rights) listWidestManagedPrefixes() []string {
	prefixes := r.listPrefixes(actionManage)
	for i, prefix := range prefixes {
		prefixes[i], _ = r.findManagedPrefix(prefix)
	}
	slices.Sort(prefixes)
	return slices.Compact(prefixes)
}

// listRecordedPrefixes iterates over the prefixes of text that, after keyPrefix, name a row
// of clusterstate.Permissions. It skips the lengths that no such row shares with text.
func listRecordedPrefixes(state *clusterstate.State, keyPrefix, text string) iter.Seq[string] {
	return func(yield func(string) bool) {
		target := keyPrefix + text
		for size := len(keyPrefix); size <= len(target); size++ {
			var key string
			for key = range state.GetRows(clusterstate.Permissions).ListFrom(target[:size]) {
				break
			}
			if key == "" || key > target {
				return
			}
			size = countCommonBytes(key, target)
			if size == len(key) && !yield(key[len(keyPrefix):]) {
				return
			}
		}
	}
}

func countCommonBytes(a, b string) (count int) {
	for count < min(len(a), len(b)) && a[count] == b[count] {
		count++
	}
	return count
}

// subtractRules returns the rules of list that other lacks.
func subtractRules(list, other ruleList) []rule {
	isInOther := map[rule]bool{}
	for held := range other.listRules {
		isInOther[held] = true
	}
	return slices.DeleteFunc(decodeRules(string(list)), func(held rule) bool { return isInOther[held] })
}
