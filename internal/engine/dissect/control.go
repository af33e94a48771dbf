package dissect

// ControlRecognizer is a Recognizer whose protocol also carries traffic that is not the application's.
type ControlRecognizer interface {
	// IsControlPayload reports whether payload shows no described message, as for a handshake or a health check.
	IsControlPayload(payload []byte) bool
}
