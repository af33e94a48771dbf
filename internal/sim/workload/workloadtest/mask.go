package workloadtest

import (
	"context"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/packet"
)

// MaskedSource is Source without the packets of Masked, which it reports as missing.
type MaskedSource struct {
	capture.Source
	Masked timeline.Missing
}

// ReadWindow implements capture.Source.
func (s MaskedSource) ReadWindow(ctx context.Context, host string, span timeline.Range) (capture.Window, error) {
	window, err := s.Source.ReadWindow(ctx, host, span)
	masked := s.Masked
	if masked.Range = masked.Intersect(span); err != nil || host != masked.Host || masked.IsEmpty() {
		return window, err
	}
	missing := []timeline.Missing{masked}
	for _, absent := range window.Missing {
		for _, absent.Range = range timeline.SubtractRanges([]timeline.Range{absent.Range}, []timeline.Range{masked.Range}) {
			missing = append(missing, absent)
		}
	}
	frames, err := window.ReadFrames()
	frames = slices.DeleteFunc(slices.Clone(frames), func(frame capture.Packet) bool { return masked.Contains(frame.Time) })
	return capture.Window{Frames: packet.Frames(frames), Missing: timeline.NormalizeMissing(missing)}, err
}
