package trace_test

import (
	"bytes"
	"encoding/json"
	"slices"
	"testing"

	"kilntrace/internal/trace/tracetest"
)

func TestWriteJSONEqualsStandardEncoding(t *testing.T) {
	for _, traceCount := range []int{0, 1, 2, 5000} {
		answer, _ := tracetest.NewRefusal()
		answer.Traces[0].Steps[0].Fields = map[string]any{"z": "<b>\"\x00\xff\u2028\b", "a": json.Number("18446744073709551615")}
		answer.Traces = slices.Repeat(answer.Traces, traceCount)
		expected, err := json.Marshal(answer)
		if err != nil {
			t.Fatal(err)
		}
		if actual := answer.AppendJSON(nil); !bytes.Equal(actual, expected) {
			t.Errorf("%d traces: %.2000s\nexpected %.2000s", traceCount, actual, expected)
		}
	}
}
