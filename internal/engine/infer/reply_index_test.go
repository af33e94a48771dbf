package infer

import (
	"math/rand/v2"
	"testing"

	"kilntrace/internal/model/wire"
)

// Many calls share their time and sequence number, and differ only in their ordinal.
func TestReplyIndexAgreesWithAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var index replyIndex
	expected := map[wire.Ref]*wire.Event{}
	for range 20 * minReplySlots {
		call := &wire.Event{Message: wire.Message{Time: random.Int64N(40), ID: wire.ID{Sequence: random.Uint64N(20), Ordinal: random.Uint32N(3)}}}
		if actual := index.findReply(call); actual != expected[call.Ref()] {
			t.Fatalf("call %+v has the reply %p, expected %p", call.Ref(), actual, expected[call.Ref()])
		}
		reply := &wire.Event{Call: new(call.Ref())}
		index.addReply(reply)
		expected[call.Ref()] = reply
	}
}
