package capture

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"kilntrace/internal/base/input"
)

const (
	maxListedNames = 5
	// maxDirectoryDepth ends the search of a host's subdirectory, which a symbolic link can make cyclic.
	maxDirectoryDepth = 8
)

var (
	// captureFileName matches a stem, an extension and the counter that tcpdump -C appends.
	captureFileName = regexp.MustCompile(`(?i)^(.+)\.(?:pcap|pcapng|cap)\.?(\d*)(?:\.gz|\.zst)?$`)
	// stemSuffix matches what may follow a host's name: a domain, a date, or the counter of dumpcap.
	stemSuffix = regexp.MustCompile(`^(\.|[-_]\d{4})`)
)

// findHostPaths returns the files and subdirectories of each host, and the names of those that belong to none.
func findHostPaths(path string, hostNames []string) (hostPaths map[string][]string, unusedNames []string, err error) {
	entries, err := listVisibleEntries(path)
	if err != nil {
		return nil, nil, err
	}
	hostPaths = map[string][]string{}
	pathsByStem := map[[2]string]string{}
	for _, entry := range entries {
		stem, counter := entry.name, ""
		if match := captureFileName.FindStringSubmatch(entry.name); match != nil {
			stem, counter = match[1], match[2]
		} else if !entry.isDirectory {
			continue
		}
		host, found := matchHost(stem, hostNames)
		if !found {
			unusedNames = append(unusedNames, entry.name)
			continue
		}
		entryPath := filepath.Join(path, entry.name)
		if other, found := pathsByStem[[2]string{stem, counter}]; found {
			return nil, nil, input.Errorf(
				"%s and %s are both captures of host %q; remove one, or move all its files into a subdirectory of that name",
				other, entryPath, host)
		}
		pathsByStem[[2]string{stem, counter}] = entryPath
		hostPaths[host] = append(hostPaths[host], entryPath)
	}
	switch {
	case len(hostPaths) > 0:
		return hostPaths, unusedNames, nil
	case len(unusedNames) > 0:
		return nil, nil, input.Errorf("%s: no capture is named after a host of the deployment: it holds %s, and the hosts are %s",
			path, joinNames(unusedNames), joinNames(hostNames))
	}
	return nil, nil, input.Errorf("%s: no captures; expected HOST.pcap, HOST.pcapng (also .gz or .zst) or a subdirectory HOST/", path)
}

// matchHost returns the host that stem names: exactly, or else in any letter case as the only host with that
// first label, or as the longest host name that a stemSuffix follows.
func matchHost(stem string, hostNames []string) (host string, found bool) {
	if len(hostNames) == 0 || slices.Contains(hostNames, stem) {
		return stem, true
	}
	stem = strings.ToLower(stem)
	bestLength, bestCount := 0, 0
	for _, name := range hostNames {
		length := measureNameMatch(stem, strings.ToLower(name))
		if length > bestLength {
			host = name
			bestLength = length
			bestCount = 0
		}
		if length == bestLength {
			bestCount++
		}
	}
	return host, bestLength > 0 && bestCount == 1
}

// measureNameMatch returns the length of the prefix of stem that stands for hostName, or 0.
func measureNameMatch(stem, hostName string) int {
	if suffix, found := strings.CutPrefix(stem, hostName); found && (suffix == "" || stemSuffix.MatchString(suffix)) {
		return len(hostName)
	}
	if strings.HasPrefix(hostName, stem+".") {
		return len(stem)
	}
	label, _, _ := strings.Cut(hostName, ".")
	if suffix, found := strings.CutPrefix(stem, label); found && stemSuffix.MatchString(suffix) && suffix[0] != '.' {
		return len(label)
	}
	return 0
}

func joinNames(names []string) string {
	if len(names) > maxListedNames {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:maxListedNames], ", "), len(names)-maxListedNames)
	}
	return strings.Join(names, ", ")
}

// ListFiles returns path if it is a file, or else the capture files in and below the directory, ordered by their
// first packets. It ignores hidden and empty files, and those that are captures by neither name nor content.
func ListFiles(path string) ([]string, error) {
	paths, _, err := listAllFiles([]string{path})
	return paths, err
}

// listAllFiles is ListFiles for each of roots. unreadable holds the ignored files that have the name of a capture.
func listAllFiles(roots []string) (paths, unreadable []string, err error) {
	for _, root := range roots {
		info, err := os.Stat(root)
		if err != nil {
			return nil, nil, &input.Error{Err: err}
		}
		listed, firstTimes := []string{root}, map[string]int64{}
		if info.IsDir() {
			if listed, err = appendCaptureFiles(nil, root, maxDirectoryDepth, firstTimes, &unreadable); err != nil {
				return nil, nil, err
			}
		}
		slices.SortStableFunc(listed, func(a, b string) int { return cmp.Compare(firstTimes[a], firstTimes[b]) })
		paths = append(paths, listed...)
	}
	return paths, unreadable, nil
}

// appendCaptureFiles appends the captures in directory, and stores the time of each one's first packet in firstTimes. It adds to
// unreadable as listAllFiles does.
func appendCaptureFiles(paths []string, directory string, remainingDepth int, firstTimes map[string]int64, unreadable *[]string) ([]string, error) {
	if remainingDepth == 0 {
		return nil, input.Errorf("%s: directories are nested more than %d deep", directory, maxDirectoryDepth)
	}
	entries, err := listVisibleEntries(directory)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		path := filepath.Join(directory, entry.name)
		if entry.isDirectory {
			if paths, err = appendCaptureFiles(paths, path, remainingDepth-1, firstTimes, unreadable); err != nil {
				return nil, err
			}
			continue
		}
		addUnreadable := func() {
			if captureFileName.MatchString(entry.name) || otherCompression.MatchString(entry.name) {
				*unreadable = append(*unreadable, path)
			}
		}
		if entry.isSpecial {
			addUnreadable()
			continue
		}
		reader, err := OpenFile(path)
		isOtherFile := (errors.Is(err, errNotCapture) || errors.Is(err, fs.ErrNotExist)) && !captureFileName.MatchString(entry.name)
		if isOtherFile || errors.Is(err, ErrTruncated) {
			addUnreadable()
			continue
		} else if err != nil {
			return nil, err
		}
		first, _ := reader.Next() // the caller gets any error when it reads the file
		reader.Close()
		paths = append(paths, path)
		firstTimes[path] = first.Time
	}
	return paths, nil
}

type directoryEntry struct {
	name        string
	isDirectory bool
	isSpecial   bool // an empty file, a pipe or a device
}

// listVisibleEntries returns the entries of a directory, sorted by name, following symbolic links.
// A dangling link counts as a file, which fails when it is opened.
func listVisibleEntries(path string) ([]directoryEntry, error) {
	entries, err := os.ReadDir(path)
	if err != nil {
		return nil, &input.Error{Err: err}
	}
	var visible []directoryEntry
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), ".") {
			continue
		}
		next := directoryEntry{name: entry.Name()}
		if info, err := os.Stat(filepath.Join(path, entry.Name())); err == nil {
			next.isDirectory = info.IsDir()
			next.isSpecial = !info.Mode().IsRegular() || info.Size() == 0
		}
		visible = append(visible, next)
	}
	return visible, nil
}
