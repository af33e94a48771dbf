package render

import (
	"fmt"
	"io"
	"maps"
	"math"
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
	if utf8.ValidString(text) && !strings.ContainsFunc(text, func(r rune) bool { return !strconv.IsPrint(r) }) {
		return text
	}
	return strconv.Quote(text)
}

// escapeValue is Escape for a field value, which is also quoted where it could pass for several fields.
func escapeValue(text string) string {
	if text == "" || strings.ContainsAny(text, ` "=`) {
		return strconv.Quote(text)
	}
	return Escape(text)
}

// FormatFields returns "name=value" pairs sorted by name. A named value reads "reason=PointLocked(3)".
func FormatFields(fields map[string]any, valueNames map[string]string) string {
	pairs := make([]string, 0, len(fields))
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		value := escapeValue(fmt.Sprint(fields[name]))
		if valueName := valueNames[name]; valueName != "" {
			value = escapeValue(valueName) + "(" + value + ")"
		}
		pairs = append(pairs, Escape(name)+"="+value)
	}
	return strings.Join(pairs, " ")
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
func formatConfidence(confidence float64) string {
	return strconv.FormatFloat(math.Floor(float64(confidence*1000)+1e-9)/1000, 'f', 3, 64)
}

func formatMilliseconds(duration trace.Time) string {
	return strconv.FormatFloat(float64(duration)/1e6, 'f', 3, 64) + " ms"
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
	return "\x1b[" + string(s) + "m" + text + "\x1b[0m"
}
