package access

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"
)

const wildcardName = "*"

// Grant is one table of a permissions file.
type Grant struct {
	// Exactly one of Client and Replica names the holder; "*" is everyone with that role. Client can be a template.
	Client  string `toml:"client,omitempty" json:"client,omitempty"`
	Replica string `toml:"replica,omitempty" json:"replica,omitempty"`
	// Clients lists the names and templates of the clients in whose name Replica may write. Nil is every caller.
	Clients []string `toml:"clients,omitempty" json:"clients,omitempty"`
	// Read, Write and Manage are key prefixes; "" is every key. Client may grant and withdraw access within those of Manage.
	Read   []string `toml:"read,omitempty" json:"read,omitempty"`
	Write  []string `toml:"write,omitempty" json:"write,omitempty"`
	Manage []string `toml:"manage,omitempty" json:"manage,omitempty"`
	// IsLiteral makes braces, and an asterisk that is not a whole name, ordinary characters.
	IsLiteral bool `toml:"literal,omitempty" json:"literal,omitzero"`
}

// Validate returns an error if some part of g would not be enforced as it reads.
func (g Grant) Validate() error {
	switch {
	case (g.Client == "") == (g.Replica == ""):
		return errors.New("must set exactly one of client and replica")
	case g.Replica != "" && g.Read != nil && !slices.Contains(g.Read, ""):
		return errors.New("limits what a replica reads, but a replica holds and reads every key: remove read, or give the host a client's certificate")
	case g.Replica != "" && len(g.Manage) > 0:
		return errors.New("sets manage, which only a client's grant can have")
	case g.Client != "" && g.Clients != nil:
		return errors.New("sets clients, which only a replica's grant can have")
	case g.Clients != nil && len(g.Clients) == 0, slices.Contains(g.Clients, ""):
		return errors.New("has an empty list of clients, or an empty name in it")
	case !utf8.ValidString(strings.Join(slices.Concat([]string{g.Client, g.Replica}, g.Clients, g.Read, g.Write, g.Manage), " ")):
		return errors.New("has a name or a prefix that is not UTF-8, which a permissions file cannot hold")
	case g.IsLiteral:
		return nil
	case g.Replica != wildcardName && hasPatternSyntax(g.Replica):
		return fmt.Errorf(`names replica %q, expected an exact name or "*"%s`, g.Replica, literalHint)
	}
	for _, name := range g.listClientNames() {
		if err := validateTemplate(name, slices.Concat(g.Read, g.Write, g.Manage)); err != nil {
			return fmt.Errorf("%w%s", err, literalHint)
		}
	}
	return nil
}

func (g Grant) listClientNames() []string {
	if g.Clients != nil {
		return g.Clients
	}
	return []string{cmp.Or(g.Client, wildcardName)}
}

func (g Grant) String() string {
	text := fmt.Sprintf("client %q", g.Client)
	if g.Replica != "" {
		text = fmt.Sprintf("replica %q", g.Replica)
	}
	for i, list := range [...][]string{g.Clients, g.Read, g.Write, g.Manage} {
		if len(list) > 0 {
			text += fmt.Sprintf(" %s %q", [...]string{"clients", "read", "write", "manage"}[i], list)
		}
	}
	if g.IsLiteral {
		text += " literal"
	}
	return text
}
