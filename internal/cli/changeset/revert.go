package changeset

import (
	"fmt"
	"iter"
	"slices"
	"strings"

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

// HistoryLister is client.Client.ListHistory with its context and options bound.
type HistoryLister func(client.HistoryQuery) iter.Seq2[client.HistoryPage, error]

// RemoveSupersededChanges takes a plan that undoes only cursor. It removes and returns the keys that were written after cursor.
func (p *Plan) RemoveSupersededChanges(cursor uint64, listHistory HistoryLister) (supersededKeys []string, _ error) {
	isDeletedLater, err := p.findLaterDeletes(cursor, listHistory)
	if err != nil {
		return nil, err
	}
	p.Changes = slices.DeleteFunc(p.Changes, func(change Change) bool {
		isSuperseded := change.Version > cursor || isDeletedLater[change.Key]
		if isSuperseded {
			supersededKeys = append(supersededKeys, change.Key)
		}
		return isSuperseded
	})
	return supersededKeys, nil
}

// findLaterDeletes reports for each absent key of the plan whether it was deleted after cursor. An absent key has no version that could tell.
func (p Plan) findLaterDeletes(cursor uint64, listHistory HistoryLister) (isDeletedLater map[string]bool, _ error) {
	isDeletedLater = map[string]bool{}
	query := client.HistoryQuery{AfterCursor: cursor, ThroughCursor: p.Base.Cursor}
	for _, change := range p.Changes {
		if change.Version != 0 {
			continue
		}
		if len(isDeletedLater) == 0 {
			query.Key = change.Key
		}
		for !strings.HasPrefix(change.Key, query.Key) {
			query.Key = query.Key[:len(query.Key)-1]
		}
		isDeletedLater[change.Key] = false
	}
	if len(isDeletedLater) == 0 || cursor == p.Base.Cursor {
		return isDeletedLater, nil
	}
	query.IsPrefix = len(isDeletedLater) > 1
	for page, err := range listHistory(query) {
		if err != nil {
			return nil, err
		}
		if page.TrimCursor != 0 {
			return nil, fmt.Errorf("%w: no voter that answered has the changes at cursor %d", client.ErrTrimmed, page.TrimCursor)
		}
		for _, event := range page.Events {
			if _, isAbsent := isDeletedLater[event.Key]; isAbsent {
				isDeletedLater[event.Key] = true
			}
		}
	}
	return isDeletedLater, nil
}
