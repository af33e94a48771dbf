package replay

import (
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model"
	"kilntrace/internal/packets/capture"
)

// replayCaptureDirectory replays the capture files in directory, so that the earliest of them starts at c.Start.
func (c *Config) replayCaptureDirectory(ctx context.Context, directory string) (Report, error) {
	captures, err := c.openCaptures(directory)
	if err != nil {
		return Report{}, err
	}
	defer captures.Close()
	extents, err := captures.ReadExtents(ctx, captures.Hosts())
	if err != nil {
		return Report{}, err
	} else if len(extents) == 0 {
		return Report{}, input.Errorf("%s holds neither a looped workload nor a capture of a host", directory)
	}
	origin := int64(math.MaxInt64)
	for host, extent := range extents {
		origin = min(origin, extent.Start)
		if recording, err := captures.Recording(host); err == nil && c.ModelPath == "" && recording.DependsOnDescribedPorts() {
			return Report{}, input.Errorf("the captures of the interfaces of host %q start or end at different times, and only a model "+
				"tells whether the shorter one has its protocols; pass --model", host)
		}
	}
	return PlayCaptures(ctx, *c, captures, origin)
}

func (c *Config) openCaptures(directory string) (*capture.Directory, error) {
	if c.ModelPath == "" {
		return capture.OpenDirectory(directory)
	}
	loaded, err := model.Load(c.ModelPath)
	if err != nil {
		return nil, err
	}
	return loaded.OpenCaptures(directory)
}

// PlayCaptures replays captures once, so that their time origin happens at config.Start. The agent of each host stops
// at the end of its capture.
func PlayCaptures(ctx context.Context, config Config, captures *capture.Directory, origin int64) (Report, error) {
	extents, err := captures.ReadExtents(ctx, captures.Hosts())
	if err != nil {
		return Report{}, err
	}
	shift := config.Start.UnixNano() - origin
	report, err := config.runAgents(ctx, source{
		hosts: slices.Sorted(maps.Keys(extents)),
		getDuration: func(host string) time.Duration {
			duration := time.Duration(extents[host].End - origin)
			if config.Duration > 0 {
				return min(duration, config.Duration)
			}
			return duration
		},
		openReader: func(host string) (batchReader, error) {
			now := time.Now().UnixNano() - shift
			gaps, err := captures.ListUncovered(ctx, host, timeline.Range{Start: now, End: extents[host].End + int64(time.Hour)})
			return &captureReader{ctx: ctx, captures: captures, host: host, shift: shift, position: now, gaps: gaps}, err
		},
	})
	report.TimeShift = time.Duration(shift)
	return report, err
}

// captureReader is a batchReader of the capture files of one host, with shift added to their times.
type captureReader struct {
	ctx      context.Context
	captures *capture.Directory
	host     string
	shift    int64
	position int64              // the end of the previous batch, without shift
	gaps     []timeline.Missing // the time after position that the files do not cover
}

// readBatch reports each gap as a buffer overflow, so that the agent does not store it as idle time.
func (r *captureReader) readBatch(end int64) (capture.Batch, error) {
	batch := capture.Batch{Watermark: end}
	span := timeline.Range{Start: r.position, End: end - r.shift}
	if span.IsEmpty() {
		return batch, nil
	}
	window, err := r.captures.ReadWindow(context.WithoutCancel(r.ctx), r.host, span)
	if err != nil {
		return capture.Batch{}, err
	}
	frames, err := window.ReadFrames()
	if err != nil {
		return capture.Batch{}, err
	}
	batch.Packets = slices.Clone(frames)
	for index := range batch.Packets {
		batch.Packets[index].Time += r.shift
	}
	for ; len(r.gaps) > 0 && r.gaps[0].Start < span.End; r.gaps = r.gaps[1:] {
		r.addDrop(&batch.Drop, capture.Drop{Range: r.gaps[0].Range, Count: 1})
	}
	for _, drop := range window.Drops {
		if span.Contains(drop.Start) { // the following windows repeat it
			r.addDrop(&batch.IsolatedDrop, drop)
		}
	}
	r.position = span.End
	return batch, nil
}

func (r *captureReader) addDrop(total *capture.Drop, drop capture.Drop) {
	total.Range = total.Hull(timeline.Range{Start: drop.Start + r.shift, End: drop.End + r.shift})
	total.Count += drop.Count
}

// Close does nothing, since the hosts share the capture directory.
func (r *captureReader) Close() error { return nil }
