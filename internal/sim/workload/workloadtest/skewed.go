package workloadtest

import (
	"cmp"
	"context"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/packet"
)

// ShiftClocks returns source with the clocks of hosts ahead by skew nanoseconds.
func ShiftClocks(source capture.Source, hosts []string, skew int64) capture.Source {
	return skewedSource{source, hosts, skew}
}

// skewedSource adds skew to the clocks of hosts.
type skewedSource struct {
	capture.Source
	hosts []string
	skew  int64
}

func (s skewedSource) ReadWindow(ctx context.Context, host string, span timeline.Range) (capture.Window, error) {
	if !slices.Contains(s.hosts, host) {
		return s.Source.ReadWindow(ctx, host, span)
	}
	window, err := s.Source.ReadWindow(ctx, host, timeline.Range{Start: span.Start - s.skew, End: span.End - s.skew})
	frames, readErr := window.ReadFrames()
	frames = slices.Clone(frames)
	for index := range frames {
		frames[index].Time += s.skew
	}
	skewed := capture.Window{Frames: packet.Frames(frames), Missing: slices.Clone(window.Missing)}
	for index := range skewed.Missing {
		skewed.Missing[index].Start += s.skew
		skewed.Missing[index].End += s.skew
	}
	return skewed, cmp.Or(err, readErr)
}
