package render

import (
	"strings"
	"testing"

	"kilntrace/internal/engine/trace"
	"kilntrace/internal/engine/trace/tracetest"
)

func TestTextStatesEachOutcomeCandidate(t *testing.T) {
	answer, _ := tracetest.NewRefusal()
	answer.Traces[0].Steps[2].OutcomeCandidates = []trace.OutcomeCandidate{{Outcome: trace.Answered, Confidence: 0.9}, {Outcome: trace.Unanswered, Confidence: 0.1}}
	const expected = "the captures allow: answered (0.900) or unanswered (0.100)"
	if text := formatAnswer(t, answer, Options{}); !strings.Contains(text, expected) {
		t.Errorf("the text lacks %q:\n%s", expected, text)
	}
}
