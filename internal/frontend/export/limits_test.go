package export

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/engine/trace"
)

func TestSectionHeaderFitsTheLimitOfLibpcap(t *testing.T) {
	var output bytes.Buffer
	answer := &trace.Answer{Missing: slices.Repeat([]trace.Missing{{Host: "a", Start: 1, End: 2}}, 20_000)}
	testutil.NoError(t, writePcapng(t.Context(), &output, answer, nil, nil))
	if size := binary.LittleEndian.Uint32(output.Bytes()[4:]); size > 1<<20 || !bytes.Contains(output.Bytes(), []byte("more comments")) {
		t.Errorf("the section header has %d bytes, expected at most 1 MiB and the number of omitted comments", size)
	}
}

func TestSpanOfAnEmptyAnswerHasTimestamps(t *testing.T) {
	span := buildOTLP(&trace.Answer{}, []trace.Query{{Start: 5, End: 9}}).ResourceSpans().At(0).ScopeSpans().At(0).Spans().At(0)
	if span.StartTimestamp() != 5 || span.EndTimestamp() != 5 {
		t.Errorf("the span runs from %d to %d, expected the start of the query", span.StartTimestamp(), span.EndTimestamp())
	}
}
