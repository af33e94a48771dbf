package describe

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"kilntrace/internal/model"
	"kilntrace/internal/model/wire"
)

// maxListedValues is the number of distinct values above which only their count is printed.
const maxListedValues = 4

// nameVariables names each variable of one scope that names lacks, after the first field of rule that
// binds it.
func nameVariables(names map[model.Variable]string, rule *model.Rule, sigil string, isInScope func(model.Variable) bool) {
	bindings := slices.Clone(rule.TriggerFields)
	for step := range model.WalkSteps(rule.Steps) {
		bindings = append(bindings, step.Fields...)
		if step.Destination != nil {
			bindings = append(bindings, *step.Destination)
		}
		for _, outcome := range step.Outcomes {
			bindings = append(bindings, outcome.Fields...)
		}
	}
	for _, binding := range bindings {
		if isInScope(binding.Variable) && names[binding.Variable] == "" {
			name := sigil + cmp.Or(binding.Field, "peer")
			for slices.Contains(slices.Collect(maps.Values(names)), name) {
				name += "'"
			}
			names[binding.Variable] = name
		}
	}
}

func nameTraceVariables(m *model.Model) map[model.Variable]string {
	names := map[model.Variable]string{}
	for _, trigger := range m.Types { // a protocol usually lists the roots first
		for index := range m.Rules {
			if rule := &m.Rules[index]; rule.Trigger == trigger.Name {
				nameVariables(names, rule, "@", func(variable model.Variable) bool { return variable < 0 })
			}
		}
	}
	return names
}

func nameLocalVariables(rule *model.Rule) map[model.Variable]string {
	names := map[model.Variable]string{}
	nameVariables(names, rule, "$", func(variable model.Variable) bool { return variable > 0 })
	return names
}

func (p *printer) formatVariable(variable model.Variable) string {
	return cmp.Or(p.localNames[variable], p.traceNames[variable], fmt.Sprintf("$%d", variable))
}

func (p *printer) formatDestination(step *model.Step) string {
	switch {
	case step.To == "":
		return ""
	case step.FanoutAll:
		return " to all " + step.To
	case step.Destination != nil:
		return fmt.Sprintf(" to %s[%s]", step.To, p.formatBinding(*step.Destination, wire.Field{}))
	}
	return " to " + step.To
}

func (p *printer) getField(typeName, fieldName string) wire.Field {
	typeIndex, _ := p.model.FindType(typeName)
	messageType := &p.model.Types[typeIndex]
	return messageType.Fields[messageType.FindField(fieldName)]
}

func (p *printer) formatFields(typeName string, bindings []model.Binding) string {
	if len(bindings) == 0 {
		return ""
	}
	texts := make([]string, len(bindings))
	for index, binding := range bindings {
		texts[index] = binding.Field + "=" + p.formatBinding(binding, p.getField(typeName, binding.Field))
	}
	return "(" + strings.Join(texts, ", ") + ")"
}

// formatBinding returns the variable, the origin of a value that is not a copy, or both.
func (p *printer) formatBinding(binding model.Binding, field wire.Field) string {
	origin := p.formatOrigin(binding, field)
	if binding.Variable == 0 {
		return origin
	}
	text := p.formatVariable(binding.Variable)
	if binding.Fresh {
		text = "new " + text
	} else if binding.Matches < binding.Trials {
		text += " in " + formatShare(binding.Matches, binding.Trials)
	}
	if origin != "" {
		text += " or else " + origin
	}
	return text
}

func (p *printer) formatOrigin(binding model.Binding, field wire.Field) string {
	switch {
	case len(binding.Stated) > 0:
		return "stated " + formatValues(binding.Stated, field)
	case len(binding.Lookup) > 0:
		return fmt.Sprintf("table[%s]", p.formatVariable(binding.Key))
	case binding.Key != 0:
		return "function of " + p.formatVariable(binding.Key)
	case binding.PerInstance:
		return "per instance"
	}
	return formatValues(slices.Sorted(maps.Keys(binding.Values)), field)
}

// formatValues lists ascending values, or counts them. The model has only the hash of a text that is no number.
func formatValues(values []uint64, field wire.Field) string {
	if len(values) > maxListedValues || len(values) > 0 && field.Text && values[len(values)-1] > math.MaxUint32 {
		return fmt.Sprintf("one of %d", len(values))
	}
	var texts []string
	for _, value := range values {
		text := fmt.Sprint(value)
		if field.Signed {
			text = fmt.Sprint(int64(value))
		}
		texts = append(texts, cmp.Or(field.ValueNames[value], text))
	}
	return strings.Join(texts, "|")
}
