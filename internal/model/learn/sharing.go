package learn

import (
	"kilntrace/internal/model"
	"kilntrace/internal/model/learn/align"
	"kilntrace/internal/model/learn/profile"
	"kilntrace/internal/model/learn/share"
)

// addSharedCalls puts the calls that activations share among their children, so that alignment takes them
// through the call step.
func (b *builder) addSharedCalls() {
	index := share.NewIndex(b.Profile.Messages)
	activations := make([][]*profile.Message, len(b.model.Rules))
	forEachRule(b.model.Rules, func(position int, rule *model.Rule) {
		activations[position] = index.AddJoins(b.environment, rule, b.activations[getRuleKey(rule)])
	})
	for position := range b.model.Rules {
		b.activations[getRuleKey(&b.model.Rules[position])] = activations[position]
	}
}

// setKeyFields completes the shared calls of a rule whose bindings are learned.
func setKeyFields(rule *model.Rule, paths []align.Path) {
	for step := range model.WalkSteps(rule.Steps) {
		if step.Sharing != nil {
			step.Sharing.KeyField = share.FindKeyField(step, paths)
		}
	}
}
