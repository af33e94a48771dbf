package trace

import (
	"fmt"
	"time"
)

// Time is Unix nanoseconds. Its text form is RFC 3339 in UTC with nine fractional digits.
type Time int64

func (t Time) String() string {
	return time.Unix(0, int64(t)).UTC().Format("2006-01-02T15:04:05.000000000Z")
}

// MarshalText implements encoding.TextMarshaler.
func (t Time) MarshalText() ([]byte, error) { return []byte(t.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (t *Time) UnmarshalText(text []byte) error {
	parsed, err := time.Parse(time.RFC3339Nano, string(text))
	if err != nil {
		return err
	}
	if !time.Unix(0, parsed.UnixNano()).Equal(parsed) {
		return fmt.Errorf("time %q is outside the years 1678 to 2261", text)
	}
	*t = Time(parsed.UnixNano())
	return nil
}
