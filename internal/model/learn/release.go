package learn

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"kilntrace/internal/base/input"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/learn/profile"
	"kilntrace/internal/model/wire"
)

// Each release that the deployment names gets its own rules. Whatever the inputs say of no such release yields a rule
// without one, which serves the components without a release, and is the template for the releases that lack the handler.

// ruleKey identifies a rule.
type ruleKey struct {
	handler
	release string
}

func getRuleKey(rule *model.Rule) ruleKey { return ruleKey{getHandler(rule), rule.Release} }

// listReleases returns, by class, the sorted releases of its components. One of them may be empty.
func listReleases(site *deployment.Deployment) map[string][]string {
	releases := map[string][]string{}
	for _, component := range site.Components {
		if index, found := slices.BinarySearch(releases[component.Class], component.Release); !found {
			releases[component.Class] = slices.Insert(releases[component.Class], index, component.Release)
		}
	}
	return releases
}

// findRuleKey returns the rule of which trigger is an activation.
func (b *builder) findRuleKey(trigger *profile.Message) ruleKey {
	key := ruleKey{handler: handler{trigger.To.Class, trigger.Type}}
	if slices.Contains(b.releases[key.class], trigger.Release) {
		key.release = trigger.Release
	}
	return key
}

// listStatedReleases returns, by class, the releases that the profile or the structure names.
func listStatedReleases(inputs Inputs) map[string]map[string]bool {
	stated := map[string]map[string]bool{}
	addRelease := func(class, release string) {
		if release != "" && stated[class] == nil {
			stated[class] = map[string]bool{release: true}
		} else if release != "" {
			stated[class][release] = true
		}
	}
	for _, message := range inputs.Profile.Messages {
		addRelease(message.To.Class, message.Release)
	}
	for _, rule := range inputs.Structure.Rules {
		addRelease(rule.Class, rule.Release)
	}
	return stated
}

// checkReleases returns an error for a deployed release that the other inputs lack, although they or the deployment have another.
func checkReleases(inputs Inputs) error {
	stated, deployed := listStatedReleases(inputs), listReleases(inputs.Deployment)
	for _, component := range inputs.Deployment.Components {
		known := stated[component.Class]
		if component.Release != "" && !known[component.Release] && (len(known) > 0 || len(deployed[component.Class]) > 1 && inputs.hasHandler(component.Class)) {
			return input.Errorf("component %q has release %q, which is in neither the profile nor the structure; for class %q they have %q",
				component.Name, component.Release, component.Class, slices.Sorted(maps.Keys(known)))
		}
	}
	return nil
}

// hasHandler reports whether the profile or the structure shows what class does.
func (inputs *Inputs) hasHandler(class string) bool {
	return slices.ContainsFunc(inputs.Structure.Rules, func(rule model.Rule) bool { return rule.Class == class }) ||
		slices.ContainsFunc(inputs.Profile.Messages, func(message *profile.Message) bool {
			return message.To.Class == class && message.Kind != wire.KindReply && !message.LacksReceiverSpan
		})
}

// listStaticRules returns the static handlers of the deployed releases. One without a release also serves each that has
// activations of it.
func (b *builder) listStaticRules() (rules []model.Rule) {
	for _, rule := range b.Structure.Rules {
		if rule.Release != "" && slices.Contains(b.releases[rule.Class], rule.Release) {
			rules = append(rules, rule)
		} else if rule.Release != "" {
			b.addWarning("no component has the release of the static handler %q, which is ignored", rule.Name())
		}
	}
	for _, rule := range b.Structure.Rules {
		if rule.Release != "" {
			continue
		}
		rules = append(rules, rule)
		for _, rule.Release = range b.releases[rule.Class] {
			if len(b.activations[getRuleKey(&rule)]) > 0 {
				rules = append(rules, rule)
			}
		}
	}
	return rules
}

// completeReleases gives each deployed release a copy of the rules that only others have, and removes the templates. A profiled
// release gets no timer of another.
func (b *builder) completeReleases() {
	isProfiled := map[[2]string]bool{}
	for key, triggers := range b.activations {
		isProfiled[[2]string{key.class, key.release}] = isProfiled[[2]string{key.class, key.release}] || len(triggers) > 0
	}
	for _, rule := range slices.Clone(b.model.Rules) {
		isTimer, isStatic := b.types[rule.Trigger].Kind == wire.KindTimer, !rule.Mined && rule.Release == ""
		for _, rule.Release = range b.releases[rule.Class] {
			if !isTimer || isStatic || !isProfiled[[2]string{rule.Class, rule.Release}] {
				rule.Steps = model.CloneSteps(rule.Steps)
				b.addRule(rule)
			}
		}
	}
	b.model.Rules = slices.DeleteFunc(b.model.Rules, func(rule model.Rule) bool { return !slices.Contains(b.releases[rule.Class], rule.Release) })
}

// warnAboutReleases reports the classes whose components without a release get rules from several.
func (b *builder) warnAboutReleases() {
	var examples []string
	stated := listStatedReleases(b.Inputs)
	for _, class := range slices.Sorted(maps.Keys(stated)) {
		mixed := slices.DeleteFunc(slices.Sorted(maps.Keys(stated[class])), func(release string) bool { return slices.Contains(b.releases[class], release) })
		if len(mixed) > 1 && slices.Contains(b.releases[class], "") {
			examples = append(examples, fmt.Sprintf("%s (%s)", class, strings.Join(mixed, ", ")))
		}
	}
	b.addListWarning("classes whose rules mix several releases; give their components a release in the deployment", examples)
}
