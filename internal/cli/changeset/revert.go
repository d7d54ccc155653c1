package changeset

import (
	"fmt"
	"iter"
	"slices"

	"github.com/dosmark/tidemark/client"
)

// PlanRevert collects the result of client.Client.ListRevertChanges.
func PlanRevert(prefix string, pages iter.Seq2[client.RevertPage, error]) (plan Plan, _ error) {
	for page, err := range pages {
		if err != nil {
			return Plan{}, err
		}
		plan.Base = client.PrefixState{Prefix: prefix, Cursor: page.Cursor, KeyCount: page.KeyCount}
		for _, change := range page.Changes {
			plan.Changes = append(plan.Changes, Change{Operation: change.Operation, Version: change.Version})
		}
	}
	plan.sortChanges()
	return plan, nil
}

// RemoveSupersededChanges takes a plan that undoes only cursor. It removes and returns the keys that are no
// longer as cursor left them. history lists the changes at cursor, and is read only if the plan has an absent key.
func (p *Plan) RemoveSupersededChanges(cursor uint64, history iter.Seq2[client.HistoryPage, error]) (supersededKeys []string, _ error) {
	deletedKeys := map[string]bool{}
	if slices.ContainsFunc(p.Changes, func(change Change) bool { return change.Version == 0 }) {
		for page, err := range history {
			if err != nil {
				return nil, err
			}
			if page.TrimCursor != 0 {
				return nil, fmt.Errorf("%w: no voter that answered has the changes at cursor %d", client.ErrTrimmed, cursor)
			}
			for _, event := range page.Events {
				deletedKeys[event.Key] = event.Deleted
			}
		}
	}
	p.Changes = slices.DeleteFunc(p.Changes, func(change Change) bool {
		isSuperseded := change.Version > cursor || change.Version == 0 && !deletedKeys[change.Key]
		if isSuperseded {
			supersededKeys = append(supersededKeys, change.Key)
		}
		return isSuperseded
	})
	return supersededKeys, nil
}
