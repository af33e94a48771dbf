package learn

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"kilntrace/internal/base/input"
	"kilntrace/internal/model"
	"kilntrace/internal/model/learn/profile"
	"kilntrace/internal/model/learn/structure"
	"kilntrace/internal/model/wire"
)

// maxListedExamples limits the examples in one warning.
const maxListedExamples = 5

// checkClassNames returns an error for a deployed class that no other input knows, and that is nearly the name of one
// that receives messages in them. Such a component would get no rules, and its failures would be attributed to its
// callers.
func checkClassNames(inputs Inputs) error {
	known, hasRules := map[string]bool{}, map[string]bool{}
	for _, message := range inputs.Profile.Messages {
		known[message.From.Class], known[message.To.Class] = true, true
		if message.Kind != wire.KindReply {
			hasRules[message.To.Class] = true
		}
	}
	for _, rule := range inputs.Structure.Rules {
		hasRules[rule.Class] = true
		for step := range model.WalkSteps(rule.Steps) {
			hasRules[step.To] = true
		}
	}
	maps.Copy(known, hasRules)
	deployed := listDeployedClasses(inputs.Deployment)
	for _, component := range inputs.Deployment.Components {
		if known[component.Class] {
			continue
		}
		for _, class := range slices.Sorted(maps.Keys(hasRules)) {
			name, other := profile.NormalizeName(component.Class), profile.NormalizeName(class)
			if class != "" && name == other || !deployed[class] && differByOneEdit(name, other) {
				return input.Errorf(
					"component %q of the deployment has class %q, which is in neither the profile nor the structure; they have %q",
					component.Name, component.Class, class)
			}
		}
	}
	return nil
}

// minComparedLength is the length from which one edit between two names suggests a misspelling.
const minComparedLength = 5

// differByOneEdit reports whether one inserted, deleted, replaced or transposed byte turns a into b. Names
// that differ in their last byte are a series, such as PlcA and PlcB.
func differByOneEdit(a, b string) bool {
	if min(len(a), len(b)) < minComparedLength || len(a) == len(b) && a[:len(a)-1] == b[:len(b)-1] {
		return false
	}
	for len(a) > 0 && len(b) > 0 && a[0] == b[0] {
		a, b = a[1:], b[1:]
	}
	for len(a) > 0 && len(b) > 0 && a[len(a)-1] == b[len(b)-1] {
		a, b = a[:len(a)-1], b[:len(b)-1]
	}
	return max(len(a), len(b)) == 1 || len(a) == 2 && len(b) == 2 && a[0] == b[1] && a[1] == b[0]
}

func (b *builder) addListWarning(description string, examples []string) {
	if len(examples) > 0 {
		b.addWarning("%s (%d): %s", description, len(examples), strings.Join(examples[:min(len(examples), maxListedExamples)], "; "))
	}
}

// warnAboutDeployment reports the components that lack a peer for a call of their rules, and the classes of
// peers that have no rule.
func (b *builder) warnAboutDeployment() {
	var absentPeers []string
	for _, absent := range b.model.ListAbsentPeers() {
		absentPeers = append(absentPeers, absent.Describe(b.Deployment))
	}
	b.addListWarning("calls without a receiver in the deployment", absentPeers)
	ruleless := map[string]bool{}
	for _, component := range b.Deployment.Components {
		for _, name := range component.Peers {
			peer, _ := b.Deployment.FindComponent(name)
			ruleless[b.Deployment.Components[peer].Class] = true
		}
	}
	for _, rule := range b.model.Rules {
		delete(ruleless, rule.Class)
	}
	b.addListWarning("classes of peers that receive nothing in the profile or the structure, and get no rules",
		slices.Sorted(maps.Keys(ruleless)))
}

// checkCallGraph discards a call graph that does not show how the components communicate: it lacks an edge that the profile
// takes, or has all. The edges that it has are then as likely to be artefacts of the analysis.
func (b *builder) checkCallGraph() {
	graph := b.Structure.Graph
	if graph == nil {
		return
	}
	classes, lacked := map[string]bool{}, map[string]bool{}
	for key := range b.activations {
		classes[key.class] = true
	}
	for _, message := range b.Profile.Messages {
		if message.Parent != nil && message.Kind != wire.KindReply && !graph.Allows(message.From.Class, message.Parent.Type, message.To.Class, message.Type) {
			lacked[fmt.Sprintf("%s/%s to %s/%s", message.From.Class, message.Parent.Type, message.To.Class, message.Type)] = true
		}
	}
	b.addListWarning("the call graph is ignored, since it lacks edges that the profile takes, as a compiler's does for remote calls",
		slices.Sorted(maps.Keys(lacked)))
	reason, allowsAll := graph.ExplainNoConstraint(slices.Sorted(maps.Keys(classes)))
	if reason != "" {
		b.addWarning("the call graph constrains nothing: %s", reason)
	}
	if len(lacked) > 0 || allowsAll {
		b.Structure = new(structure.Structure)
	}
}

// warnAboutResources reports the declared resources that explain less than half of their profiled conflicts.
func (b *builder) warnAboutResources() {
	for _, resource := range b.model.Resources {
		if 2*resource.ExplainedCount < resource.ConflictCount {
			b.addWarning("resource %q explains only %d of its %d profiled conflicts; check its key and its messages",
				resource.Name, resource.ExplainedCount, resource.ConflictCount)
		}
	}
}

// warnAboutAddedReplies lists the replies that only the structure names, since one may be misspelt or misclassified.
func (b *builder) warnAboutAddedReplies() {
	var examples []string
	for _, added := range b.Structure.Types {
		if added.Kind == wire.KindReply {
			examples = append(examples, fmt.Sprintf("%s (failure: %t)", added.Name, added.Failure))
		}
	}
	b.addListWarning("hidden replies that only the structure names; reply: {message, failure} overrides their reading", examples)
}
