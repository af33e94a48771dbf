package capture

import (
	"regexp"
	"slices"
	"strconv"
	"time"
)

var (
	// toolCounter matches the counter of tcpdump -C, which its first file lacks, or that of dumpcap -b.
	toolCounter = regexp.MustCompile(`(?i)^(?:(.+)_(\d{5})_\d{14}\.\w+|(.+\.(?:pcap|pcapng|cap))\.?(\d{0,6}))(?:\.gz|\.zst)?$`)
	// lastNumber matches the last number of a name, if it is short enough to be a counter and not a time.
	lastNumber = regexp.MustCompile(`^(.*\D|)(\d{1,3}|0\d{4,5})\D*$`)
	// timeOfDay matches a name whose last number is a part of a time or a date.
	timeOfDay = regexp.MustCompile(`\d\d[-_:.hm]\d\d\D*$`)
	// timeInName matches a name with a time in any common format.
	timeInName = regexp.MustCompile(`\d\d[-_:.hm]?\d\d`)
)

// measureCounterStep returns by how much the counter that pattern finds rises from one name to the next, or 0 if they have none
// in common. A ring of files starts again at 0.
func measureCounterStep(pattern *regexp.Regexp, earlierName, laterName string) int {
	parseName := func(name string) (stem string, counter int, found bool) {
		groups := pattern.FindStringSubmatch(name)
		if groups == nil {
			return "", 0, false
		}
		first := 1 + max(0, slices.IndexFunc(groups[1:], func(group string) bool { return group != "" }))/2*2
		counter, _ = strconv.Atoi(groups[first+1]) // an absent counter is 0
		return groups[first], counter, true
	}
	earlierStem, earlier, hasEarlier := parseName(earlierName)
	laterStem, later, hasLater := parseName(laterName)
	if !hasEarlier || !hasLater || earlierStem != laterStem {
		return 0
	}
	return max(later-earlier, 0)
}

// hasTimeSuffixes reports whether the number after each extension is the time of that file's first packet in some time zone, as
// tcpdump -G writes it. The first file is named before its first packet.
func hasTimeSuffixes(files []*fileIndex) bool {
	const zoneUnit = 15 * 60 // in seconds
	for layout, maxDelay := range map[string]int64{"150405": 1, "0405": 1, "1504": 60} {
		if !slices.ContainsFunc(files[1:], func(file *fileIndex) bool {
			named, err := time.Parse(layout, toolCounter.ReplaceAllString(file.name, "$4"))
			return err != nil || (file.covered.Start/int64(time.Second)-named.Unix()+1)%zoneUnit > maxDelay+1
		}) {
			return true
		}
	}
	return false
}

// listCounterSteps returns measureCounterStep for each rotation of files. A number that no tool is known to write is a counter
// only if it rises by 1 at some rotation.
func listCounterSteps(files []*fileIndex) []int {
	steps, guesses := make([]int, len(files)-1), make([]int, len(files)-1)
	if hasTimeSuffixes(files) {
		return steps
	}
	for index := range steps {
		steps[index] = measureCounterStep(toolCounter, files[index].name, files[index+1].name)
		if !timeOfDay.MatchString(files[index].name) {
			guesses[index] = measureCounterStep(lastNumber, files[index].name, files[index+1].name)
		}
	}
	for index, guess := range guesses {
		if steps[index] == 0 && guess > 1 && slices.Contains(guesses, 1) {
			steps[index] = guess
		}
	}
	return steps
}

var rotationTime = regexp.MustCompile(`_\d{5}_(\d{14})\.`)

// findRotationTime returns the local time in a name of dumpcap -b as if it were UTC, or the zero time.
func findRotationTime(name string) (local time.Time) {
	if groups := rotationTime.FindStringSubmatch(name); groups != nil {
		local, _ = time.Parse("20060102150405", groups[1])
	}
	return local
}

// isRotatedBetween reports whether the times in the names of the three files are in order. If the packets show that
// daylight saving time has ended between earlier and later, the name of file may have either UTC offset.
func isRotatedBetween(earlier, file, later *fileIndex) bool {
	start, rotation, end := findRotationTime(earlier.name), findRotationTime(file.name), findRotationTime(later.name)
	shift := (time.Duration(later.recorded.Start-earlier.recorded.Start) - end.Sub(start)).Round(time.Hour / 2)
	if shift != time.Hour {
		shift = 0
	}
	isInRange := func(instant time.Time) bool { return !instant.Before(start) && !instant.After(end.Add(shift)) }
	return isInRange(rotation) || isInRange(rotation.Add(shift))
}
