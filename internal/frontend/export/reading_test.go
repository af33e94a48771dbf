package export

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/engine/trace"
)

// readReleasedBundles returns, by name, the bundles of solver revision 3 whose packets this release frames differently.
func readReleasedBundles(t *testing.T) map[string][]byte {
	paths, err := filepath.Glob("../../../tests/testdata/solver-revision-3/*p-*.zip")
	if err != nil || len(paths) < 7 {
		t.Fatalf("found the bundles %v, with the error %v", paths, err)
	}
	bundles := map[string][]byte{}
	for _, path := range paths {
		bundles[filepath.Base(path)], err = os.ReadFile(path)
		testutil.NoError(t, err)
	}
	return bundles
}

func TestEachChangedStepOfAnEarlierRevisionIsAMismatch(t *testing.T) {
	for name, bundle := range readReleasedBundles(t) {
		content, err := parseBundle(bundle)
		testutil.NoError(t, err)
		answer, err := trace.ParseAnswer(content.members[answersName])
		testutil.NoError(t, err)
		checker, err := newStepChecker(t.Context(), content.model, content.captures)
		testutil.NoError(t, err)
		for _, current := range answer.Traces {
			for _, step := range current.Steps {
				if step.Wire == nil {
					continue
				}
				for member, edit := range map[string]func(*trace.Step){
					"fields":   func(step *trace.Step) { step.Fields = map[string]any{"route": "987"} },
					"sequence": func(step *trace.Step) { step.Wire.Sequence++ },
					"source":   func(step *trace.Step) { step.Wire.Source += "1" },
					"time":     func(step *trace.Step) { step.Evidence[0].CaptureTime++ },
				} {
					edited := step
					edited.Wire, edited.Evidence = new(*step.Wire), []trace.Evidence{step.Evidence[0]}
					edit(&edited)
					err := checker.checkAnswer(t.Context(), &trace.Answer{Traces: []trace.Trace{{Steps: []trace.Step{edited}}}})
					if !errors.Is(err, ErrMismatch) {
						t.Errorf("%s: step %s with edited %s gives the error %v, expected a mismatch", name, step.ID, member, err)
					}
				}
			}
		}
	}
}

func TestTraceIDsOfAnEarlierRevisionOpen(t *testing.T) {
	for name, bundle := range readReleasedBundles(t) {
		content, err := parseBundle(bundle)
		testutil.NoError(t, err)
		answer, err := trace.ParseAnswer(bytes.TrimSpace(content.members[answersName]))
		testutil.NoError(t, err)
		for _, current := range answer.Traces {
			opened, err := explainQueries(t.Context(), content.model, content.captures, []trace.Query{{Trace: current.ID}})
			if err != nil {
				t.Errorf("%s: %v", name, err)
			} else if len(opened[0].Traces) != 1 {
				t.Errorf("%s: trace id %s gives %s", name, current.ID, opened[0].AppendJSON(nil))
			}
		}
	}
}
