package learn

import (
	"cmp"

	"kilntrace/internal/model"
	"kilntrace/internal/model/learn/profile"
	"kilntrace/internal/model/learn/share"
)

// addSharedCalls puts the calls that activations share among their children, so that alignment takes them
// through the call step. It returns the key fields by rule.
func (b *builder) addSharedCalls() map[handler]map[share.Target]string {
	index := share.NewIndex(b.Profile.Messages)
	activations := make([][]*profile.Message, len(b.model.Rules))
	keyFields := make([]map[share.Target]string, len(b.model.Rules))
	forEachRule(b.model.Rules, func(position int, rule *model.Rule) {
		activations[position], keyFields[position] = index.AddJoins(b.activations[getHandler(rule)], rule.Steps)
	})
	byHandler := map[handler]map[share.Target]string{}
	for position := range b.model.Rules {
		key := getHandler(&b.model.Rules[position])
		b.activations[key], byHandler[key] = activations[position], keyFields[position]
	}
	return byHandler
}

// setKeyFields completes the shared calls of a rule whose bindings are learned. A key field is of use only
// if it is bound to a variable.
func setKeyFields(rule *model.Rule, keyFields map[share.Target]string) {
	for step := range model.WalkSteps(rule.Steps) {
		if step.Sharing == nil {
			continue
		}
		keyField := cmp.Or(step.Sharing.KeyField, keyFields[share.Target{Message: step.Message, Class: step.To}])
		if binding := step.FindBinding(keyField); binding == nil || binding.Variable == 0 {
			keyField = ""
		}
		step.Sharing.KeyField = keyField
	}
}
