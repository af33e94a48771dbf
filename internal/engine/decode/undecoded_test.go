package decode

import (
	"testing"
	"time"
)

func TestAnotherProtocolOnAnHTTPPortIsNotUnderstood(t *testing.T) {
	for _, test := range []struct {
		name, request, response string
		hasSYN, isUnderstood    bool
	}{
		{"Redis", "*1\r\n$4\r\nPING\r\n", "+PONG\r\n", true, false},
		{"Redis on an old connection", "*1\r\n$4\r\nPING\r\n", "+PONG\r\n", false, false},
		{"WebSocket on an old connection", "\x81\x81mask\x0c", "\x81\x01b", false, true},
	} {
		tap := newServerTap(t, httpPort)
		s := tap.newSession(0, 1, 2)
		if test.hasSYN {
			s.openConnection()
		}
		for range 5 {
			s.sendPayload(toServer, test.request)
			s.sendPayload(toClient, test.response)
			s.advanceTime(time.Second)
		}
		if causes := tap.decodeAll().Causes; (len(causes) == 0) != test.isUnderstood {
			t.Errorf("%s: causes %q, expected none: %t", test.name, causes, test.isUnderstood)
		}
	}
}
