package flow

// IsRestart reports whether a flow whose numbers have reached end starts anew at sequence. A short step to 0 or 1 is a wrap.
func IsRestart(end, sequence, unit uint32) bool {
	return sequence/unit <= 1 && (sequence-end)/unit > DuplicateWindow
}
