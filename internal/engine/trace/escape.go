package trace

import (
	"fmt"
	"unicode"
	"unicode/utf16"
	"unicode/utf8"
)

// AppendEscapedJSON appends the output of encoding/json to buffer, with an escape sequence for each character
// that is not printable. That package leaves DEL, the C1 controls and the bidirectional overrides as they are,
// and a terminal would interpret them.
func AppendEscapedJSON(buffer, encoded []byte) []byte {
	for _, character := range string(encoded) {
		if character < '\x7f' || unicode.IsPrint(character) {
			buffer = utf8.AppendRune(buffer, character)
			continue
		}
		for _, unit := range utf16.AppendRune(nil, character) {
			buffer = fmt.Appendf(buffer, `\u%04x`, unit)
		}
	}
	return buffer
}
