package schema

import (
	"errors"
	"regexp"
	"strings"
	"sync"

	"github.com/santhosh-tekuri/jsonschema/v6"
	"golang.org/x/net/idna"
)

// The library parses numbers with strconv.Atoi and URIs with net/url, which accept signs, spaces and more.
// So a value of these formats must also match the syntax of its RFC. The library still checks the ranges.
const (
	ipv4Syntax     = `\d+\.\d+\.\d+\.\d+`
	timeSyntax     = `\d\d:\d\d:\d\d(\.\d+)?([Zz]|[+-]\d\d:\d\d)`
	escapeSyntax   = `%[[:xdigit:]]{2}`
	addressLiteral = `\[(IPv6:.*|` + ipv4Syntax + `)\]`
	// iriCharacters is "ucschar" of RFC 3987, and privateCharacters is "iprivate".
	iriCharacters     = `\x{A0}-\x{D7FF}\x{F900}-\x{FDCF}\x{FDF0}-\x{FFEF}\x{10000}-\x{EFFFD}`
	privateCharacters = `\x{E000}-\x{F8FF}\x{F0000}-\x{10FFFD}`
	variableSyntax    = `(\w|` + escapeSyntax + `)(\.?(\w|` + escapeSyntax + `))*(:[1-9]\d{0,3}|\*)?`
	atomSyntax        = "[\\w!#$%&'*+/=?^`{|}~\\x{80}-\\x{10FFFF}-]+"

	// maxInternationalSize exceeds the UTF-8 of any host name or address, and bounds the time of Punycode, which is quadratic.
	maxInternationalSize = 1024
)

var errFormatSyntax = errors.New("it does not have the syntax of that format")

var getFormatSyntaxes = sync.OnceValue(func() map[string]*regexp.Regexp {
	syntaxes := map[string]*regexp.Regexp{}
	for name, expression := range map[string]string{
		"ipv4":          ipv4Syntax,
		"time":          timeSyntax,
		"date-time":     `.{11}` + timeSyntax,
		"email":         `[ -~]+@(` + addressLiteral + `|[^\[@]*[^.@])`,
		"idn-email":     `(` + atomSyntax + `(\.` + atomSyntax + `)*|"[^"\\[:cntrl:]]*")@(` + addressLiteral + `|[^\[@]*[^.@])`,
		"uri":           formatReferenceSyntax("", ""),
		"uri-reference": formatReferenceSyntax("", ""),
		"iri":           formatReferenceSyntax(iriCharacters, privateCharacters),
		"iri-reference": formatReferenceSyntax(iriCharacters, privateCharacters),
		"uri-template":  `([^[:cntrl:] "%<>\\^\x60{|}]|` + escapeSyntax + `|\{[+#./;?&=,!@|]?` + variableSyntax + `(,` + variableSyntax + `)*\})*`,
	} {
		syntaxes[name] = regexp.MustCompile(`^(` + expression + `)$`)
	}
	return syntaxes
})

// formatReferenceSyntax returns "URI-reference" of RFC 3986, with more characters in every part and in the query.
func formatReferenceSyntax(characters, queryCharacters string) string {
	repeat := func(delimiters string) string {
		return `([\w.~!$&'()*+,;=` + characters + delimiters + `-]|` + escapeSyntax + `)*`
	}
	authority := `//(` + repeat(":") + `@)?(\[[\w.:]+\]|` + repeat("") + `)(:\d*)?(/` + repeat(":@/") + `)?`
	path := `/?(([\w.~!$&'()*+,;=:@` + characters + `-]|` + escapeSyntax + `)` + repeat(":@/") + `)?`
	return `([[:alpha:]][[:alnum:]+.-]*:)?(` + authority + `|` + path + `)(\?` + repeat(":@/?"+queryCharacters) + `)?(#` + repeat(":@/?") + `)?`
}

// addSyntaxCheck returns format with the check of getFormatSyntaxes, if there is one.
func addSyntaxCheck(format jsonschema.Format) jsonschema.Format {
	expression := getFormatSyntaxes()[format.Name]
	if format.Name == "uri-template" {
		format.Validate = func(any) error { return nil } // The library refuses valid ones, such as "/{a}{?b}".
	}
	return jsonschema.Format{Name: format.Name, Validate: func(value any) error {
		err := format.Validate(value)
		if text, isText := value.(string); err == nil && isText && expression != nil && !expression.MatchString(text) {
			return errFormatSyntax
		}
		return err
	}}
}

var hostnameProfile = idna.New(idna.MapForLookup(), idna.BidiRule(), idna.VerifyDNSLength(true))

// registerInternationalFormats adds the formats of draft 7 that the library lacks.
func registerInternationalFormats(compiler *jsonschema.Compiler) {
	for name, hasLocalPart := range map[string]bool{"idn-hostname": false, "idn-email": true} {
		compiler.RegisterFormat(&jsonschema.Format{Name: name, Validate: func(value any) error {
			text, isText := value.(string)
			if len(text) > maxInternationalSize {
				return errors.New("it is too long")
			}
			if hasLocalPart {
				text = text[strings.LastIndexByte(text, '@')+1:]
			}
			if !isText || hasLocalPart && strings.HasPrefix(text, "[") {
				return nil
			}
			_, err := hostnameProfile.ToASCII(text)
			return err
		}})
	}
}
