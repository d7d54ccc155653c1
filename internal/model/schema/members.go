package schema

import (
	"cmp"
	"errors"

	"github.com/santhosh-tekuri/jsonschema/v6"
	"github.com/santhosh-tekuri/jsonschema/v6/kind"
)

// unlistedMembers checks "patternProperties" and "additionalProperties". Unlike the library, it keeps the error of one member only.
type unlistedMembers struct {
	listed   map[string]*jsonschema.Schema
	patterns map[jsonschema.Regexp]*jsonschema.Schema
	// additional is nil, a bool or a subschema.
	additional any
}

// replaceMemberKeywords moves the keywords of s that apply one subschema to many members into an extension.
func replaceMemberKeywords(s *jsonschema.Schema) {
	if _, isSubschema := s.AdditionalProperties.(*jsonschema.Schema); isSubschema || len(s.PatternProperties) > 0 {
		s.Extensions = append(s.Extensions, unlistedMembers{s.Properties, s.PatternProperties, s.AdditionalProperties})
		s.PatternProperties, s.AdditionalProperties = nil, nil
	}
}

func (u unlistedMembers) Validate(context *jsonschema.ValidatorContext, value any) {
	object, _ := value.(map[string]any)
	var first *jsonschema.ValidationError
	validateMember := func(subschema *jsonschema.Schema, name string) {
		failure, isFailure := errors.AsType[*jsonschema.ValidationError](context.Validate(subschema, object[name], []string{name}))
		if isFailure && compareFailures(failure, cmp.Or(first, failure)) <= 0 {
			first = failure
		}
	}
	var forbiddenNames []string
	for name := range object {
		_, isEvaluated := u.listed[name]
		for pattern, subschema := range u.patterns {
			if pattern.MatchString(name) {
				isEvaluated = true
				validateMember(subschema, name)
			}
		}
		switch subschema, isSubschema := u.additional.(*jsonschema.Schema); {
		case isEvaluated:
		case isSubschema:
			validateMember(subschema, name)
		case u.additional == false:
			forbiddenNames = append(forbiddenNames, name)
		}
		if isEvaluated || u.additional != nil {
			context.EvaluatedProp(name)
		}
		if first != nil && first.ErrorKind == nil {
			break // The library describes no error where only the result counts, as under "not".
		}
	}
	if first != nil {
		context.AddErr(first)
	}
	if len(forbiddenNames) > 0 {
		context.AddError(&kind.AdditionalProperties{Properties: forbiddenNames})
	}
}
