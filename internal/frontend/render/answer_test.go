package render

import (
	"flag"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/engine/trace"
	"kilntrace/internal/engine/trace/tracetest"
)

var updateGolden = flag.Bool("update", false, "rewrite the files in testdata")

func formatAnswer(t *testing.T, answer *trace.Answer, options Options) string {
	t.Helper()
	var output strings.Builder
	if err := WriteAnswer(&output, answer, options); err != nil {
		t.Fatal(err)
	}
	return output.String()
}

func TestWriteAnswerMatchesGoldenFiles(t *testing.T) {
	refusal, _ := tracetest.NewRefusal()
	partial := &trace.Answer{ModelVersion: "9f2c", Status: trace.Partial, Missing: []trace.Missing{
		{Host: "ctl-002", Start: tracetest.Start, End: tracetest.Start + 25e7, Reason: "not_flushed"},
	}}
	for name, actual := range map[string]string{
		"refusal.txt":  formatAnswer(t, refusal, Options{}),
		"observed.txt": formatAnswer(t, refusal, Options{ObservedOnly: true}),
		"partial.txt":  formatAnswer(t, partial, Options{Location: time.FixedZone("", 3600)}),
		"refused.txt":  formatAnswer(t, &trace.Answer{Status: trace.Refused, Reason: "overload"}, Options{}),
	} {
		path := filepath.Join("testdata", name)
		if *updateGolden {
			if err := os.WriteFile(path, []byte(actual), 0o644); err != nil {
				t.Fatal(err)
			}
		}
		if expected, err := os.ReadFile(path); err != nil || actual != string(expected) {
			t.Errorf("output differs from %s (read error: %v):\n%s", path, err, actual)
		}
	}
}

func TestColorAddsOnlyEscapeSequences(t *testing.T) {
	answer, _ := tracetest.NewRefusal()
	colored, plain := formatAnswer(t, answer, Options{Color: true}), formatAnswer(t, answer, Options{})
	if colored == plain || regexp.MustCompile("\x1b\\[[0-9;]+m").ReplaceAllString(colored, "") != plain {
		t.Errorf("colored output is not the plain output with color sequences:\n%q", colored)
	}
}

func TestWireTextIsEscaped(t *testing.T) {
	const text = "x\x1b[2J\r\nCause: forged\u202e\x9b"
	answer, _ := tracetest.NewRefusal()
	for index := range answer.Traces[0].Steps {
		step := &answer.Traces[0].Steps[index]
		step.Type = text
		step.From = text
		step.ToHost = text
		step.Rule = text
		step.Fields = map[string]any{text: text}
	}
	for _, observedOnly := range []bool{false, true} {
		output := formatAnswer(t, answer, Options{ObservedOnly: observedOnly})
		if strings.ContainsAny(output, "\x1b\r\u202e\ufffd") || strings.Contains(output, "\nCause: forged") {
			t.Errorf("output holds unescaped wire text: %q", output)
		}
	}
}

func TestSelectObservedDropsInference(t *testing.T) {
	answer, _ := tracetest.NewRefusal()
	selected := SelectObserved(answer).Traces[0]
	var links []string
	for _, node := range trace.NewTree(&selected).Nodes {
		links = append(links, node.Path()[0].ID()+">"+node.ID())
	}
	if actual, expected := strings.Join(links, " "), "s1>s1 s3>s3 s3>s4 s5>s5 s1>s7 g1>g1"; actual != expected || selected.Cause != nil {
		t.Errorf("links are %q and the cause is %v, expected %q and no cause", actual, selected.Cause, expected)
	}
	if answer.Traces[0].Steps[2].Parent == nil {
		t.Error("SelectObserved modified its argument")
	}
}

func TestCauseIsThatOfTheSelectedFailure(t *testing.T) {
	answer, _ := tracetest.NewRefusal()
	independent := &answer.Traces[0].Steps[4]
	independent.Failure = true
	independent.Cause = independent.ID
	independent.CauseConfidence = 0.6
	independent.CauseCandidates = []trace.Candidate{
		{Reference: trace.NewReference(independent), Probability: 0.6},
		{
			Reference:   trace.Reference{Label: trace.Inferred, Type: "Jam", From: "motor", To: "point-17", FromHost: "h", ToHost: "h"},
			Probability: 0.4,
		},
	}
	for selected, expected := range map[string][]string{
		"s7": {"Cause: RouteBlocked", "confidence 0.998,"},
		"s5": {"Cause: Audit", "confidence 0.600, UNCERTAIN", "0.400  Jam from motor on h to point-17 (inferred, not in the tree below)"},
		"s3": {"No reply: ReadPoint"},
	} {
		answer.Selected = []trace.Selection{{Trace: answer.Traces[0].ID, Steps: []string{selected}}}
		output := formatAnswer(t, answer, Options{})
		for _, text := range expected {
			if !strings.HasPrefix(output, expected[0]) || !strings.Contains(output, text) || strings.Contains(output, "\nCause:") {
				t.Errorf("the output for %s lacks %q, or has another cause:\n%s", selected, text, output)
			}
		}
	}
}

func TestMissingRangesWithOneReasonShareALine(t *testing.T) {
	var missing []trace.Missing
	for start := range trace.Time(3) {
		missing = append(missing, trace.Missing{
			Host:   "a",
			Start:  start * 1e9,
			End:    start*1e9 + 5e8,
			Reason: "not_understood",
			Detail: "TLS",
		})
	}
	text := formatAnswer(t, &trace.Answer{Status: trace.Partial, Missing: missing}, Options{Location: time.UTC})
	expected := "  a  1970-01-01T00:00:00.000000Z to 1970-01-01T00:00:02.500000Z  not_understood (TLS), in 3 ranges\n"
	if !strings.Contains(text, expected) {
		t.Errorf("text is %q, expected the line %q", text, expected)
	}
}
