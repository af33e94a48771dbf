package cli

import "testing"

func TestEscapeControls(t *testing.T) {
	const message, expected = "a\x1b[2J\r\u009b\u202e\xff \"é\\\n\tb", `a\x1b[2J\r\u009b\u202e\xff "é\` + "\n\tb"
	if actual := EscapeControls(message); actual != expected {
		t.Errorf("got %q, expected %q", actual, expected)
	}
}
