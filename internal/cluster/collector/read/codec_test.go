package read

import (
	"bytes"
	"reflect"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector/replica"
	"kilntrace/internal/cluster/rpc"
)

// checkRoundTrip checks that whatever codec accepts survives another encoding.
func checkRoundTrip[Value any](t *testing.T, codec rpc.Codec[Value], data []byte) {
	value, err := codec.Decode(data)
	if err != nil {
		return
	}
	encoded, err := codec.Encode(value)
	testutil.NoError(t, err)
	if again, err := codec.Decode(encoded); err != nil || !reflect.DeepEqual(again, value) {
		t.Fatalf("%+v encodes to %+v (%v)", value, again, err)
	}
}

func FuzzDecodeSegmentResponse(f *testing.F) {
	seed, err := segmentCodec.Encode(segmentResponse{[][]byte{{1}, {2, 3}},
		[]replica.Progress{{Report: &api.AgentReport{DropCount: 2}}}})
	testutil.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) { checkRoundTrip(t, segmentCodec, data) })
}

func FuzzDecodeWatermarks(f *testing.F) {
	f.Add(bytes.Repeat([]byte{1, 2, 3, 4}, 4))
	f.Add(bytes.Repeat([]byte{1, 2, 3, 4}, 6))
	f.Fuzz(func(t *testing.T, data []byte) {
		checkRoundTrip(t, epochCodec, data)
		checkRoundTrip(t, watermarkCodec, data)
	})
}

func TestOnlyTheSecondHighestWatermarkIsConfirmed(t *testing.T) {
	respond := func(catalogIndex uint64, end int64) watermarkResponse {
		return watermarkResponse{catalogIndex, []epochWatermark{{End: end, Silence: time.Duration(end)}}}
	}
	merged, confirmedEnd := mergeWatermarks([]watermarkResponse{respond(5, 10), respond(5, 30), respond(6, 40),
		respond(4, 20)}, 0, 5)
	if merged != (epochWatermark{End: 40, Silence: 10}) || confirmedEnd != 20 {
		t.Errorf("merged %+v and confirmed end %d, expected the end 40, the silence 10 and 20", merged, confirmedEnd)
	}
}
