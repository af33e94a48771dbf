package capture

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"kilntrace/internal/base/input"
	"kilntrace/internal/packets/packet"
)

// boundaryChunkCount is how many chunks on each side of a rotation are compared.
const boundaryChunkCount = 16

// ListFiles returns path if it is a file, or else the capture files in the directory, ordered by their
// first packets. It ignores hidden and empty files, and those that are captures by neither name nor content.
func ListFiles(path string) ([]string, error) {
	if info, err := os.Stat(path); err != nil {
		return nil, &input.Error{Err: err}
	} else if !info.IsDir() {
		return []string{path}, nil
	}
	entries, err := listVisibleEntries(path)
	if err != nil {
		return nil, err
	}
	var paths []string
	firstTimes := map[string]int64{}
	for _, entry := range entries {
		if !entry.Mode().IsRegular() || entry.Size() == 0 {
			continue
		}
		filePath := filepath.Join(path, entry.Name())
		reader, err := OpenFile(filePath)
		if errors.Is(err, errNotCapture) && !strings.Contains(strings.ToLower(entry.Name()), ".pcap") {
			continue
		} else if err != nil {
			return nil, err
		}
		first, _ := reader.Next() // the caller meets any error when it reads the file
		reader.Close()
		paths, firstTimes[filePath] = append(paths, filePath), first.Time
	}
	slices.SortStableFunc(paths, func(a, b string) int { return cmp.Compare(firstTimes[a], firstTimes[b]) })
	return paths, nil
}

// listVisibleEntries returns the entries of a directory, sorted by name, following symbolic links.
func listVisibleEntries(path string) ([]os.FileInfo, error) {
	entries, err := os.ReadDir(path)
	if err != nil {
		return nil, &input.Error{Err: err}
	}
	var visible []os.FileInfo
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), ".") {
			continue
		}
		info, err := os.Stat(filepath.Join(path, entry.Name()))
		if err != nil {
			return nil, &input.Error{Err: err}
		}
		visible = append(visible, info)
	}
	return visible, nil
}

// flowExtent is the sequence numbers and times that one TCP flow spans in some packets.
type flowExtent struct {
	firstSequence, nextSequence uint32
	firstTime, lastTime         int64
	hasSYN                      bool
}

// areContiguous reports whether the time between two consecutive files was captured. It was not if a
// TCP flow skips sequence numbers across it, and it makes up at least half of the time in which that
// flow was unseen. The second condition tells an absent file from ordinary tap loss near the rotation.
func areContiguous(earlier, later *fileIndex) (bool, error) {
	tail, tailError := new(chunkReader).readChunks(earlier.chunks[max(0, len(earlier.chunks)-boundaryChunkCount):], earlier.covered)
	head, headError := new(chunkReader).readChunks(later.chunks[:min(len(later.chunks), boundaryChunkCount)], later.covered)
	if err := cmp.Or(tailError, headError); err != nil {
		return false, err
	}
	interval := later.covered.Start - earlier.covered.End
	extentsBefore := measureFlows(tail)
	for flow, after := range measureFlows(head) {
		before, found := extentsBefore[flow]
		// A keep-alive probe carries the sequence number before the next one.
		hasSkipped := found && !after.hasSYN && int32(after.firstSequence-before.nextSequence) > 1
		if hasSkipped && interval >= (after.firstTime-before.lastTime)/2 {
			return false, nil
		}
	}
	return true, nil
}

func measureFlows(frames []Packet) map[packet.Flow]*flowExtent {
	extents := map[packet.Flow]*flowExtent{}
	var parser packet.Parser
	var parsed packet.Packet
	for index := range frames {
		if !parser.Parse(&frames[index], &parsed) || parsed.Protocol != packet.TCP || parsed.Unreachable || parsed.Flags&packet.RST != 0 {
			continue
		}
		nextSequence := parsed.Sequence + uint32(len(parsed.Payload)+parsed.CutLength)
		extent := extents[parsed.Flow]
		if extent == nil {
			extent = &flowExtent{firstSequence: parsed.Sequence, nextSequence: nextSequence, firstTime: frames[index].Time}
			extents[parsed.Flow] = extent
		}
		isSYN := parsed.Flags&packet.SYN != 0
		if int32(parsed.Sequence-extent.firstSequence) < 0 {
			extent.firstSequence = parsed.Sequence
		}
		if isSYN || int32(nextSequence-extent.nextSequence) > 0 {
			extent.nextSequence = nextSequence
		}
		extent.lastTime, extent.hasSYN = frames[index].Time, extent.hasSYN || isSYN
	}
	return extents
}
