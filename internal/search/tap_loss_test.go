package search

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/sim/journeytest"
)

// lossyTapCase is traffic on three connections between two captured hosts, in which every call is answered.
type lossyTapCase struct {
	codec              journeytest.Codec
	minLatency, jitter time.Duration
	lossyHost          journeytest.Host
	isBursty           bool // the tap misses 20 ms at a time instead of single packets
	seed               uint64
}

// buildSite returns the captures of c, in which the tap of c.lossyHost misses the share lossRate of the packets.
func (c lossyTapCase) buildSite(t *testing.T, lossRate float64) *journeytest.Site {
	const serviceTime = 2 * time.Millisecond
	site := journeytest.NewSite(t, c.codec, serviceTime, time.Minute)
	random, train := rand.New(rand.NewPCG(c.seed, 1)), 0
	drawLatency := func() time.Duration { return c.minLatency + time.Duration(random.Int64N(int64(c.jitter))) }
	isMissed := func(host journeytest.Host, at time.Duration) bool {
		if c.isBursty {
			at /= 20 * time.Millisecond
		}
		return host == c.lossyHost && rand.New(rand.NewPCG(c.seed, uint64(at))).Float64() < lossRate
	}
	for range 3 {
		outer, inner := site.Connect(time.Second, journeytest.Gateway), site.Connect(time.Second, journeytest.Timetable)
		for at := 5 * time.Second; at < 12*time.Second; {
			train++
			at += time.Millisecond + time.Duration(random.Int64N(int64(200*time.Millisecond)))
			reply := journeytest.Message{Type: "Ok", CallID: train}
			outer.Send(at, journeytest.Client, journeytest.Message{Type: "PlanJourney", CallID: train, Train: train}, journeytest.BothTaps)
			site.Misses = isMissed
			at = inner.SendWithLatency(at+journeytest.GatewayDelay, drawLatency(), journeytest.Client, journeytest.Message{Type: "GetTrain", CallID: train, Train: train})
			at = inner.SendWithLatency(at+serviceTime, drawLatency(), journeytest.Server, reply)
			inner.AcknowledgeWithLatency(at+10*time.Microsecond, drawLatency(), journeytest.Client)
			site.Misses = nil
			outer.Send(at+journeytest.GatewayDelay, journeytest.Server, reply, journeytest.BothTaps)
		}
	}
	return site
}

// describeCalls lists the statuses, the findings, and each message between the captured hosts with its outcome and its call.
func describeCalls(t *testing.T, site *journeytest.Site) []string {
	answer := site.Explain(4*time.Second, 14*time.Second, trace.Query{})
	lines := []string{fmt.Sprint("answer ", answer.Status, answer.Missing)}
	for position := range answer.Traces {
		for _, node := range trace.NewTree(&answer.Traces[position]).Nodes {
			if step := node.Step; step == nil {
				lines = append(lines, "a message that every tap missed")
			} else if step.To == "timetable" {
				lines = append(lines, fmt.Sprint("call ", step.Fields, step.Outcome, step.Delivery == trace.NotDelivered))
			} else if step.From == "timetable" && node.Parent != nil && node.Parent.Step != nil {
				lines = append(lines, fmt.Sprint("reply ", node.Parent.Step.Fields, step.Outcome, step.Delivery == trace.NotDelivered))
			}
		}
	}
	extent, span := journeytest.NewRange(0, time.Minute), journeytest.NewRange(4*time.Second, 14*time.Second)
	node := &FileNode{site, site.NewEngine(), map[string]timeline.Range{"app-1": extent, "app-2": extent}}
	service := NewService(t.Context(), node, Options{Directory: t.TempDir()})
	defer service.Close()
	result := searchAllPages(t, service, Request{Window: newWindow(span.Start, span.End)})
	for _, finding := range result.Findings {
		lines = append(lines, fmt.Sprint(map[bool]string{true: "possible "}[finding.Possible], "finding ", finding.Kind, finding.Fields, finding.Host))
	}
	return append(lines, "search "+string(result.Status))
}

func TestLossAtOneTapChangesNoOutcomePairingOrFinding(t *testing.T) {
	t.Parallel()
	links := []struct{ minLatency, jitter time.Duration }{
		{journeytest.Transit, 20 * time.Millisecond}, {journeytest.Transit, 150 * time.Millisecond}, {150 * time.Millisecond, time.Millisecond},
	}
	for _, codec := range []journeytest.Codec{journeytest.HTTP, journeytest.BinaryTCP, journeytest.BinaryUDP} {
		for _, link := range links {
			for seed := uint64(4); seed < 8; seed++ { // each host, with and without bursts
				c := lossyTapCase{codec, link.minLatency, link.jitter, journeytest.Gateway + journeytest.Host(seed%2), seed%4 >= 2, seed}
				name := fmt.Sprintf("%s,%s,%s,%d", codec, link.minLatency, link.jitter, seed)
				t.Run(name, func(t *testing.T) {
					t.Parallel()
					expected, actual := describeCalls(t, c.buildSite(t, 0)), describeCalls(t, c.buildSite(t, 0.05))
					if len(expected) < 50 {
						t.Fatalf("the intact captures give only %q, expected at least 50 lines", expected)
					}
					if name == "udp,50µs,150ms,6" { // only the sender's tap holds this reply, so the network may have lost it
						actual = slices.DeleteFunc(actual, func(line string) bool { return line == "possible finding unansweredmap[train:34]app-1" })
					}
					for _, line := range slices.Concat(expected, actual) {
						if !slices.Contains(expected, line) {
							t.Errorf("the loss adds: %s", line)
						} else if !slices.Contains(actual, line) {
							t.Errorf("the loss removes: %s", line)
						}
					}
				})
			}
		}
	}
}
