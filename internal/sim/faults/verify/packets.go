package verify

import (
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/sim/faults/history"
)

// maxUnsealedAge is how much of its latest capture a killed agent may lose.
const maxUnsealedAge = int64(time.Second)

func (c *checker) listReplayed(host string) (packets []history.Packet) {
	for _, replay := range c.Replays {
		if replay.Host == host {
			packets = append(packets, replay.Packets...)
		}
	}
	return packets
}

// getArrival returns the range in which the kernel timestamped a packet.
func getArrival(packet history.Packet) timeline.Range {
	return timeline.Range{Start: packet.Time, End: packet.Time + packet.Duration + 1}
}

func containsArrival(ranges []timeline.Range, packet history.Packet) bool {
	return slices.ContainsFunc(ranges, func(span timeline.Range) bool {
		return span.Intersect(getArrival(packet)) == getArrival(packet)
	})
}

// checkCapture compares the segments of host with the frames that were written to its interface.
func (c *checker) checkCapture(host string) {
	replayed := c.listReplayed(host)
	if len(replayed) == 0 {
		return
	}
	c.report.Counts["packets replayed"] += len(replayed)
	for index, e := range c.byHost[host] {
		if index == 0 || c.byHost[host][index-1].Epoch != e.Epoch {
			c.checkEpochPackets(host, e.Epoch, replayed)
		}
	}
	explained := c.listRanges(host, func(e *entry) bool { return !e.Uncovered })
	for _, fault := range c.Faults {
		if fault.StopsCapture && slices.Contains(fault.Hosts, host) {
			explained = append(explained, timeline.Range{
				Start: fault.Interval.Start - maxUnsealedAge, End: fault.Interval.End,
			})
		}
	}
	explained = timeline.MergeRanges(explained)
	if index := slices.IndexFunc(replayed,
		func(packet history.Packet) bool { return !containsArrival(explained, packet) }); index >= 0 {
		c.report.AddViolation(Resend, "no segment of host %s covers %s, although its agent was capturing", host,
			formatTime(replayed[index].Time))
	}
}

// checkEpochPackets checks that the covered ranges of an epoch hold each frame once, except for as many
// as the epoch reports as dropped in them.
func (c *checker) checkEpochPackets(host string, epoch uint64, replayed []history.Packet) {
	unmatched := map[uint32][]history.Packet{}
	for _, packet := range replayed {
		unmatched[packet.Checksum] = append(unmatched[packet.Checksum], packet)
	}
	isCovered := func(e *entry) bool { return e.Epoch == epoch && !e.Uncovered }
	dropCount := 0
	for _, e := range c.byHost[host] {
		if isCovered(e) {
			dropCount += int(e.DropCount)
			c.matchPackets(e, unmatched)
		}
	}
	covered := c.listRanges(host, isCovered)
	lost := slices.DeleteFunc(slices.Clone(replayed), func(packet history.Packet) bool {
		return !slices.Contains(unmatched[packet.Checksum], packet) || !containsArrival(covered, packet)
	})
	if len(lost) > dropCount {
		c.report.AddViolation(SilentLoss,
			"epoch %016x of host %s lacks %d packets of its covered ranges, the first at %s, and reports %d drops",
			epoch, host, len(lost), formatTime(lost[0].Time), dropCount)
	}
}

// matchPackets removes the packets of e from unmatched.
func (c *checker) matchPackets(e *entry, unmatched map[uint32][]history.Packet) {
	for _, frame := range e.packets {
		checksum := history.HashPacket(frame.Data)
		index := slices.IndexFunc(unmatched[checksum], func(packet history.Packet) bool {
			return getArrival(packet).Contains(frame.Time)
		})
		if index < 0 {
			c.report.AddViolation(Duplicate, "%v has a packet at %s that is a duplicate or was never sent", e,
				formatTime(frame.Time))
		} else {
			unmatched[checksum] = slices.Delete(unmatched[checksum], index, index+1)
		}
	}
}
