package timespec

import (
	"strings"
	"testing"
	"time"
)

func TestEndWithoutADateOnTheDayBeforeAClockChange(t *testing.T) {
	for window, expected := range map[Window]time.Duration{
		{Timezone: "Europe/Berlin", Start: "2027-03-27 02:30", End: "03:10"}:    40 * time.Minute,
		{Timezone: "Europe/Berlin", Start: "2027-03-27 02:30", End: "02:45"}:    15 * time.Minute,
		{Timezone: "America/New_York", Start: "2027-03-13 02:30", End: "01:45"}: 23*time.Hour + 15*time.Minute,
	} {
		if span, _, err := window.Resolve(time.Unix(0, 0)); err != nil || time.Duration(span.End-span.Start) != expected {
			t.Errorf("%+v lasts %s with the error %v, expected %s", window, time.Duration(span.End-span.Start), err, expected)
		}
	}
}

func TestTimeOfDayInTheFirstPassOfARepeatedHourIsAmbiguous(t *testing.T) {
	window := Window{Timezone: "Europe/Berlin", Around: "02:40"}
	secondPass := time.Date(2026, 10, 25, 1, 10, 0, 0, time.UTC) // 02:10 CET
	if span, _, err := window.Resolve(secondPass); err == nil || !strings.Contains(err.Error(), "occurred twice") {
		t.Errorf("the window is %v with the error %v, expected an ambiguous time", span, err)
	}
}

func TestSystemZoneMayBeAPOSIXRule(t *testing.T) {
	t.Setenv("TZ", "CET-1CEST,M3.5.0,M10.5.0/3")
	for text, expectedHour := range map[string]int{"2027-01-08 12:00": 11, "2027-07-08 12:00": 10} {
		window := Window{Start: text, End: "13:00"}
		if span, _, err := window.Resolve(time.Unix(0, 0)); err != nil || time.Unix(0, span.Start).UTC().Hour() != expectedHour {
			t.Errorf("%s is %s with the error %v, expected hour %d", text, time.Unix(0, span.Start).UTC(), err, expectedHour)
		}
	}
}
