// Package timespec parses the times, durations and time zones that users type.
package timespec

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	_ "time/tzdata" // static binaries also run on hosts without a zone database

	"kilntrace/internal/base/input"
)

// The supported years. Unix nanoseconds overflow in 2262.
const minYear, maxYear = 1970, 2200

const maxDuration = 9999 * 24 * time.Hour

var (
	timePattern = regexp.MustCompile(`^(?:(\d{4})[-/](\d{1,2})[-/](\d{1,2})(?:[T_ ]+|$))?` + // date
		`(?:(\d{1,2}):(\d{2})(?::(\d{2})(?:[.,](\d{1,9}))?)? *(AM|PM)?)?` + // time of day
		` *(Z|UTC|GMT|(?:UTC|GMT)?[+-][\d:]+)?$`) // zone
	basicPattern    = regexp.MustCompile(`^(\d{4})(\d{2})(\d{2})T(\d{2})(\d{2})(\d{2})`)
	unixPattern     = regexp.MustCompile(`^@?(\d{10})(?:\.(\d{1,9})|(\d{3}|\d{6}|\d{9}))?$`)
	offsetPattern   = regexp.MustCompile(`^(?:UTC|GMT)?([+-])(\d{1,2})(?::?(\d{2}))?$`)
	durationPattern = regexp.MustCompile(`^(\d{1,4})d(.*)$`)
)

// Parser parses times.
type Parser struct {
	// Location is the zone of a time without an offset.
	Location *time.Location
	// Reference is "now". A time of day without a date is its latest occurrence at or before Reference.
	Reference time.Time
	// FindReference, if set, replaces Reference. It is called only for a time that needs it.
	FindReference func() (time.Time, error)

	isForward bool // a time of day is its first occurrence at or after Reference
}

func (p Parser) getReference() (time.Time, error) {
	if p.FindReference != nil {
		return p.FindReference()
	}
	return p.Reference, nil
}

// ParseTime accepts RFC 3339; the same with a space, without seconds, without an offset or in ISO 8601
// basic form; a date; a time of day; Unix time in seconds, milliseconds, microseconds or nanoseconds;
// and "now". A local time that a clock change skips or repeats is an error.
func (p Parser) ParseTime(text string) (time.Time, error) {
	if isNow(text) {
		return p.getReference()
	}
	normalized := strings.ToUpper(strings.TrimSpace(text))
	var parsed time.Time
	if match := unixPattern.FindStringSubmatch(normalized); match != nil {
		parsed = time.Unix(int64(parseDigits(match[1])), int64(parseFraction(match[2]+match[3])))
	} else {
		var err error
		if parsed, err = p.parseCalendarTime(text, basicPattern.ReplaceAllString(normalized, "$1-$2-${3}T$4:$5:$6")); err != nil {
			return time.Time{}, err
		}
	}
	if year := parsed.UTC().Year(); year < minYear || year > maxYear {
		return time.Time{}, input.Errorf("time %q is outside the years %d to %d", text, minYear, maxYear)
	}
	return parsed, nil
}

// ParseEnd is ParseTime for the end of a window. An end without a date is its first occurrence from start on.
func (p Parser) ParseEnd(text string, start time.Time) (time.Time, error) {
	if !isNow(text) {
		p = Parser{Location: p.Location, Reference: start, isForward: true}
	}
	return p.ParseTime(text)
}

func isNow(text string) bool { return strings.EqualFold(strings.TrimSpace(text), "now") }

func (p Parser) parseCalendarTime(text, normalized string) (time.Time, error) {
	match := timePattern.FindStringSubmatch(normalized)
	if match == nil || match[1] == "" && match[4] == "" {
		return time.Time{}, input.Errorf(
			`cannot parse time %q: use a form such as 2027-01-08T03:12:00Z, "2027-01-08 03:12" or 03:12`, text)
	}
	location := p.Location
	if zone := match[9]; zone != "" {
		var err error
		if location, err = ParseLocation(zone); err != nil {
			return time.Time{}, err
		}
	}
	timeOfDay, valid := parseTimeOfDay(match[4], match[5], match[6], match[7], match[8])
	if !valid {
		return time.Time{}, input.Errorf("time %q has an hour, minute or second out of range", text)
	}
	if match[1] == "" {
		reference, err := p.getReference()
		if err != nil {
			return time.Time{}, err
		}
		return resolveWallTime(text, findWallTime(reference, timeOfDay, location, p.isForward), location)
	}
	month := time.Month(parseDigits(match[2]))
	date := time.Date(parseDigits(match[1]), month, parseDigits(match[3]), 0, 0, 0, 0, time.UTC)
	if date.Month() != month {
		return time.Time{}, input.Errorf("time %q has a month or day out of range", text)
	}
	return resolveWallTime(text, date.Add(timeOfDay), location)
}

func parseTimeOfDay(hourText, minuteText, secondText, fraction, meridiem string) (timeOfDay time.Duration, valid bool) {
	hour := parseDigits(hourText)
	minute := parseDigits(minuteText)
	second := parseDigits(secondText)
	valid = hour < 24 && minute < 60 && second < 60 && (meridiem == "" || hour >= 1 && hour <= 12)
	switch meridiem {
	case "AM":
		hour %= 12
	case "PM":
		hour = hour%12 + 12
	}
	return time.Duration(hour*3600+minute*60+second)*time.Second + time.Duration(parseFraction(fraction)), valid
}

// findWallTime returns the last wall clock reading of timeOfDay up to reference, or with isForward the first from it on,
// labelled as UTC. It compares instants, since the readings are not in order when the clocks move back.
func findWallTime(reference time.Time, timeOfDay time.Duration, location *time.Location, isForward bool) time.Time {
	direction := -1
	if isForward {
		direction = 1
	}
	reading := reference.UTC().Add(getOffset(reference, location))
	wallTime := reading.Truncate(24 * time.Hour).Add(timeOfDay)
	instants := listInstants(wallTime, location)
	if slices.ContainsFunc(instants, func(instant time.Time) bool { return instant.Compare(reference) != -direction }) ||
		len(instants) == 0 && wallTime.Compare(reading) != -direction {
		return wallTime
	}
	return wallTime.AddDate(0, 0, direction)
}

// listInstants returns the instants at which the clocks of location read wallTime.
func listInstants(wallTime time.Time, location *time.Location) (instants []time.Time) {
	for _, days := range []int{-2, 0, 2} {
		offset := getOffset(wallTime.AddDate(0, 0, days), location)
		instant := wallTime.Add(-offset).In(location)
		if getOffset(instant, location) == offset && !slices.ContainsFunc(instants, instant.Equal) {
			instants = append(instants, instant)
		}
	}
	return instants
}

// resolveWallTime returns the only instant at which the clocks of location read wallTime.
func resolveWallTime(text string, wallTime time.Time, location *time.Location) (time.Time, error) {
	instants := listInstants(wallTime, location)
	switch len(instants) {
	case 0:
		return time.Time{}, input.Errorf("time %q does not exist in %s: the clocks moved forward over it on %s",
			text, location, wallTime.Format(time.DateOnly))
	case 1:
		return instants[0], nil
	}
	return time.Time{}, input.Errorf("time %q is ambiguous in %s: the clocks moved back, so it occurred twice; write %s or %s",
		text, location, instants[0].Format(time.RFC3339Nano), instants[1].Format(time.RFC3339Nano))
}

func getOffset(instant time.Time, location *time.Location) time.Duration {
	_, seconds := instant.In(location).Zone()
	return time.Duration(seconds) * time.Second
}

// ParseLocation accepts an IANA zone name, "UTC", an offset such as "+02:00", and "local" or the empty
// string for the system's zone.
func ParseLocation(name string) (*time.Location, error) {
	name = strings.TrimSpace(name)
	normalized := strings.ToUpper(name)
	switch normalized {
	case "", "LOCAL":
		return loadSystemLocation(), nil
	case "Z", "UTC", "GMT":
		return time.UTC, nil
	}
	if match := offsetPattern.FindStringSubmatch(normalized); match != nil {
		hours, minutes := parseDigits(match[2]), parseDigits(match[3])
		if hours > 23 || minutes > 59 {
			return nil, input.Errorf("time zone offset %q is out of range", name)
		}
		return time.FixedZone(name, parseDigits(match[1]+"1")*(hours*3600+minutes*60)), nil
	}
	location, err := time.LoadLocation(name)
	if err != nil {
		return nil, input.Errorf("unknown time zone %q: use an IANA name such as Europe/Berlin, UTC, or an offset such as +01:00", name)
	}
	return location, nil
}

// ParseDuration accepts a positive Go duration, optionally after a number of days: "15m", "1d12h".
func ParseDuration(text string) (time.Duration, error) {
	normalized := strings.ToLower(strings.Join(strings.Fields(text), ""))
	if match := durationPattern.FindStringSubmatch(normalized); match != nil {
		normalized = strconv.Itoa(parseDigits(match[1])*24) + "h" + match[2]
	}
	duration, err := time.ParseDuration(strings.Replace(normalized, "min", "m", 1))
	if err != nil || duration <= 0 || duration > maxDuration {
		return 0, input.Errorf("cannot parse duration %q: use a positive value up to 9999d, such as 500ms, 15m, 2h or 1d", text)
	}
	return duration, nil
}

// parseDigits converts digits that a pattern has matched. The empty string is 0.
func parseDigits(digits string) int {
	value, _ := strconv.Atoi(digits)
	return value
}

// parseFraction converts the fractional digits of a second to nanoseconds.
func parseFraction(digits string) int { return parseDigits((digits + "000000000")[:9]) }
