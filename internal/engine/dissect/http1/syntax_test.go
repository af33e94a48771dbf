package http1

import (
	"strings"
	"testing"
)

// A false start costs a scan of its line, so many of them in a body of one line would take quadratic time.
func TestFindStartLineSkipsFalseStarts(t *testing.T) {
	body := strings.Repeat(`{"request":"GET /a HTTP/1.1","status":200},`, 100_000) + "\n}"
	for startLine, isRequest := range map[string]bool{"GET /b HTTP/1.1\r\n": true, "HTTP/1.1 200 OK\r\n": false} {
		if actual := findStartLine([]byte(body+startLine), isRequest); actual != len(body) {
			t.Errorf("%q is found at offset %d, expected %d", startLine, actual, len(body))
		}
	}
}
