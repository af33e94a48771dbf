package learn_test

import (
	"os"
	"path/filepath"
	"testing"

	"kilntrace/internal/model/learn"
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
	expected, actual := static.FindRule("Dispatcher", "OpenPlatform"), mined.FindRule("Dispatcher", "OpenPlatform")
	if formatExercised(actual.Steps) != formatExercised(expected.Steps) {
		t.Errorf("mined %q, expected %q", formatExercised(actual.Steps), formatExercised(expected.Steps))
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
		if actual, expected := formatExercised(rule.Steps), formatExercised(fromLines.Rules[index].Steps); actual != expected || rule.Count != 1000 {
			t.Errorf("%s is %q from %d activations, expected %q from 1000", rule.Name(), actual, rule.Count, expected)
		}
	}
}
