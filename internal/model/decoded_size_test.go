package model

import (
	"runtime"
	"strings"
	"testing"

	"kilntrace/internal/base/input"
)

func TestParseRefusesHugeArraysBeforeItAllocatesThem(t *testing.T) {
	for name, test := range map[string]struct{ prefix, element, suffix string }{
		"empty steps":         {`"rules":[{"steps":[`, `{}`, `]}]`},
		"numbers as steps":    {`"RULES":[{"steps":[{"branches":[[`, `0`, `]]}]}]`},
		"null as components":  {`"deployment":{"components":[`, `null`, `]}`},
		"numbers as messages": {`"protocol":{"protocols":[{"messages":[`, `0`, `]}]}`},
	} {
		data := []byte(`{"kilntrace_model":1,` + test.prefix + strings.Repeat(test.element+",", 3_000_000) + test.element + test.suffix + "}")
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := Parse(data)
		runtime.ReadMemStats(&after)
		if allocated := after.TotalAlloc - before.TotalAlloc; !input.IsError(err) || allocated > maxDecodedSize {
			t.Errorf("%s: error %v after allocating %d MiB, expected an input error within %d MiB", name, err, allocated>>20, maxDecodedSize>>20)
		}
	}
}
