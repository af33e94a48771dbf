package timespec

import (
	"cmp"
	"fmt"
	"time"

	"github.com/spf13/pflag"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/timeline"
)

// DefaultRadius is the half-width of a window given by Around alone.
const DefaultRadius = "5m"

// aroundTolerance is how far after the reference time an Around without a date may lie. A later one is of the previous day.
const aroundTolerance = time.Minute

// Window is a time range as typed in flags or URL parameters: Start and End, Around and Radius, or Since.
type Window struct {
	Start, End     string
	Around, Radius string
	Since          string
	Timezone       string
}

// AddFlags registers the window's flags.
func (w *Window) AddFlags(flags *pflag.FlagSet, defaultRadius string) {
	flags.StringVar(&w.Start, "start", "", "start `TIME` of the window: RFC 3339, \"2027-01-08 03:12\", 03:12 or Unix time")
	flags.StringVar(&w.End, "end", "", "exclusive end `TIME` of the window, or \"now\"")
	flags.StringVar(&w.Around, "around", "", "select the window of --radius on either side of `TIME`")
	flags.StringVar(&w.Radius, "radius", defaultRadius, "half-width of the --around window, as a `DURATION`")
	flags.StringVar(&w.Since, "since", "", "select the last `DURATION`, such as 15m or 1d")
	flags.StringVar(&w.Timezone, "timezone", "",
		"`ZONE` of times without an offset and of text output, such as Europe/Berlin (default: the system's)")
}

// IsSet reports whether any bound of the window is given.
func (w *Window) IsSet() bool { return w.Start != "" || w.End != "" || w.Around != "" || w.Since != "" }

// IsRelative reports whether the range that Resolve returns depends on its reference.
func (w *Window) IsRelative() bool {
	now := time.Now()
	span, _, _ := w.Resolve(now)
	shifted, _, _ := w.Resolve(now.AddDate(1, 0, 0))
	return shifted != span
}

// Resolve returns the window's range and zone. Since and times without a date count back from reference.
func (w *Window) Resolve(reference time.Time) (timeline.Range, *time.Location, error) {
	location, err := ParseLocation(w.Timezone)
	if err != nil {
		return timeline.Range{}, nil, fmt.Errorf("--timezone: %w", err)
	}
	parser := Parser{Location: location, Reference: reference}
	var start, end time.Time
	switch hasBounds := w.Start != "" || w.End != ""; {
	case w.Start != "" && w.End != "" && w.Around == "" && w.Since == "":
		start, end, err = w.resolveBounds(parser)
	case w.Around != "" && !hasBounds && w.Since == "":
		start, end, err = w.resolveAround(parser)
	case w.Since != "" && !hasBounds && w.Around == "":
		start, end, err = w.resolveSince(reference)
	default:
		err = input.Errorf("give exactly one time window: --start with --end, --around, or --since")
	}
	if err != nil {
		return timeline.Range{}, nil, err
	}
	return timeline.Range{Start: start.UnixNano(), End: end.UnixNano()}, location, nil
}

func (w *Window) resolveBounds(parser Parser) (start, end time.Time, err error) {
	if start, err = parser.ParseTime(w.Start); err != nil {
		return start, end, fmt.Errorf("--start: %w", err)
	}
	if end, err = parser.ParseEnd(w.End, start); err != nil {
		return start, end, fmt.Errorf("--end: %w", err)
	}
	if !end.After(start) {
		return start, end, input.Errorf("--end %s is not after --start %s", end.Format(time.RFC3339Nano), start.Format(time.RFC3339Nano))
	}
	return start, end, nil
}

func (w *Window) resolveAround(parser Parser) (start, end time.Time, err error) {
	if !isNow(w.Around) {
		parser.Reference = parser.Reference.Add(aroundTolerance)
	}
	center, err := parser.ParseTime(w.Around)
	if err != nil {
		return start, end, fmt.Errorf("--around: %w", err)
	}
	radius, err := ParseDuration(cmp.Or(w.Radius, DefaultRadius))
	if err != nil {
		return start, end, fmt.Errorf("--radius: %w", err)
	}
	return center.Add(-radius), center.Add(radius), nil
}

func (w *Window) resolveSince(reference time.Time) (start, end time.Time, err error) {
	length, err := ParseDuration(w.Since)
	if err != nil {
		return start, end, fmt.Errorf("--since: %w", err)
	}
	return reference.Add(-length), reference, nil
}
