package learn_test

import (
	"fmt"
	"path/filepath"
	"testing"

	"kilntrace/internal/model"
	"kilntrace/internal/model/learn"
	"kilntrace/internal/model/learn/align"
	"kilntrace/internal/model/learn/profile"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload"
)

func listFiles(directory string) learn.Files {
	return learn.Files{
		Protocol: filepath.Join(directory, "protocol.yaml"), Deployment: filepath.Join(directory, "deployment.yaml"),
		Structure: filepath.Join(directory, "structure.yaml"), Profiles: []string{filepath.Join(directory, "profile.jsonl")},
	}
}

func simulateInputs(t testing.TB, options scenario.Options) learn.Files {
	t.Helper()
	plan, err := scenario.Build(options)
	if err != nil {
		t.Fatal(err)
	}
	directory := t.TempDir()
	if err := workload.WriteModelInputs(plan, directory); err != nil {
		t.Fatal(err)
	}
	return listFiles(directory)
}

func buildModel(t testing.TB, files learn.Files) (*model.Model, []string) {
	t.Helper()
	result, warnings, err := learn.BuildFromFiles(files, model.Parameters{})
	if err != nil {
		t.Fatal(err)
	}
	return result, warnings
}

// countHeldOut mines a model from a test-environment profile, and parses a production profile with it.
// It counts only the activations that send a call or an event; the others are trivial.
func countHeldOut(t testing.TB, application string, seed uint64, profileSize int) (unparsedCount, totalCount int) {
	options := scenario.Options{Application: application, HostCount: 12, Seed: seed, ProfileMessages: profileSize}
	files := simulateInputs(t, options)
	files.Structure = ""
	mined, _ := buildModel(t, files)
	options.ProfileProduction, options.ProfileMessages = true, 30_000
	production, err := learn.LoadInputs(simulateInputs(t, options))
	if err != nil {
		t.Fatal(err)
	}
	activations := map[*model.Rule][]*profile.Message{}
	for _, trigger := range production.Profile.Messages {
		if len(trigger.Children) > 1 || len(trigger.Children) == 1 && trigger.Children[0].Kind != wire.KindReply {
			rule := mined.FindRule(trigger.To.Class, trigger.Type)
			activations[rule] = append(activations[rule], trigger)
			totalCount++
		}
	}
	environment := align.NewEnvironment(production.Profile.Messages)
	unparsedCount = len(activations[nil])
	for index := range mined.Rules {
		rule := &mined.Rules[index]
		if unparsed := environment.Align(rule, activations[rule]).Unparsed; len(unparsed) > 0 {
			t.Logf("%s seed %d: %s: %d of %d held-out activations do not parse",
				application, seed, rule.Name(), len(unparsed), len(activations[rule]))
			unparsedCount += len(unparsed)
		}
	}
	return unparsedCount, totalCount
}

func TestMinedRulesParseProduction(t *testing.T) {
	for seed, application := range []string{"signalling", "random", "random"} {
		if unparsed, total := countHeldOut(t, application, uint64(seed), 20_000); total == 0 || unparsed*100 > total {
			t.Errorf("%s seed %d: %d of %d held-out activations do not parse, expected at most 1%%", application, seed, unparsed, total)
		}
	}
}

func TestStaticHandlersParseTheirProfile(t *testing.T) {
	for seed, application := range []string{"signalling", "random", "random", "random"} {
		files := simulateInputs(t, scenario.Options{Application: application, HostCount: 12, Seed: uint64(seed), ProfileMessages: 20_000})
		if _, warnings := buildModel(t, files); len(warnings) > 0 {
			t.Errorf("%s seed %d: unexpected warnings %q", application, seed, warnings)
		}
	}
}

// BenchmarkHeldOut reports how well mining generalizes from profiles of several sizes.
func BenchmarkHeldOut(b *testing.B) {
	for _, application := range []string{"signalling", "random"} {
		for _, size := range []int{3_000, 10_000, 100_000} {
			b.Run(fmt.Sprintf("%s/messages=%d", application, size), func(b *testing.B) {
				unparsedCount, totalCount := 0, 0
				for seed := uint64(101); seed <= 110; seed++ {
					unparsed, total := countHeldOut(b, application, seed, size)
					unparsedCount, totalCount = unparsedCount+unparsed, totalCount+total
				}
				b.ReportMetric(100-100*float64(unparsedCount)/float64(totalCount), "%parsed")
			})
		}
	}
}

func BenchmarkBuild(b *testing.B) {
	for _, size := range []int{100_000, 1_000_000} {
		files := simulateInputs(b, scenario.Options{HostCount: 600, Seed: 1, ProfileMessages: size})
		for _, structurePath := range []string{files.Structure, ""} {
			files.Structure = structurePath
			b.Run(fmt.Sprintf("messages=%d/structure=%t", size, structurePath != ""), func(b *testing.B) {
				for b.Loop() {
					buildModel(b, files)
				}
			})
		}
	}
}
