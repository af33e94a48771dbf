package structure

import (
	"cmp"
	"maps"
	"slices"

	"kilntrace/internal/model"
	"kilntrace/internal/model/wire"
)

// A hidden type needs no protocol description, and a profile without failures lacks the hidden failure replies. This
// file completes the types that only the structure names.

// addField gives such a type the field, as another type defines it if one does.
func (c *converter) addField(typeName, fieldName string) *wire.Field {
	isNamed := func(field wire.Field) bool { return field.Name == fieldName }
	if !slices.ContainsFunc(c.addedFields[typeName], isNamed) {
		added := wire.Field{Name: fieldName}
		for _, name := range slices.Sorted(maps.Keys(c.names.Types)) {
			if index := slices.IndexFunc(c.names.Types[name].Fields, isNamed); index >= 0 {
				added = c.names.Types[name].Fields[index]
				added.FailureValues = nil
				break
			}
		}
		c.addedFields[typeName] = append(c.addedFields[typeName], added)
	}
	return &c.addedFields[typeName][slices.IndexFunc(c.addedFields[typeName], isNamed)]
}

// completeTypes sets the fields of added, and marks its failures.
func (c *converter) completeTypes(added []wire.Type, rules []model.Rule) {
	f := failureInference{names: c.names, isFailure: maps.Clone(c.statedFailures), isAdded: map[string]bool{}}
	for _, addedType := range added {
		f.isAdded[addedType.Name] = addedType.Kind == wire.KindReply
	}
	for count := -1; count < len(f.isFailure); {
		count = len(f.isFailure)
		for index := range rules {
			f.markFailures(&rules[index])
		}
	}
	for index := range added {
		added[index].Fields = c.addedFields[added[index].Name]
		added[index].Failure = f.isFailure[added[index].Name]
	}
}

type failureInference struct {
	names     Names
	isAdded   map[string]bool // the replies that only the structure names
	isFailure map[string]bool // of those that are decided
}

func (f *failureInference) isKnownFailure(outcome string) bool {
	return !model.IsReplyOutcome(outcome) || cmp.Or(f.names.Types[outcome].Failure, f.isFailure[outcome])
}

func (f *failureInference) markFailure(reply string) {
	if _, isDecided := f.isFailure[reply]; f.isAdded[reply] && !isDecided {
		f.isFailure[reply] = true
	}
}

// markFailures takes an added reply for a failure if a caller reacts to it by failing, or if its handler has a known
// successful reply and returns after this one.
func (f *failureInference) markFailures(rule *model.Rule) {
	hasSuccess, sequences := false, []*[]model.Step{&rule.Steps}
	for step := range model.WalkSteps(rule.Steps) {
		hasSuccess = hasSuccess || step.Operation == model.Reply && !f.isAdded[step.Message] && !f.isKnownFailure(step.Message)
		sequences = append(sequences, step.ListSequences()...)
		for _, branch := range step.Cases {
			if slices.ContainsFunc(branch.Steps, func(s model.Step) bool {
				return s.Operation == model.Reply && f.isKnownFailure(s.Message)
			}) {
				f.markFailure(branch.When)
			}
		}
	}
	for _, sequence := range sequences {
		if steps := *sequence; hasSuccess && len(steps) > 0 && steps[len(steps)-1].Operation == model.Return {
			for _, step := range steps {
				f.markFailure(step.Message)
			}
		}
	}
}
