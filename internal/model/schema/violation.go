package schema

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/santhosh-tekuri/jsonschema/v6"
	"github.com/santhosh-tekuri/jsonschema/v6/kind"
	"golang.org/x/text/language"
	"golang.org/x/text/message"
)

// maxMessageLength bounds the library's message, which can quote a value or list an enum.
const maxMessageLength = 300

// Violation is the error of a value that does not meet a schema.
type Violation struct {
	Key    string `json:"key"`
	Prefix string `json:"prefix"`
	// Field is a JSON pointer into the value, which is empty for the whole value.
	Field string `json:"field"`
	// Rule is "#" and a JSON pointer into the schema. It is empty if no keyword was evaluated to the end.
	Rule    string `json:"rule"`
	Message string `json:"message"`
}

func (v *Violation) Error() string {
	text := fmt.Sprintf("key %.256q, schema of prefix %.256q: ", v.Key, v.Prefix)
	switch {
	case v.Rule == "":
		return text + v.Message
	case v.Field == "":
		return text + fmt.Sprintf("the value breaks rule %.256q: %s", v.Rule, v.Message)
	}
	return text + fmt.Sprintf("field %.256q breaks rule %.256q: %s", v.Field, v.Rule, v.Message)
}

// newViolation describes one cause of err, which is a result of validator.validate.
func newViolation(key []byte, prefix string, err error) *Violation {
	failure, isFailure := errors.AsType[*jsonschema.ValidationError](err)
	if !isFailure {
		return &Violation{Key: string(key), Prefix: prefix, Message: err.Error()}
	}
	failure = selectCause(failure)
	violation := describeFailure(failure)
	violation.Key, violation.Prefix = string(key), prefix
	if len(failure.Causes) > 0 {
		// The alternative that fails deepest in the value is most likely the intended one.
		var alternatives []*jsonschema.ValidationError
		for _, cause := range failure.Causes {
			alternatives = append(alternatives, selectCause(cause))
		}
		closest := describeFailure(slices.MaxFunc(alternatives, func(a, b *jsonschema.ValidationError) int {
			return cmp.Compare(len(a.InstanceLocation), len(b.InstanceLocation))
		}))
		violation.Message += fmt.Sprintf(" (for example, field %.256q breaks rule %.256q: %s)", closest.Field, closest.Rule, closest.Message)
	}
	return violation
}

// selectCause descends through the errors that only collect others. Its choice does not depend on the order of a map.
func selectCause(failure *jsonschema.ValidationError) *jsonschema.ValidationError {
	switch failure.ErrorKind.(type) {
	case *kind.Schema, *kind.Group, *kind.Reference, *kind.AllOf:
		return selectCause(slices.MinFunc(failure.Causes, compareFailures))
	}
	return failure
}

func compareFailures(a, b *jsonschema.ValidationError) int {
	compareTokens := func(a, b string) int { return cmp.Or(cmp.Compare(len(a), len(b)), cmp.Compare(a, b)) } // Index 2 precedes 10.
	return cmp.Or(slices.CompareFunc(a.InstanceLocation, b.InstanceLocation, compareTokens), cmp.Compare(a.SchemaURL, b.SchemaURL))
}

func describeFailure(failure *jsonschema.ValidationError) *Violation {
	keywords := failure.ErrorKind.KeywordPath()
	if _, isNot := failure.ErrorKind.(*kind.Not); isNot {
		keywords = []string{"not"}
	}
	text := failure.ErrorKind.LocalizedString(message.NewPrinter(language.English))
	return &Violation{
		Field:   joinPointer(failure.InstanceLocation),
		Rule:    getRuleName(failure.SchemaURL) + joinPointer(keywords),
		Message: fmt.Sprintf("%.*s", maxMessageLength, text),
	}
}

func joinPointer(tokens []string) string {
	var pointer strings.Builder
	for _, token := range tokens {
		pointer.WriteString(string(jsontext.Pointer("").AppendToken(token)))
	}
	return pointer.String()
}
