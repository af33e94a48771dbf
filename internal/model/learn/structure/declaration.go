package structure

import (
	"maps"
	"slices"

	"kilntrace/internal/base/input"
	"kilntrace/internal/model"
	"kilntrace/internal/model/wire"
)

// reply is a reply step: a type name, or a mapping.
type reply struct {
	Message string       `json:"message" input:"required"`
	Fields  statedFields `json:"fields"`
	Failure *bool        `json:"failure"`
}

// SetFromScalar implements input.ScalarShorthand.
func (r *reply) SetFromScalar(text string) error {
	r.Message = text
	return nil
}

func (c *converter) convertReply(node string, source *reply) model.Step {
	c.references = append(c.references, reference{node: node, name: source.Message, kind: wire.KindReply, isSent: true},
		reference{node: node, name: c.trigger, kind: wire.KindCall, isSent: false})
	c.hiddenReplies[source.Message] = c.hiddenReplies[source.Message] || !c.names.IsDescribed[c.trigger]
	if known, isKnown := c.names.Types[source.Message]; source.Failure != nil {
		c.Require(!isKnown || known.Failure == *source.Failure, node,
			"failure is %t, but %t for %q in the protocol or the profile", *source.Failure, known.Failure, known.Name)
		c.statedFailures[source.Message] = *source.Failure
	}
	return model.Step{
		Operation: model.Reply,
		Message:   source.Message,
		Fields:    c.convertFields(node+".reply", source.Message, source.Fields),
	}
}

// statedFields holds the values that a step can send, by field name.
type statedFields map[string]scalarList

// scalarList is one scalar or a list of them.
type scalarList []string

// SetFromScalar implements input.ScalarShorthand.
func (l *scalarList) SetFromScalar(text string) error {
	*l = scalarList{text}
	return nil
}

// sharing is the key shared of a call: a boolean, or a mapping.
type sharing struct {
	Key        string `json:"key"`
	isDisabled bool
}

// SetFromScalar implements input.ScalarShorthand.
func (s *sharing) SetFromScalar(text string) error {
	isEnabled, err := input.ParseBoolean(text)
	s.isDisabled = !isEnabled
	return err
}

// findField returns a field of a type, or nil after recording a violation at node.
func (c *converter) findField(node, typeName, fieldName string) *wire.Field {
	known, isKnown := c.names.Types[typeName]
	if !isKnown && typeName != "" && model.IsReplyOutcome(typeName) {
		return c.addField(typeName, fieldName)
	}
	fields := known.Fields
	index := slices.IndexFunc(fields, func(field wire.Field) bool { return field.Name == fieldName })
	if !c.Require(index >= 0, node, "type %q has no field %q in the protocol or the profile", typeName, fieldName) {
		return nil
	}
	return &fields[index]
}

// convertFields returns a binding with Stated values for each field of source.
func (c *converter) convertFields(node, typeName string, source statedFields) (bindings []model.Binding) {
	node += ".fields"
	for _, name := range slices.Sorted(maps.Keys(source)) {
		field := c.findField(node, typeName, name)
		if field == nil {
			return nil
		}
		c.Require(len(source[name]) > 0, node, "field %q has no value", name)
		var values []uint64
		for _, text := range source[name] {
			value, err := field.ParseValue(text)
			c.Require(err == nil, node, "%v", err)
			values = append(values, value.Number)
		}
		slices.Sort(values)
		bindings = append(bindings, model.Binding{Field: name, Stated: slices.Compact(values)})
	}
	return bindings
}

func (c *converter) convertSharing(node string, source *message) *model.Sharing {
	if source.Shared == nil || source.Shared.isDisabled {
		return nil
	}
	c.Require(!source.isFanout(), node, "a call with fanout all cannot be shared")
	if source.Shared.Key != "" {
		c.findField(node, source.Message, source.Shared.Key)
	}
	return &model.Sharing{KeyField: source.Shared.Key}
}

// checkTraceFields requires that some type has each of names, and returns them.
func (c *converter) checkTraceFields(names []string) []string {
	c.Require(len(names) <= model.MaxVariables, "$.trace_fields", "trace_fields has %d names; the limit is %d",
		len(names), model.MaxVariables)
	isKnown := map[string]bool{}
	for _, known := range c.names.Types {
		for _, field := range known.Fields {
			isKnown[field.Name] = true
		}
	}
	for _, name := range names {
		c.Require(isKnown[name], "$.trace_fields", "no type of the protocol or the profile has the field %q", name)
	}
	return names
}
