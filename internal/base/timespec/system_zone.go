package timespec

import (
	"os"
	"strings"
	"time"
)

// unparsedZone is the abbreviation that remains if a TZ value is no POSIX rule.
const unparsedZone = "???"

// loadSystemLocation returns the system's zone. time.Local is UTC if TZ holds a POSIX rule such as
// "CET-1CEST,M3.5.0,M10.5.0/3", but package time applies such a rule in the footer of a zone file.
func loadSystemLocation() *time.Location {
	rule := os.Getenv("TZ")
	if _, err := time.LoadLocation(rule); err == nil || strings.HasPrefix(rule, "/") || strings.HasPrefix(rule, ":") { // time.Local has read that file
		return time.Local
	}
	// RFC 8536, version 2: no transition, one type with offset 0, and four bytes of abbreviations.
	block := "TZif2" + strings.Repeat("\x00", 15+4*4) + "\x00\x00\x00\x01\x00\x00\x00\x04" + strings.Repeat("\x00", 6) + unparsedZone + "\x00"
	location, err := time.LoadLocationFromTZData(rule, []byte(block+block+"\n"+rule+"\n"))
	if err != nil {
		return time.Local
	}
	if name, _ := time.Unix(0, 0).In(location).Zone(); name == unparsedZone {
		return time.Local
	}
	return location
}
