package access

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/spiffe/go-spiffe/v2/spiffeid"

	"github.com/dosmark/tidemark/internal/model/clusterstate"
)

const literalHint = "; to mean exactly that text, set literal"

var variablePattern = regexp.MustCompile(`^\{[A-Za-z][\w-]*\}$`)

func hasPatternSyntax(text string) bool { return strings.ContainsAny(text, "*{}") }

// isVariable takes a segment of a valid template.
func isVariable(segment string) bool { return strings.HasPrefix(segment, "{") }

// validateTemplate returns an error unless each variable is a whole segment. In a prefix it must also
// end with a slash, because "svc/{name}" would give "bill" the keys of "billing". name need not have any.
func validateTemplate(name string, prefixes []string) error {
	var variables []string
	for segment := range strings.SplitSeq(name, "/") {
		switch {
		case name == wildcardName || !hasPatternSyntax(segment):
		case !variablePattern.MatchString(segment):
			return fmt.Errorf("has the name %q, in which %q is no pattern: write a variable that is a whole path segment, such as {service}", name, segment)
		case slices.Contains(variables, segment):
			return fmt.Errorf("has the name %q, which repeats %s", name, segment)
		case strings.HasPrefix(name, "spiffe://{"):
			return fmt.Errorf("has the name %q, but a trust domain cannot be a variable", name)
		default:
			variables = append(variables, segment)
		}
	}
	for _, prefix := range prefixes {
		if start, _, hasAsterisk := strings.Cut(prefix, "*"); hasAsterisk {
			return fmt.Errorf("has the prefix %q, but * is no wildcard: write %q for every key that starts with that", prefix, start)
		}
		segments := strings.Split(prefix, "/")
		for i, segment := range segments {
			switch {
			case !hasPatternSyntax(segment):
			case !slices.Contains(variables, segment):
				return fmt.Errorf("has the prefix %q, whose segment %q is not one of the variables %q of the name", prefix, segment, variables)
			case i == len(segments)-1:
				return fmt.Errorf("has the prefix %q, which would cover the keys of longer names: write %q", prefix, prefix+"/")
			}
		}
	}
	return nil
}

// templateNode is a node of a trie over the segments of names, so that a match does not visit every template.
type templateNode struct {
	literals  map[string]*templateNode
	variable  *templateNode
	templates []template
}

type template struct {
	variables []string
	rules     ruleList
}

// indexTemplates returns a trie whose first level is the name of the replica.
func indexTemplates(rows *clusterstate.Rows) *templateNode {
	root := new(templateNode)
	for key, value := range rows.ListFrom("") {
		replica, name := cutSized(key)
		node, added := root.addLiteral(replica), template{rules: ruleList(value)}
		for segment := range strings.SplitSeq(name, "/") {
			if !isVariable(segment) {
				node = node.addLiteral(segment)
				continue
			}
			if node.variable == nil {
				node.variable = new(templateNode)
			}
			node, added.variables = node.variable, append(added.variables, segment)
		}
		node.templates = append(node.templates, added)
	}
	return root
}

func (n *templateNode) addLiteral(segment string) *templateNode {
	if n.literals == nil {
		n.literals = map[string]*templateNode{}
	}
	if n.literals[segment] == nil {
		n.literals[segment] = new(templateNode)
	}
	return n.literals[segment]
}

// appendMatches appends the expanded rules of each template below n that matches segments. values has those of the variables above n.
func (n *templateNode) appendMatches(rules []byte, segments, values []string) []byte {
	if n == nil {
		return rules
	}
	if len(segments) == 0 {
		for _, matched := range n.templates {
			rules = matched.appendExpansion(rules, values)
		}
		return rules
	}
	if n.variable != nil && spiffeid.ValidatePathSegment(segments[0]) == nil {
		rules = n.variable.appendMatches(rules, segments[1:], append(values, segments[0]))
	}
	return n.literals[segments[0]].appendMatches(rules, segments[1:], values)
}

func (t template) appendExpansion(rules []byte, values []string) []byte {
	for unexpanded := range t.rules.listRules {
		prefix := make([]byte, 0, 128)
		for segment := range strings.SplitSeq(unexpanded.prefix, "/") {
			if index := slices.Index(t.variables, segment); index >= 0 {
				segment = values[index]
			}
			prefix = append(append(prefix, segment...), '/')
		}
		rules = appendRule(rules, unexpanded.action, prefix[:len(prefix)-1])
	}
	return rules
}
