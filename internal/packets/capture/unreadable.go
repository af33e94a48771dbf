package capture

import (
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"time"

	"kilntrace/internal/base/input"
)

var (
	// otherCompression matches the name of a capture in a compression that is not read.
	otherCompression = regexp.MustCompile(`(?i)\.(?:pcap|pcapng|cap)\.?\d*\.(?:xz|bz2|lz4|zip)$`)
	// nameSuffix matches the extensions of a capture, with the counter of tcpdump -C.
	nameSuffix = regexp.MustCompile(`(?i)\.(?:pcap|pcapng|cap)\.?\d*(?:\.\w+)?$`)
	// nameTime matches a date or a time in a name, with the counter of dumpcap.
	nameTime = regexp.MustCompile(`_\d{5}_\d{14}|\d\dh\d\d(?:m(?:\d\ds?)?)?|(?:^|[-_/T])\d\d\.\d\d\.\d\d$|` +
		`(?:\d{4}[-_./]\d\d[-_./]\d\d|\d{6,}|(?:\b|_)\d\d(?:[-_:]\d\d)+\b)(?:T?[-_:./]?\d\d(?:h\d\dm?(?:\d\ds)?)?)*Z?`)
	// nameToken matches a word or a number. A number after a letter or an address's dot names an interface, as in ens33 or bond0.100.
	nameToken = regexp.MustCompile(`(\pL*)(\d+(?:\.\d+)*)|\pL+`)
)

// checkUnreadableFiles returns an error if one of unreadable, the paths of captures from which no packet can be read, may be that
// of another interface than files. It could then hold traffic of any time. One that continues a rotation only ends or interrupts it.
func checkUnreadableFiles(unreadable []string, files []*fileIndex) error {
	files = slices.DeleteFunc(slices.Clone(files), func(file *fileIndex) bool { return file.covered.IsEmpty() })
	if len(unreadable) == 0 || len(files) == 0 {
		return nil
	}
	var names [][2][]string // of each file and of its predecessor in its series, or of itself
	for _, next := range groupSeries(files) {
		for index, file := range next.files {
			names = append(names, [2][]string{splitName(file.path), splitName(next.files[max(0, index-1)].path)})
		}
	}
	for _, path := range unreadable {
		name := splitName(path)
		if !slices.ContainsFunc(names, func(pair [2][]string) bool { return continuesRotation(name, pair[0], pair[1]) }) {
			return input.Errorf("%s is empty, damaged or in an unsupported compression, and may be the capture of another interface; "+
				"copy it again, unpack it, or remove it", path)
		}
	}
	return nil
}

// splitName returns the tokens of path, without its extensions and times.
func splitName(path string) []string {
	return nameToken.FindAllString(nameTime.ReplaceAllString(nameSuffix.ReplaceAllString(filepath.ToSlash(path), ""), " "), -1)
}

// continuesRotation reports whether name belongs to the rotation of other, which follows previous. All are results of splitName.
// It may differ from other in the tokens in which previous does, or lack all of those. A counter may also differ by 1.
func continuesRotation(name, other, previous []string) bool {
	if len(previous) != len(other) {
		previous = other
	}
	var constant []string
	isMatch := len(name) == len(other)
	for index, token := range other {
		isRotated := token != previous[index]
		if !isRotated {
			constant = append(constant, token)
		}
		isMatch = isMatch && (name[index] == token || areSuccessive(name[index], token) || isNextClockTime(name[index], token) ||
			isRotated && getNumberPrefix(name[index]) == getNumberPrefix(token))
	}
	return isMatch || slices.Equal(name, constant)
}

// getNumberPrefix returns the letters before the number of token, or "" if it has none.
func getNumberPrefix(token string) string { return nameToken.FindStringSubmatch(token)[1] }

// areSuccessive reports whether the tokens a and b are numbers that differ by 1.
func areSuccessive(a, b string) bool {
	first, firstErr := strconv.Atoi(a)
	second, secondErr := strconv.Atoi(b)
	return firstErr == nil && secondErr == nil && max(first-second, second-first) == 1
}

// isNextClockTime reports whether the tokens next and previous are times as HHMM, and next is later by whole hours or a divisor of an hour.
func isNextClockTime(next, previous string) bool {
	const layout, day = "1504", 24 * time.Hour
	end, endErr := time.Parse(layout, next)
	start, startErr := time.Parse(layout, previous)
	period := (end.Sub(start) + day) % day
	return endErr == nil && startErr == nil && (period%time.Hour == 0 || time.Hour%period == 0)
}
