// Package learn builds a model from a protocol description, a deployment, static structure and a profile.
//
// For each class and trigger it takes the static handler, or mines one; aligns every profiled activation
// with it; counts delays, outcomes and decisions; and learns the flow of field values.
package learn

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"kilntrace/internal/base/input"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/learn/align"
	"kilntrace/internal/model/learn/dataflow"
	"kilntrace/internal/model/learn/profile"
	"kilntrace/internal/model/learn/resource"
	"kilntrace/internal/model/learn/structure"
	"kilntrace/internal/model/protocol"
	"kilntrace/internal/model/wire"
)

// DefaultMaxActivation replaces a model.Parameters.MaxActivation of 0.
const DefaultMaxActivation = 40 * time.Second

// Files holds the paths of the inputs. Structure may be empty.
type Files struct {
	Protocol, Deployment, Structure string
	Profiles                        []string
	Added                           AddedFields
}

// AddedFields extends the files, as if Protocol had the fields ByType and Structure had TraceFields.
type AddedFields struct {
	ByType      map[string][]protocol.Field
	TraceFields []string
}

// Inputs holds the parsed inputs.
type Inputs struct {
	Protocol   *protocol.Description
	Deployment *deployment.Deployment
	Structure  *structure.Structure
	Profile    *profile.Profile
}

// LoadInputs reads and cross-checks the files.
func LoadInputs(files Files) (inputs Inputs, err error) {
	if inputs.Protocol, err = protocol.Load(files.Protocol); err != nil {
		return inputs, err
	}
	if len(files.Added.ByType) > 0 {
		if inputs.Protocol, err = inputs.Protocol.AddFields(files.Added.ByType); err != nil {
			return inputs, err
		}
	}
	if inputs.Deployment, err = deployment.Load(files.Deployment); err != nil {
		return inputs, err
	}
	if err := inputs.Protocol.CheckComponentIDs(inputs.Deployment); err != nil {
		return inputs, fmt.Errorf("%s: %w", files.Deployment, err)
	}
	if inputs.Profile, err = profile.Load(files.Profiles, inputs.Protocol, inputs.Deployment); err != nil {
		return inputs, err
	}
	inputs.Structure = new(structure.Structure)
	if files.Structure != "" {
		if inputs.Structure, err = structure.Load(files.Structure, listNames(inputs)); err != nil {
			return inputs, err
		}
	}
	inputs.Structure.TraceFields = append(inputs.Structure.TraceFields, files.Added.TraceFields...)
	if err := cmp.Or(checkClassNames(inputs), checkReleases(inputs)); err != nil {
		return inputs, fmt.Errorf("%s: %w", files.Deployment, err)
	}
	return inputs, nil
}

func listNames(inputs Inputs) structure.Names {
	names := structure.Names{Classes: listDeployedClasses(inputs.Deployment), Types: map[string]wire.Type{}, IsDescribed: map[string]bool{}}
	for _, message := range inputs.Profile.Messages {
		names.Classes[message.From.Class], names.Classes[message.To.Class] = true, true
	}
	for _, messageType := range inputs.Profile.Types {
		names.Types[messageType.Name] = messageType
	}
	for _, described := range inputs.Protocol.Types() {
		names.IsDescribed[described.Name] = true
	}
	return names
}

func listDeployedClasses(site *deployment.Deployment) map[string]bool {
	classes := map[string]bool{}
	for _, component := range site.Components {
		classes[component.Class] = true
	}
	return classes
}

// BuildFromFiles is LoadInputs followed by Build.
func BuildFromFiles(files Files, parameters model.Parameters) (result *model.Model, warnings []string, err error) {
	inputs, err := LoadInputs(files)
	if err != nil {
		return nil, nil, err
	}
	return Build(inputs, parameters)
}

// handler identifies the rules of one trigger in the releases of a class.
type handler struct{ class, trigger string }

func getHandler(rule *model.Rule) handler { return handler{rule.Class, rule.Trigger} }

type builder struct {
	Inputs
	model       *model.Model
	types       map[string]*wire.Type
	environment *align.Environment
	releases    map[string][]string // see listReleases
	activations map[ruleKey][]*profile.Message
	warnings    []string
	// unobservable caches isUnobservable, and omitted holds model.Rule.Omitted.
	unobservable map[unobservableFlow]bool
	omitted      map[handler][]model.OmittedStep
}

// Build returns a validated model, and warnings about inputs that disagree. It does not modify inputs.
func Build(inputs Inputs, parameters model.Parameters) (result *model.Model, warnings []string, err error) {
	parameters.MaxActivation = cmp.Or(parameters.MaxActivation, int64(DefaultMaxActivation))
	result = &model.Model{
		Protocol: inputs.Protocol, Deployment: inputs.Deployment, Parameters: parameters,
		Types: slices.Concat(inputs.Profile.Types, inputs.Structure.Types),
	}
	b := builder{
		Inputs: inputs, model: result, types: map[string]*wire.Type{},
		environment: align.NewEnvironment(inputs.Profile.Messages), warnings: slices.Clone(inputs.Profile.Warnings),
		releases: listReleases(inputs.Deployment), unobservable: map[unobservableFlow]bool{}, omitted: map[handler][]model.OmittedStep{},
	}
	for index := range result.Types {
		b.types[result.Types[index].Name] = &result.Types[index]
	}
	b.collectActivations()
	b.checkCallGraph()
	b.warnAboutAddedReplies()
	b.listRules()
	b.addSharedCalls()
	b.fitRules()
	proxies := b.addUnprofiledPaths()
	paths := make([][]align.Path, len(result.Rules))
	forEachRule(result.Rules, func(index int, rule *model.Rule) { paths[index] = b.countRule(rule) })
	dataflow.Learn(result.Rules, paths, b.types, inputs.Profile.Messages, inputs.Structure.TraceFields)
	forEachRule(result.Rules, func(index int, rule *model.Rule) { setKeyFields(rule, paths[index]) })
	b.countTransit()
	result.Resources = resource.Learn(inputs.Structure.Resources, result, paths)
	b.completeProxies(proxies)
	b.removeUndeployedRules()
	result.Protocol = addMethodUsage(inputs.Protocol, result.Rules, inputs.Profile.Messages)
	if len(result.Rules) == 0 {
		return nil, nil, input.Errorf("no class of the deployment receives a profiled message: %s", strings.Join(b.warnings, "; "))
	}
	for index := range result.Rules {
		b.widenUndecidedFanouts(&result.Rules[index])
	}
	b.completeReleases()
	for index := range result.Rules {
		nameSteps(&result.Rules[index])
	}
	b.recordOmittedSteps()
	b.warnAboutDeployment()
	b.warnAboutReleases()
	b.warnAboutResources()
	if err := result.Validate(); err != nil {
		return nil, nil, input.Errorf("invalid model: %w", err)
	}
	return result, b.warnings, nil
}

func (b *builder) addWarning(format string, args ...any) {
	b.warnings = append(b.warnings, fmt.Sprintf(format, args...))
}

func (b *builder) removeUndeployedRules() {
	deployed := listDeployedClasses(b.Deployment)
	var removed []string
	b.model.Rules = slices.DeleteFunc(b.model.Rules, func(rule model.Rule) bool {
		if !deployed[rule.Class] {
			removed = append(removed, fmt.Sprintf("%q", rule.Class))
		}
		return !deployed[rule.Class]
	})
	b.model.Resources = slices.DeleteFunc(b.model.Resources, func(r model.Resource) bool { return !deployed[r.Class] })
	if len(removed) > 0 {
		b.addWarning("the deployment lacks these profiled classes, so they get no rules: %s", strings.Join(slices.Compact(removed), ", "))
	}
}

func nameSteps(rule *model.Rule) {
	number := 0
	for step := range model.WalkSteps(rule.Steps) {
		if step.IsMessage() {
			number++
			step.Name = fmt.Sprintf("%s/%d", rule.Name(), number)
		}
	}
}
