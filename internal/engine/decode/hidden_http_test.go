package decode

import (
	"bytes"
	"compress/zlib"
	"fmt"
	"testing"
	"time"

	"kilntrace/internal/packets/packet"
)

func TestUpgradeToHTTP2IsNoReplyAndIsNamed(t *testing.T) {
	for name, test := range map[string]struct {
		exchanges  string
		causeCount int
	}{"h2c": {"call", 2}, "websocket": {"call:reply", 0}} {
		tap := newServerTap(t, httpPort)
		s := tap.newSession(0, 1, 1)
		s.openConnection()
		s.sendCall(1)
		s.sendPayload(toClient, "HTTP/1.1 101 Switching Protocols\r\nUpgrade: "+name+"\r\n\r\n")
		s.advanceTime(3 * time.Second)
		s.sendPayload(toServer, "\x00\x00\x01\x01\x05\x00\x00\x00\x03\x82")
		if result := tap.decodeAll(); describeExchanges(result) != test.exchanges || len(result.Causes) != test.causeCount {
			t.Errorf("%s: exchanges %q with the causes %q, expected %+v", name, describeExchanges(result), result.Causes, test)
		}
	}
}

func TestJSONFieldsAreReadInAnyDeclaredEncoding(t *testing.T) {
	encodeRequest := func(headers, body string) string {
		return fmt.Sprintf("POST / HTTP/1.1\r\n%s\r\nContent-Length: %d\r\n\r\n%s", headers, len(body), body)
	}
	encodeWide := func(format string) (body string) {
		for _, character := range `{"ok": "no"}` {
			body += fmt.Sprintf(format, character)
		}
		return body
	}
	var deflated bytes.Buffer
	writer := zlib.NewWriter(&deflated)
	writer.Write([]byte(jsonDocument))
	writer.Close()
	const chunkedHead = "POST / HTTP/1.1\r\nContent-Type: application/json\r\nTransfer-Encoding: chunked\r\n\r\n"
	for request, expected := range map[string]string{
		encodeRequest("Content-Type: application/json; charset=ISO-8859-1", "{\"ok\": \"gest\xf6rt\"}"): ",,gestört,false false 0",
		encodeRequest("Content-Type: application/json; charset=ISO-8859-1", `{"ok": "gestört"}`):        ",,gestört,false false 0",
		encodeJSONRequest("{\"ok\": \"gest\xf6rt\"}"):                                                   ",,gest\ufffdrt,false false 1",
		encodeRequest("Content-Type: text/plain\r\nContent-Encoding: deflate", deflated.String()):       "1207,Zürich,false,true false 0",
		encodeJSONRequest(compressText("\ufeff" + jsonDocument)):                                        "1207,Zürich,false,true false 0",
		encodeJSONRequest(compressText(jsonDocument)[:12]):                                              ",,,false false 1",
		encodeRequest("Content-Type: text/plain; charset=utf-16le", encodeWide("%c\x00")):               ",,no,false false 0",
		encodeRequest("Content-Type: text/plain; charset=UTF-16BE", encodeWide("\x00%c")):               ",,no,false false 0",
		encodeRequest("Content-Type: application/json; charset=utf-16", encodeWide("%c\x00")):           ",,no,false false 0",
		encodeRequest("Content-Type: application/json; charset=utf-32", encodeWide("\x00\x00\x00%c")):   ",,no,false false 0",
		encodeRequest("Content-Type: text/plain; charset=ISO-2022-JP", "{\"ok\": \"\x1b$BH]\x1b(B\"}"):  ",,否,false false 0",
		encodeJSONRequest("42"):   ",,,false false 0",
		chunkedHead + "0\r\n\r\n": ",,,false false 0",
	} {
		if actual := decodeJSONRequest(t, request, 1000, -1); actual != expected {
			t.Errorf("%q gives %q, expected %q", request, actual, expected)
		}
	}
}

func TestResponseAfterMinutesHasItsCallIfTheModelAllowsThat(t *testing.T) {
	tap := newServerTap(t, httpPort)
	tap.decoder.MaxReplyDelay = int64(8 * time.Minute)
	s := tap.newSession(0, 1, 1)
	s.openConnection()
	s.sendCall(1)
	s.advanceTime(170 * time.Second)
	s.sendReply(1)
	if actual, expected := describeExchanges(tap.decodeAll()), "call:reply"; actual != expected {
		t.Errorf("exchanges %q, expected %q", actual, expected)
	}
}

func TestResetAfterALostLastChunkAbortsTheCall(t *testing.T) {
	for isDelivered, expected := range map[bool]string{false: "call:aborted", true: "call:reply"} {
		tap := newServerTap(t, httpPort)
		tap.host = 1
		s := tap.newSession(0, 1, 1)
		s.openConnection()
		s.sendCall(1)
		s.sendPayload(toClient, "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nok\r\n")
		s.isHidden = true
		s.sendSegment(toClient, packet.ACK, "0\r\n\r\n")
		if s.isHidden = false; isDelivered {
			s.sendSegment(toServer, packet.ACK, "")
		}
		s.sendSegment(toClient, packet.RST|packet.ACK, "")
		result := tap.decodeAll()
		if result.Holes = nil; describeExchanges(result) != expected {
			t.Errorf("delivered is %t: exchanges %q, expected %q", isDelivered, describeExchanges(result), expected)
		}
	}
}

func TestJSONThatBreaksOffAtTheCloseIsNamed(t *testing.T) {
	for body, causeCount := range map[string]int{`{"rows": [1, 2,`: 1, `{"rows": [1, 2]}`: 0} {
		tap := newServerTap(t, jsonPort)
		s := tap.newSession(0, 1, 1)
		s.openConnection()
		s.sendPayload(toServer, "POST / HTTP/1.0\r\n\r\n")
		s.sendPayload(toClient, "HTTP/1.0 200 OK\r\nContent-Type: application/json\r\n\r\n"+body)
		s.closeConnection(toClient)
		if causes := tap.decodeAll().Causes; len(causes) != causeCount {
			t.Errorf("the body %q has the causes %q, expected %d", body, causes, causeCount)
		}
	}
}
