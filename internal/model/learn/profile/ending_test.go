package profile

import "testing"

func TestAbandonReasonIgnoresTheAddressOfTheCall(t *testing.T) {
	for text, expected := range map[string]AbandonReason{
		`Get "http://site/trains/1?timeout=5": dial tcp: connect: connection refused`:               Aborted,
		`Get "http://site/deadlines/1": EOF`:                                                        Aborted,
		`Get "http://site/disconnect": context canceled`:                                            UnknownReason,
		`Get "http://site/trains/1?timeout=5": context deadline exceeded`:                           TimedOut,
		`Get http://site/trains: read tcp 192.0.2.1:80: i/o timeout`:                                TimedOut,
		`Pool(host='deadlines', port=80): Max retries exceeded with url: /a?timeout=5 (ECONNRESET)`: Aborted,
		`Connection refused: deadline-service/192.0.2.1:80`:                                         Aborted,
		`java.net.ConnectException: Connection timed out`:                                           Aborted,
		`Get "http://site/trains": dial tcp 192.0.2.1:80: i/o timeout`:                              Aborted,
		`connect ETIMEDOUT 192.0.2.1:80`:                                                            Aborted,
		`ConnectionError: Read timed out`:                                                           TimedOut,
		`{"url":"http://site/trains","code":"ETIMEDOUT"}`:                                           TimedOut,
	} {
		if reason := (&span{errorText: text}).findAbandonReason(); reason != expected {
			t.Errorf("%s: reason is %d, expected %d", text, reason, expected)
		}
	}
}

// A server span with such a status has no error, and can outlast the client span by its own scheduling.
func TestClientSpanWithAStatusOfItsServerHasAReply(t *testing.T) {
	for status, expected := range map[string]bool{"ABORTED": false, "NOT_FOUND": false, "DEADLINE_EXCEEDED": true, "CANCELLED": true} {
		client := &span{failed: true, end: 10, attributes: map[string]string{"rpc.response.status_code": status}}
		if actual := (exchange{sender: client, receiver: &span{end: 20}}).isAbandoned(); actual != expected {
			t.Errorf("isAbandoned is %t with the status %s, expected %t", actual, status, expected)
		}
	}
}
