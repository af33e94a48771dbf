package index

import "testing"

func TestTrafficCountsOnlyTheSecondsOfTheWindow(t *testing.T) {
	taps := &testTaps{model: newTestModel(t, 2)}
	taps.sendHeartbeats(100, 9900, 200, 0, 1)
	for _, c := range []struct{ start, end, messageCount, lastMessage int64 }{{0, 10_000, 50, 9903}, {0, 1000, 5, 903}, {2500, 3100, 10, 3903}} {
		if traffic := taps.scanWindow(t, c.start, c.end, Filter{}).Traffic[1]; traffic.MessageCount != c.messageCount || traffic.LastMessage != convertTime(c.lastMessage) {
			t.Errorf("the traffic is %+v, expected %+v", traffic, c)
		}
	}
}
