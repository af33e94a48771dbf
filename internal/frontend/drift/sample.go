package drift

import (
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/deployment"
)

// maxSkippedTime bounds the search of a Sample for traffic, in nanoseconds.
const maxSkippedTime = int64(10 * time.Second)

// Sample is the first tile of Host from Tile to LastTile with traffic on the protocol's ports, or else LastTile.
type Sample struct {
	Host           deployment.HostIndex
	Tile, LastTile timeline.Tile
	Window         timeline.Range // over which the samples of Host are spread
}

// The default duration of a host's samples is maxDefaultDuration, or less so that all hosts have totalDuration.
const (
	maxDefaultDuration = 5 * time.Second
	totalDuration      = 150 * time.Second
)

// ChooseDuration returns the capture time to check on each of hostCount hosts.
func ChooseDuration(hostCount int) time.Duration {
	return min(maxDefaultDuration, totalDuration/time.Duration(max(hostCount, 1)))
}

// SelectSamples returns tiles that last about duration nanoseconds in all, spread evenly over span.
func SelectSamples(host deployment.HostIndex, span timeline.Range, duration int64) (samples []Sample) {
	if span.IsEmpty() {
		return nil
	}
	first := timeline.TileAt(span.Start)
	available := int64(timeline.TileAt(span.End-1)-first) + 1
	count := min(available, max(duration/timeline.TileLength, 1))
	for index := range count {
		start, next := (2*index+1)*available/(2*count), (2*index+3)*available/(2*count)
		last := min(next-1, available-1, start+maxSkippedTime/timeline.TileLength)
		samples = append(samples, Sample{
			Host:     host,
			Tile:     first + timeline.Tile(start),
			LastTile: first + timeline.Tile(last),
			Window:   span,
		})
	}
	return samples
}
