package learn_test

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kilntrace/internal/frontend/render/describe"
	"kilntrace/internal/model/learn"
	"kilntrace/internal/model/learn/learntest"
)

func listSharedFiles(t *testing.T, workload string) learn.Files {
	directory := filepath.Join("../../../../shared/workloads", workload)
	if _, err := os.Stat(directory); err != nil {
		t.Skipf("shared workload is absent: %v", err)
	}
	return listFiles(directory)
}

func TestMiningRecoversTheSampleHandler(t *testing.T) {
	files := listSharedFiles(t, "sample")
	static, warnings := buildModel(t, files)
	if len(warnings) > 0 || !static.FindRule("Sensor", "ReadPosition").Mined {
		t.Errorf("got warnings %q, expected none and a mined Sensor/ReadPosition", warnings)
	}
	files.Structure = ""
	mined, _ := buildModel(t, files)
	expected := static.FindRule("Dispatcher", "OpenPlatform")
	actual := mined.FindRule("Dispatcher", "OpenPlatform")
	if learntest.FormatSteps(actual.Steps) != learntest.FormatSteps(expected.Steps) {
		t.Errorf("mined %q, expected %q", learntest.FormatSteps(actual.Steps), learntest.FormatSteps(expected.Steps))
	}
}

func TestJaegerExportGivesTheSameControlFlow(t *testing.T) {
	files := listSharedFiles(t, "public-traces/separate")
	files.Structure = ""
	fromLines, _ := buildModel(t, files)
	files.Profiles = []string{filepath.Join(files.Protocol, "../../jaeger")}
	fromSpans, warnings := buildModel(t, files)
	if len(warnings) > 0 || len(fromSpans.Rules) != 6 {
		t.Fatalf("got %d rules and warnings %q, expected 6 and none", len(fromSpans.Rules), warnings)
	}
	for index, rule := range fromSpans.Rules {
		actual := learntest.FormatSteps(rule.Steps)
		expected := learntest.FormatSteps(fromLines.Rules[index].Steps)
		if actual != expected || rule.Count != 1000 {
			t.Errorf("%s is %q from %d activations, expected %q from 1000", rule.Name(), actual, rule.Count, expected)
		}
	}
}

func TestSpanInputsOfTheFieldCases(t *testing.T) {
	profiles, _ := filepath.Glob("../../../../shared/cases/field/*/profile.*")
	profiles = slices.DeleteFunc(profiles, func(path string) bool { return filepath.Ext(path) == ".jsonl" })
	if len(profiles) == 0 {
		t.Skip("shared/cases/field is absent")
	}
	for _, path := range profiles {
		directory := filepath.Dir(path)
		t.Run(filepath.Base(directory), func(t *testing.T) {
			var expected struct {
				Present []string `json:"rules_contain"`
				Absent  []string `json:"rules_lack"`
			}
			data, err := os.ReadFile(filepath.Join(directory, "expected.json"))
			if err := errors.Join(err, json.Unmarshal(data, &expected)); err != nil {
				t.Fatal(err)
			}
			files := listFiles(directory)
			files.Structure, files.Profiles = "", []string{path}
			result, _ := buildModel(t, files)
			var text strings.Builder
			if err := describe.WriteModel(&text, result, describe.Options{}); err != nil {
				t.Fatal(err)
			}
			for _, part := range slices.Concat(expected.Present, expected.Absent) {
				if isExpected := slices.Contains(expected.Present, part); strings.Contains(text.String(), part) != isExpected {
					t.Errorf("presence of %q is not %t in:\n%s", part, isExpected, &text)
				}
			}
		})
	}
}
