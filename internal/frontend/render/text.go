package render

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"golang.org/x/term"

	"kilntrace/internal/engine/trace"
)

// Escape returns text unchanged if it is printable, and otherwise as a quoted Go string, so that
// control characters, bidirectional overrides and invalid UTF-8 never reach a terminal.
func Escape(text string) string {
	if isPrintableASCII(text) || utf8.ValidString(text) && !strings.ContainsFunc(text, func(r rune) bool { return !strconv.IsPrint(r) }) {
		return text
	}
	return strconv.Quote(text)
}

func isPrintableASCII(text string) bool {
	for index := range len(text) {
		if text[index] < ' ' || text[index] > '~' {
			return false
		}
	}
	return true
}

// escapeValue is Escape for a field value, which is also quoted where it could be mistaken for several fields.
func escapeValue(text string) string {
	if text == "" || strings.ContainsAny(text, ` "=`) {
		return strconv.Quote(text)
	}
	return Escape(text)
}

// FormatFields returns "name=value" pairs sorted by name. A named value reads "reason=PointLocked(3)".
func FormatFields(fields map[string]any, valueNames map[string]string) string {
	return string(appendFields(make([]byte, 0, 64), fields, valueNames))
}

func appendFields(buffer []byte, fields map[string]any, valueNames map[string]string) []byte {
	if len(fields) == 0 {
		return buffer
	}
	names := make([]string, 0, 8)
	for name := range fields {
		names = append(names, name)
	}
	slices.Sort(names)
	for index, name := range names {
		if index > 0 {
			buffer = append(buffer, ' ')
		}
		buffer = appendStrings(buffer, Escape(name), "=")
		if valueName := valueNames[name]; valueName != "" {
			buffer = appendStrings(buffer, escapeValue(valueName), "(", formatValue(fields[name]), ")")
		} else {
			buffer = append(buffer, formatValue(fields[name])...)
		}
	}
	return buffer
}

func formatValue(value any) string {
	if number, isNumber := value.(json.Number); isNumber {
		return Escape(string(number))
	}
	return escapeValue(fmt.Sprint(value))
}

func appendStrings(buffer []byte, texts ...string) []byte {
	for _, text := range texts {
		buffer = append(buffer, text...)
	}
	return buffer
}

// FormatTime returns t to the microsecond in location (UTC if nil), in a form that --start accepts.
func FormatTime(t trace.Time, location *time.Location) string {
	if location == nil {
		location = time.UTC
	}
	return time.Unix(0, int64(t)).In(location).Format("2006-01-02T15:04:05.000000Z07:00")
}

// FormatCount returns count followed by noun, in the plural unless count is 1.
func FormatCount(count int, noun string) string {
	if count != 1 {
		noun += "s"
	}
	return strconv.Itoa(count) + " " + noun
}

// formatConfidence rounds down to three digits, so that only certainty reads 1.000.
func formatConfidence(confidence float64) string { return string(appendConfidence(nil, confidence)) }

func appendConfidence(buffer []byte, confidence float64) []byte {
	return appendThousandths(buffer, int64(float64(confidence*1000)+1e-9))
}

func formatMilliseconds(duration trace.Time) string { return string(appendMilliseconds(nil, duration)) }

func appendMilliseconds(buffer []byte, duration trace.Time) []byte {
	return append(appendThousandths(buffer, int64(time.Duration(duration).Round(time.Microsecond)/time.Microsecond)), " ms"...)
}

// appendThousandths appends count/1000 with three decimals.
func appendThousandths(buffer []byte, count int64) []byte {
	if count < 0 {
		buffer = append(buffer, '-')
		count = -count
	}
	buffer = strconv.AppendInt(buffer, count/1000, 10)
	return append(buffer, '.', byte('0'+count/100%10), byte('0'+count/10%10), byte('0'+count%10))
}

// joinWords joins the non-empty words with spaces.
func joinWords(words ...string) string {
	return strings.Join(slices.DeleteFunc(words, func(word string) bool { return word == "" }), " ")
}

// SupportsColor reports whether output is a terminal, and neither NO_COLOR nor TERM=dumb is set.
func SupportsColor(output io.Writer) bool {
	file, isFile := output.(*os.File)
	return isFile && term.IsTerminal(int(file.Fd())) && os.Getenv("NO_COLOR") == "" && os.Getenv("TERM") != "dumb"
}

// style is the parameter of an ANSI graphic rendition sequence.
type style string

const (
	styleReset    style = "0"
	styleHeading  style = "1"
	styleDetail   style = "2"
	styleFailure  style = "1;31"
	styleWarning  style = "33"
	styleInferred style = "36"
)

func (p *printer) applyStyle(s style, text string) string {
	if !p.Color || text == "" {
		return text
	}
	return "\x1b[" + string(s) + "m" + text + "\x1b[" + string(styleReset) + "m"
}

// setStyle applies s to what is printed from now on.
func (p *printer) setStyle(s style) {
	if p.Color {
		p.printStrings("\x1b[", string(s), "m")
	}
}
