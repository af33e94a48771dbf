package capture

import (
	"path/filepath"
	"regexp"
	"slices"

	"kilntrace/internal/base/input"
)

var (
	// otherCompression matches the name of a capture in a compression that is not read.
	otherCompression = regexp.MustCompile(`(?i)\.(?:pcap|pcapng|cap)\.?\d*\.(?:xz|bz2|lz4|zip)$`)
	// nameSuffix matches the extensions of a capture, with the counter of tcpdump -C.
	nameSuffix = regexp.MustCompile(`(?i)\.(?:pcap|pcapng|cap)\.?\d*(?:\.\w+)?$`)
	// rotationNumber matches a counter or a part of a time. One digit after a letter rather names an interface, such as eth1.
	rotationNumber = regexp.MustCompile(`\d\d+|(?:^|[^\pL\d])\d`)
	anyNumber      = regexp.MustCompile(`\d+`)
)

// checkUnreadableFiles returns an error if one of unreadable, the paths of captures from which no packet can be read, may be that
// of another interface than files. It could then hold traffic of any time. One that continues a rotation only ends or interrupts it.
func checkUnreadableFiles(unreadable []string, files []*fileIndex) error {
	files = slices.DeleteFunc(slices.Clone(files), func(file *fileIndex) bool { return file.covered.IsEmpty() })
	if len(unreadable) == 0 || len(files) == 0 {
		return nil
	}
	removeNumbers := func(path string, pattern *regexp.Regexp) string {
		return pattern.ReplaceAllString(nameSuffix.ReplaceAllString(filepath.ToSlash(path), ""), "")
	}
	stems, rotatedStems := map[string]bool{}, map[string]bool{}
	for _, next := range groupSeries(files) {
		for index, file := range next.files {
			stems[removeNumbers(file.path, rotationNumber)] = true
			if stem := removeNumbers(file.path, anyNumber); index > 0 && removeNumbers(next.files[index-1].path, rotationNumber) != removeNumbers(file.path, rotationNumber) {
				rotatedStems[stem] = true
			}
		}
	}
	for _, path := range unreadable {
		if !stems[removeNumbers(path, rotationNumber)] && !rotatedStems[removeNumbers(path, anyNumber)] {
			return input.Errorf("%s is empty, damaged or in an unsupported compression, and may be the capture of another interface; "+
				"copy it again, unpack it, or remove it", path)
		}
	}
	return nil
}
