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
		samples = append(samples, Sample{host, first + timeline.Tile(start), first + timeline.Tile(last)})
	}
	return samples
}
