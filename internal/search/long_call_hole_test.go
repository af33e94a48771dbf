package search

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/packets/packet"
	. "kilntrace/internal/sim/journeytest"
)

const (
	longCallStart = 10020 * time.Millisecond
	longCallEnd   = longCallStart + 12*time.Second
)

// newLongCallSite returns a site with one journey from longCallStart to longCallEnd, and short ones before and after it.
func newLongCallSite(t *testing.T, codec Codec, ending string) *Site {
	site := NewSite(t, codec, 2*time.Millisecond, 70*time.Second)
	AddJourneys(site.Connect(time.Second, Gateway), site.Connect(time.Second, Timetable),
		Journey{Time: 2 * time.Second, ServiceTime: 2 * time.Millisecond, Train: 1}, Journey{Time: 28 * time.Second, ServiceTime: 2 * time.Millisecond, Train: 3})
	outer, inner := site.Connect(5*time.Second, Gateway), site.Connect(5*time.Second, Timetable)
	outer.Send(longCallStart, Client, Message{Type: "PlanJourney", CallID: 2, Train: 2}, BothTaps)
	inner.Send(longCallStart+GatewayDelay, Client, Message{Type: "GetTrain", CallID: 2, Train: 2}, BothTaps)
	outerType := "ServerError"
	switch ending {
	case "reply":
		outerType = "Ok"
		inner.Send(longCallEnd, Server, Message{Type: "Ok", CallID: 2}, BothTaps)
	case "cut body":
		inner.SendBytes(longCallStart+3*time.Millisecond, Server, []byte("HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\nab"), BothTaps)
		inner.SendControl(longCallEnd, Server, packet.RST|packet.ACK)
	case "reset":
		inner.SendControl(longCallEnd, Server, packet.RST|packet.ACK)
	case "split reply":
		inner.SendPart(longCallStart+3*time.Millisecond, Server, Message{Type: "ServerError", CallID: 2}, 0, 10, BothTaps)
		inner.SendPart(longCallEnd, Server, Message{Type: "ServerError", CallID: 2}, 10, 16, BothTaps)
	}
	outer.Send(longCallEnd+GatewayDelay, Server, Message{Type: outerType, CallID: 2}, BothTaps)
	return site
}

func newSiteService(t *testing.T, site *Site) (*FileNode, *Service) {
	extent := NewRange(0, 70*time.Second)
	node := &FileNode{site, site.NewEngine(), map[string]timeline.Range{"app-1": extent, "app-2": extent}}
	return node, NewService(t.Context(), node, Options{Directory: t.TempDir()})
}

// comparableAnswer is the answer to an explain or a search.
type comparableAnswer struct {
	content []byte
	missing []trace.Missing
}

// collectAnswers returns, by the description of its request, each answer for the second from start on.
func collectAnswers(t *testing.T, site *Site, starts ...time.Duration) map[string]comparableAnswer {
	answers := map[string]comparableAnswer{}
	node, service := newSiteService(t, site)
	defer service.Close()
	for _, start := range starts {
		window := NewRange(start, start+time.Second)
		for name, query := range map[string]trace.Query{
			"all": {}, "failures": {Failures: true}, "failures of app-1": {Failures: true, Host: "app-1"}, "failures of app-2": {Failures: true, Host: "app-2"},
			"timetable": {Component: "timetable"},
		} {
			query.Start, query.End = trace.Time(window.Start), trace.Time(window.End)
			answer, err := node.Engine.Explain(t.Context(), query)
			if err != nil {
				t.Fatal(err)
			}
			answers[fmt.Sprintf("explain of %s at %s", name, start)] = comparableAnswer{answer.AppendJSON(nil), answer.Missing}
		}
		for _, threshold := range []time.Duration{0, time.Second} {
			result := searchAllPages(t, service, Request{Window: newWindow(window.Start, window.End), SlowerThan: threshold})
			answers[fmt.Sprintf("search slower than %s at %s", threshold, start)] = comparableAnswer{encodeFindings(t, result.Findings), result.Missing}
		}
	}
	return answers
}

func encodeFindings(t *testing.T, findings []Finding) []byte {
	data, err := json.Marshal(findings)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func TestAnswerBesideAHoleInALongCallIsUnchangedOrNamesIt(t *testing.T) {
	t.Parallel()
	const unaffectedStart = 27500 * time.Millisecond
	starts := []time.Duration{longCallStart - 500*time.Millisecond, longCallEnd - 500*time.Millisecond, unaffectedStart}
	for codec, endings := range map[Codec][]string{
		HTTP: {"reply", "reset", "cut body"}, BinaryTCP: {"reply", "reset", "split reply"}, BinaryUDP: {"reply"},
	} {
		for _, ending := range endings {
			t.Run(fmt.Sprintf("%s %s", codec, ending), func(t *testing.T) {
				t.Parallel()
				site := newLongCallSite(t, codec, ending)
				expected := collectAnswers(t, site, starts...)
				for _, host := range []Host{Gateway, Timetable} {
					for center := longCallStart; center <= longCallEnd; center += 3 * time.Second {
						for _, length := range []time.Duration{30 * time.Millisecond, time.Second} {
							site.Missing = nil
							site.RemoveRange(host, center-length/2, center+length/2, timeline.NotCaptured)
							for request, actual := range collectAnswers(t, site, starts...) {
								isNamed := slices.ContainsFunc(actual.missing, func(missing trace.Missing) bool {
									return missing.Host == host.String() && site.Missing[0].Contains(int64(missing.Start))
								})
								if len(actual.missing) > 0 && strings.HasSuffix(request, unaffectedStart.String()) || !isNamed && !bytes.Equal(actual.content, expected[request].content) {
									t.Errorf("with a hole of %s at %s in %s, the %s names %v and is\n%s\nexpected\n%s",
										length, center, host, request, actual.missing, actual.content, expected[request].content)
								}
							}
						}
					}
				}
			})
		}
	}
}

// The call is in the last tile of a slot, and the start of its response in the next one.
func TestSearchAwaitsTheEndOfAResponseThatStartsAfterItsSlot(t *testing.T) {
	t.Parallel()
	site := NewSite(t, HTTP, 2*time.Millisecond, 70*time.Second)
	outer := site.Connect(time.Second, Gateway)
	outer.Send(9900*time.Millisecond, Client, Message{Type: "PlanJourney", Train: 1}, BothTaps)
	outer.SendBytes(10050*time.Millisecond, Server, []byte("HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\nab"), BothTaps)
	outer.SendControl(30*time.Second, Server, packet.RST|packet.ACK)
	window := NewRange(8*time.Second, 9950*time.Millisecond)
	for _, test := range []struct {
		watermark time.Duration
		status    trace.Status
		total     int64
	}{{20 * time.Second, trace.Partial, 0}, {40 * time.Second, trace.Complete, 1}} {
		site.Missing = nil
		site.RemoveRange(Gateway, test.watermark, 70*time.Second, timeline.NotFlushed)
		_, service := newSiteService(t, site)
		result := searchAllPages(t, service, Request{Window: newWindow(window.Start, window.End)})
		if service.Close(); result.Status != test.status || result.Total != test.total {
			t.Errorf("at the watermark %s the search is %s with %d findings, expected %s with %d", test.watermark, result.Status, result.Total, test.status, test.total)
		}
	}
}
