package access

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/wire"
)

// The key of a row of clusterstate.Grants or clusterstate.GrantTemplates is the sized name of a replica,
// which is empty in a client's own grant, and then the name of a client. Its value is a ruleList.

type action byte

const (
	actionRead action = iota
	actionWrite
	actionManage
)

// rule allows one action on the keys with a prefix.
type rule struct {
	action action
	prefix string
}

// ruleList is a sequence of rules, each an action and a sized prefix. It is searched in that form, so a node decodes no row.
type ruleList string

func appendRule[Text string | []byte](buffer []byte, allowed action, prefix Text) []byte {
	return wire.AppendSized(append(buffer, byte(allowed)), prefix)
}

func compareRules(a, b rule) int {
	return cmp.Or(cmp.Compare(a.action, b.action), cmp.Compare(a.prefix, b.prefix))
}

// encodeRules returns the same value for equal sets of rules.
func encodeRules(rules []rule) string {
	slices.SortFunc(rules, compareRules)
	var encoded []byte
	for _, next := range slices.Compact(rules) {
		encoded = appendRule(encoded, next.action, next.prefix)
	}
	return string(encoded)
}

// cutSized splits off a field that wire.AppendSized has appended. If that is malformed, rest is text.
func cutSized(text string) (field, rest string) {
	size, offset := binary.Uvarint([]byte(text[:min(len(text), binary.MaxVarintLen64)]))
	if offset <= 0 || size > uint64(len(text)-offset) {
		return "", text
	}
	return text[offset:][:size], text[offset:][size:]
}

// cutRule returns the first rule of l and its size. That is 0 for a malformed prefix, which would otherwise read as "", every key.
func (l ruleList) cutRule() (_ rule, size int) {
	prefix, rest := cutSized(string(l[1:]))
	if len(rest) == len(l)-1 {
		return rule{}, 0
	}
	return rule{action(l[0]), prefix}, len(l) - len(rest)
}

// listRules stops at a malformed rule.
func (l ruleList) listRules(yield func(rule) bool) {
	for l != "" {
		next, size := l.cutRule()
		if size == 0 || !yield(next) {
			return
		}
		l = l[size:]
	}
}

func decodeRules(value string) []rule { return slices.Collect(ruleList(value).listRules) }

func (l ruleList) listPrefixes(allowed action) (prefixes []string) {
	for next := range l.listRules {
		if next.action == allowed {
			prefixes = append(prefixes, next.prefix)
		}
	}
	return prefixes
}

func encodeRowKey(replica, client string) string {
	return string(append(wire.AppendSized(make([]byte, 0, 128), replica), client...))
}

// ListRows returns one row for each client that g names.
func (g Grant) ListRows() (rows []clusterstate.Change) {
	if g.Replica != "" {
		g.Read = nil // It reads every key.
	}
	var rules []rule
	for allowed, prefixes := range [...][]string{actionRead: g.Read, actionWrite: g.Write, actionManage: g.Manage} {
		for _, prefix := range prefixes {
			rules = append(rules, rule{action(allowed), prefix})
		}
	}
	value := encodeRules(rules)
	for _, name := range g.listClientNames() {
		row := clusterstate.Change{Table: clusterstate.Grants, Key: encodeRowKey(g.Replica, name), Value: value}
		if !g.IsLiteral && strings.Contains(name, "{") {
			row.Table = clusterstate.GrantTemplates
		}
		rows = append(rows, row)
	}
	return rows
}

// decodeGrant is the inverse of Grant.ListRows.
func decodeGrant(row clusterstate.Change) Grant {
	replica, client := cutSized(row.Key)
	rules := ruleList(row.Value)
	grant := Grant{Replica: replica, Read: rules.listPrefixes(actionRead), Write: rules.listPrefixes(actionWrite), Manage: rules.listPrefixes(actionManage)}
	if replica == "" {
		grant.Client = client
	} else if client != wildcardName {
		grant.Clients = []string{client}
	}
	names := slices.DeleteFunc([]string{replica, client}, func(name string) bool { return name == wildcardName })
	grant.IsLiteral = row.Table == clusterstate.Grants && slices.ContainsFunc(slices.Concat(names, grant.Read, grant.Write, grant.Manage), hasPatternSyntax)
	return grant
}

// EncodeRows returns the input of clusterstate.ParseChanges.
func EncodeRows(rows []clusterstate.Change) (encoded []byte) {
	for _, row := range rows {
		encoded = clusterstate.AppendChange(encoded, row)
	}
	return encoded
}
