package timespec

import (
	"strings"
	"testing"
	"time"

	"kilntrace/internal/base/input"
)

var testReference = time.Date(2027, 1, 8, 9, 0, 0, 0, time.UTC)

func newBerlinParser(t testing.TB) Parser {
	location, err := ParseLocation("Europe/Berlin")
	if err != nil {
		t.Fatal(err)
	}
	return Parser{Location: location, Reference: testReference}
}

func formatUTC(nanoseconds int64) string {
	return time.Unix(0, nanoseconds).UTC().Format(time.RFC3339Nano)
}

func TestParseTimeAcceptsCommonSpellings(t *testing.T) {
	for expected, spellings := range map[string][]string{
		"2027-01-08T02:12:00Z": {
			"2027-01-08T02:12:00Z", "2027-01-08t02:12:00.000000000z", " 2027-01-08 02:12 UTC\r", "2027-01-08 03:12",
			"2027/1/8 3:12", "2027-01-08T03:12:00+01:00", "2027-01-08 03:12:00 +0100", "2027-01-07T21:42-04:30",
			"20270108T021200Z", "03:12", "3:12 am", "02:12Z", "1799374320", "@1799374320", "1799374320000",
		},
		"2027-01-08T02:12:00.25Z": {"2027-01-08 03:12:00,25", "1799374320.25", "1799374320250000000"},
		"2027-01-07T22:30:00Z":    {"23:30", "11:30 PM"},
		"2027-01-07T23:00:00Z":    {"2027-01-08", "12:00am"},
		"2027-01-08T09:00:00Z":    {"now", "10:00"},
		"2026-10-25T00:30:00Z":    {"2026-10-25T02:30:00+02:00"},
	} {
		for _, text := range spellings {
			if parsed, err := newBerlinParser(t).ParseTime(text); err != nil || formatUTC(parsed.UnixNano()) != expected {
				t.Errorf("ParseTime(%q) = %v, %v; expected %s", text, parsed, err, expected)
			}
		}
	}
}

func TestParseTimeExplainsErrors(t *testing.T) {
	for text, expected := range map[string]string{
		"2026-10-25 02:30":     "occurred twice; write 2026-10-25T02:30:00+02:00 or 2026-10-25T02:30:00+01:00",
		"2027-03-28 02:30":     "does not exist in Europe/Berlin",
		"2027-02-30":           "day out of range",
		"25:00":                "out of range",
		"13:00 pm":             "out of range",
		"03:12+25":             "out of range",
		"01/08/2027 03:12":     "cannot parse",
		"":                     "cannot parse",
		"9999-01-01T00:00:00Z": "outside the years",
	} {
		if _, err := newBerlinParser(t).ParseTime(text); !input.IsError(err) || !strings.Contains(err.Error(), expected) {
			t.Errorf("ParseTime(%q) returned %v, expected an input error with %q", text, err, expected)
		}
	}
}

func TestWindowResolve(t *testing.T) {
	for window, expected := range map[Window]string{
		{Around: "03:12", Timezone: "Europe/Berlin"}:           "2027-01-08T02:07:00Z 2027-01-08T02:17:00Z",
		{Around: "03:12", Radius: "500ms", Timezone: "-05:00"}: "2027-01-08T08:11:59.5Z 2027-01-08T08:12:00.5Z",
		{Since: "15 min"}: "2027-01-08T08:45:00Z 2027-01-08T09:00:00Z",
		{Since: "1d12h"}:  "2027-01-06T21:00:00Z 2027-01-08T09:00:00Z",
		{Start: "23:00", End: "01:00", Timezone: "utc"}:          "2027-01-07T23:00:00Z 2027-01-08T01:00:00Z",
		{Start: "08:30", End: "09:30", Timezone: "UTC"}:          "2027-01-08T08:30:00Z 2027-01-08T09:30:00Z",
		{Start: "2026-12-01 03:00", End: "04:00", Timezone: "Z"}: "2026-12-01T03:00:00Z 2026-12-01T04:00:00Z",
		{Start: "08:00Z", End: "now"}:                            "2027-01-08T08:00:00Z 2027-01-08T09:00:00Z",
		{}:                                                       "exactly one time window",
		{Start: "03:00"}:                                         "exactly one time window",
		{Around: "03:12", Since: "1h"}:                           "exactly one time window",
		{Since: "-5m"}:                                           "--since: cannot parse duration",
		{Since: "1h", Timezone: "Mars/Base"}:                     "--timezone: unknown time zone",
		{Start: "2027-01-08", End: "2027-01-07"}:                 "is not after --start",
	} {
		span, _, err := window.Resolve(testReference)
		actual := formatUTC(span.Start) + " " + formatUTC(span.End)
		if input.IsError(err) {
			actual = err.Error()
		}
		if !strings.Contains(actual, expected) {
			t.Errorf("%+v resolves to %q, expected %q", window, actual, expected)
		}
	}
}

func FuzzParseTime(f *testing.F) {
	for _, seed := range []string{"2027-01-08T02:12:00.5Z", "3:12 pm", "1799374320.25", "20270108T021200+0100"} {
		f.Add(seed)
	}
	parser := newBerlinParser(f)
	f.Fuzz(func(t *testing.T, text string) {
		parsed, err := parser.ParseTime(text)
		if err != nil {
			return
		}
		if again, err := parser.ParseTime(formatUTC(parsed.UnixNano())); err != nil || !again.Equal(parsed) {
			t.Fatalf("%q parses as %v, whose RFC 3339 form parses as %v, %v", text, parsed, again, err)
		}
		if expected, err := time.Parse(time.RFC3339Nano, text); err == nil && !expected.Equal(parsed) {
			t.Fatalf("%q parses as %v, expected %v", text, parsed, expected)
		}
	})
}
