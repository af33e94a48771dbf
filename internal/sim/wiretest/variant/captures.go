package variant

import (
	"context"
	"slices"
	"sort"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/packet"
	"kilntrace/internal/sim/wiretest/execution"
)

const (
	// epoch is the start of an execution without a grid shift, in Unix nanoseconds. It is a multiple of gridPeriod.
	epoch = int64(1_800_000_000e9)
	// coverageMargin is the time that the captures cover before the first packet and after the last.
	coverageMargin = 200 * time.Second
	// windowMargin exceeds the offset of any clock.
	windowMargin = time.Second
)

// Captures is the captures of a Variant. It implements capture.Source.
type Captures struct {
	Variant
	// Held has, by packet index, what the taps of its sender and its receiver hold.
	Held [][2]Copies

	activity execution.Period // from the first packet to the last
	frames   [execution.HostCount][]packet.Frame
}

// The indexes into an element of Captures.Held.
const (
	AtSender = iota
	AtReceiver
)

// Copies is what one tap holds of one packet.
type Copies struct {
	Times    []int64 // raw
	IsMissed bool    // a copy passed the tap, and is not in the capture
}

// ApplyVariant returns the captures of recorded under v.
func ApplyVariant(recorded *execution.Execution, v Variant) *Captures {
	c := &Captures{Variant: v, Held: make([][2]Copies, len(recorded.Packets))}
	isLost := make([][2]bool, len(recorded.Packets))
	for _, loss := range v.Losses {
		isLost[loss.Packet] = [2]bool{isLost[loss.Packet][AtSender] || loss.AtSender, isLost[loss.Packet][AtReceiver] || loss.AtReceiver}
	}
	for index, sent := range recorded.Packets {
		c.Held[index][AtSender] = c.addFrames(sent.From, sent.Frame, []time.Duration{sent.SendTime}, isLost[index][AtSender])
		c.Held[index][AtReceiver] = c.addFrames(sent.To, sent.Frame, sent.ReceiveTimes, isLost[index][AtReceiver])
	}
	for _, frames := range c.frames {
		capture.SortPackets(frames)
	}
	return c
}

func (c *Captures) addFrames(host execution.Host, data []byte, times []time.Duration, isLost bool) (copies Copies) {
	tap := &c.Taps[host]
	for _, at := range times {
		c.activity = execution.Period{Start: min(c.activity.Start, at), End: max(c.activity.End, at)}
		for _, at := range slices.Compact([]time.Duration{at, at + tap.CopyDelay}) {
			switch rawTime := c.GetRawTime(host, at); {
			case !c.HasTap(host):
			case isLost || tap.Burst.Contains(at) || c.getMissingRange(host).Contains(rawTime):
				copies.IsMissed = true
			default:
				copies.Times = append(copies.Times, rawTime)
				c.frames[host] = append(c.frames[host], newFrame(rawTime, data))
			}
		}
	}
	return copies
}

func newFrame(rawTime int64, data []byte) packet.Frame {
	return packet.Frame{Time: rawTime, Data: data, Length: uint32(len(data)), LinkType: packet.LinkEthernet}
}

// HasTap reports whether host is captured.
func (v Variant) HasTap(host execution.Host) bool {
	return host != execution.Client || !v.IsClientUncaptured
}

// GetRawTime returns what the clock of host shows at a time of the execution.
func (c *Captures) GetRawTime(host execution.Host, at time.Duration) int64 {
	tap := &c.Taps[host]
	if at >= tap.StepTime {
		at += tap.StepSize
	}
	return epoch + int64(c.GridShift+tap.Skew+at)
}

func (c *Captures) convertPeriod(host execution.Host, period execution.Period) timeline.Range {
	start := c.GetRawTime(host, period.Start)
	return timeline.Range{Start: start, End: start + int64(period.End-period.Start)}
}

func (c *Captures) getMissingRange(host execution.Host) timeline.Range {
	return c.convertPeriod(host, c.Taps[host].Missing)
}

func (c *Captures) extendActivity(margin time.Duration) timeline.Range {
	return timeline.Range{Start: epoch + int64(c.GridShift+c.activity.Start-margin), End: epoch + int64(c.GridShift+c.activity.End+margin)}
}

// GetQueryWindow returns a range that holds every packet of the execution on every clock.
func (c *Captures) GetQueryWindow() timeline.Range { return c.extendActivity(windowMargin) }

// GetExtent returns the range from the start of the captures to their end.
func (c *Captures) GetExtent() timeline.Range { return c.extendActivity(coverageMargin) }

// ListCovered returns the ranges that the capture of host covers.
func (c *Captures) ListCovered(host execution.Host) []timeline.Range {
	if missing := c.getMissingRange(host); missing.Start < missing.End {
		return timeline.SubtractRanges([]timeline.Range{c.GetExtent()}, []timeline.Range{missing})
	}
	return []timeline.Range{c.GetExtent()}
}

// ReadWindow implements capture.Source.
func (c *Captures) ReadWindow(_ context.Context, name string, span timeline.Range) (window capture.Window, err error) {
	host := execution.FindHost(name)
	frames := c.frames[host]
	findFrame := func(rawTime int64) int {
		return sort.Search(len(frames), func(index int) bool { return frames[index].Time >= rawTime })
	}
	frames = c.appendNoise(slices.Clone(frames[findFrame(span.Start):findFrame(span.End)]), host, span)
	capture.SortPackets(frames)
	window.Frames = packet.Frames(frames)
	for _, uncovered := range timeline.SubtractRanges([]timeline.Range{span}, c.ListCovered(host)) {
		window.Missing = append(window.Missing, timeline.Missing{Host: name, Range: uncovered, Reason: timeline.NotCaptured})
	}
	if covered := c.ListCovered(host); len(covered) > 0 {
		window.Missing = timeline.MarkHoles(window.Missing, covered[0].Hull(covered[len(covered)-1]))
	}
	return window, nil
}
