package grpc

import (
	"bytes"
	"testing"

	"golang.org/x/net/http2"
)

func TestSenderIsJudgedInAnyEncodingOfAHeaderBlock(t *testing.T) {
	for block, expected := range map[string][2]bool{
		"\x83\x86\xc0":            {true, false},
		"\x00\x07:method\x04POST": {true, false},
		"\xc1\xc0\x83":            {true, false},
		"\x3f\xe1\x1f\x83":        {true, false},
		"\x88\xbf":                {false, true},
		"\x00\x07:status\x03200":  {false, true},
		"\x48\x03503":             {false, true},
		"\xbe\xbf":                {},
	} {
		for _, frame := range []http2.HeadersFrameParam{{}, {PadLength: 3}, {Priority: http2.PriorityParam{Weight: 15}}} {
			var payload bytes.Buffer
			frame.StreamID, frame.BlockFragment, frame.EndHeaders = 101, []byte(block), true
			if err := http2.NewFramer(&payload, nil).WriteHeaders(frame); err != nil {
				t.Fatal(err)
			}
			if isClient, isServer := JudgeSender(payload.Bytes()); [2]bool{isClient, isServer} != expected {
				t.Errorf("%q is from a client: %t, and from a server: %t, expected %t", payload.Bytes(), isClient, isServer, expected)
			}
		}
	}
}
