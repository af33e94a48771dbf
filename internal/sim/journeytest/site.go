// Package journeytest builds captures packet by packet, for tests whose truth must not come from the engine. Its site has
// three components: desk on office, which has no tap, calls gateway on app-1, which calls timetable on app-2.
package journeytest

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model"
	"kilntrace/internal/model/learn"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/packet"
)

// Host is a host of the site. Its component has the id Host+1.
type Host int

// The hosts.
const (
	Office Host = iota
	Gateway
	Timetable
)

func (h Host) String() string { return [...]string{"office", "app-1", "app-2"}[h] }

// Codec is the protocol of a site.
type Codec string

// The codecs.
const (
	HTTP      Codec = "http"
	BinaryTCP Codec = "tcp"
	BinaryUDP Codec = "udp"
)

// StartTime is the time 0 of a site, in Unix nanoseconds.
const StartTime = int64(1_800_000_000e9)

// Transit is the time from a packet's first tap to its second.
const Transit = 50 * time.Microsecond

// Site is a model and captures. It implements capture.Source. Every time is a duration since StartTime on the true clock.
type Site struct {
	Model *model.Model
	// Offsets holds, by Host, how far each clock is ahead for the packets that are added later.
	Offsets [3]time.Duration
	// Misses reports whether the tap of host misses a packet that is added later, and that passes it at time at. It may be nil.
	Misses func(host Host, at time.Duration) bool
	// Alter, unless nil, can change the frame of a packet that is added later, as the tap of host holds it.
	Alter func(host Host, at time.Duration, frame []byte)
	// Filter reports whether the tap of host passes frame, whenever that was added. It may be nil.
	Filter func(host Host, frame packet.Frame) bool
	// Missing and Drops are on the raw clocks. No two of Missing may overlap.
	Missing []timeline.Missing
	Drops   [3][]capture.Drop

	t               testing.TB
	codec           Codec
	length          time.Duration
	frames          [3][]packet.Frame
	connectionCount int
}

const deploymentText = `
hosts:
  - {name: office, addresses: ["198.51.100.1"], captured: false}
  - {name: app-1, addresses: ["198.51.100.2"]}
  - {name: app-2, addresses: ["198.51.100.3"]}
components:
  - {id: 1, name: desk, class: Desk, host: office, peers: [gateway]}
  - {id: 2, name: gateway, class: Gateway, host: app-1, peers: [timetable], ports: [8081]}
  - {id: 3, name: timetable, class: Timetable, host: app-2, peers: [], ports: [8082]}
`

const httpText = `
protocols:
  - name: web
    codec: http1
    transport: tcp
    ports: ["8081-8082"]
    messages:
      - {name: PlanJourney, kind: call, method: GET, path: "/journeys/{train}"}
      - {name: GetTrain, kind: call, method: GET, path: "/trains/{train}"}
      - {name: Ok, kind: reply, status: ["200"]}
      - {name: ServerError, kind: reply, status: ["500"], failure: true}
`

// binaryText takes the transport, and the sequence field of the header.
const binaryText = `
protocols:
  - name: bus
    codec: binary
    transport: %s
    ports: ["8081-8082"]
    byte_order: big
    magic: {offset: 0, hex: "a55a"}
    header_size: 16
    header: {length: {offset: 2, size: 1}, type: {offset: 3, size: 1}, source: {offset: 4, size: 2}, destination: {offset: 6, size: 2},
      call_id: {offset: 8, size: 4}%s}
    messages:
      - {id: 1, name: PlanJourney, kind: call, fields: [{name: train, offset: 16, size: 4}]}
      - {id: 2, name: GetTrain, kind: call, fields: [{name: train, offset: 16, size: 4}]}
      - {id: 3, name: Ok, kind: reply}
      - {id: 4, name: ServerError, kind: reply, failure: true}
      - {id: 5, name: Alarm, kind: event, failure: true, fields: [{name: train, offset: 16, size: 4}]}
`

// NewSite returns a site whose captures have the given length. In its profile, timetable takes about serviceTime.
func NewSite(t testing.TB, codec Codec, serviceTime, length time.Duration) *Site {
	return NewEditedSite(t, codec, serviceTime, length, strings.NewReplacer())
}

// NewEditedSite is NewSite with the replacements of edits in the text of its deployment.
func NewEditedSite(t testing.TB, codec Codec, serviceTime, length time.Duration, edits *strings.Replacer) *Site {
	return buildSite(t, codec, length, edits, generateProfile(codec, serviceTime))
}

func buildSite(t testing.TB, codec Codec, length time.Duration, edits *strings.Replacer, profile []byte) *Site {
	description := map[Codec]string{
		HTTP: httpText, BinaryTCP: fmt.Sprintf(binaryText, "tcp", ""),
		BinaryUDP: fmt.Sprintf(binaryText, "udp", ", sequence: {offset: 15, size: 1}"),
	}[codec]
	directory := t.TempDir()
	writeFile := func(name string, content []byte) string {
		path := filepath.Join(directory, name)
		testutil.NoError(t, os.WriteFile(path, content, 0o600))
		return path
	}
	built, _, err := learn.BuildFromFiles(learn.Files{
		Protocol: writeFile("protocol.yaml", []byte(description)), Deployment: writeFile("deployment.yaml", []byte(edits.Replace(deploymentText))),
		Profiles: []string{writeFile("profile.jsonl", profile)},
	}, model.Parameters{})
	testutil.NoError(t, err)
	site := &Site{Model: built, t: t, codec: codec, length: length}
	for at := time.Duration(0); at < length; at += 100 * time.Millisecond { // so that no tap seems interrupted
		site.addPacket(at, Gateway, Office, udpProtocol, []byte{2, 2, 2, 2, 0, 8, 0, 0}, BothTaps)
		site.addPacket(at, Timetable, Office, udpProtocol, []byte{2, 2, 2, 2, 0, 8, 0, 0}, BothTaps)
	}
	return site
}

// CaptureOffice gives the host of desk a tap.
func (s *Site) CaptureOffice() { s.Model.Deployment.Hosts[Office].Captured = nil }

func generateProfile(codec Codec, serviceTime time.Duration) []byte {
	var profile bytes.Buffer
	random, count := rand.New(rand.NewPCG(1, 1)), 0
	names, classes := [...]string{"desk", "gateway", "timetable"}, [...]string{"Desk", "Gateway", "Timetable"}
	addMessage := func(parent, kind, messageType string, from, to Host, at time.Duration, fields string) (id string) {
		count++
		id = fmt.Sprintf(`"m%d"`, count)
		fmt.Fprintf(&profile, `{"id":%s,"parent":%s,"kind":%q,"type":%q,"from":%q,"from_class":%q,"from_host":%q,"to":%q,"to_class":%q,`+
			`"to_host":%q,"send_ns":%d,"receive_ns":%d,"fields":{%s}}`+"\n", id, parent, kind, messageType,
			names[from], classes[from], from, names[to], classes[to], to, StartTime+int64(at), StartTime+int64(at+Transit), fields)
		return id
	}
	drawDelay := func(mean time.Duration) time.Duration { return mean/2 + time.Duration(random.Int64N(int64(mean))) }
	for train := range 400 {
		at, fields, outcome := time.Duration(train)*50*time.Millisecond, fmt.Sprintf(`"train":%d`, train), "Ok"
		if codec == HTTP {
			fields = fmt.Sprintf(`"train":"%d"`, train)
		}
		if train%10 == 0 {
			outcome = "ServerError"
		}
		outer := addMessage("null", "call", "PlanJourney", Office, Gateway, at, fields)
		at += drawDelay(GatewayDelay)
		inner := addMessage(outer, "call", "GetTrain", Gateway, Timetable, at, fields)
		at += drawDelay(serviceTime)
		addMessage(inner, "reply", outcome, Timetable, Gateway, at, "")
		addMessage(outer, "reply", outcome, Gateway, Office, at+drawDelay(GatewayDelay), "")
	}
	return profile.Bytes()
}

// Taps says which taps hold a packet.
type Taps int

// The values of Taps.
const (
	BothTaps Taps = iota
	SenderTap
	ReceiverTap
	NoTap
)

const (
	icmpProtocol = 1
	tcpProtocol  = 6
	udpProtocol  = 17
)

func encodeIP(from, to Host, protocol byte, body []byte) []byte {
	header := binary.BigEndian.AppendUint16([]byte{0x45, 0}, uint16(20+len(body)))
	return append(append(header, 0, 0, 0x40, 0, 64, protocol, 0, 0, 198, 51, 100, byte(from+1), 198, 51, 100, byte(to+1)), body...)
}

func (s *Site) addPacket(at time.Duration, from, to Host, protocol byte, body []byte, taps Taps) {
	data := append([]byte{2, 0, 0, 0, 0, 2, 2, 0, 0, 0, 0, 1, 8, 0}, encodeIP(from, to, protocol, body)...)
	addFrame := func(host Host, at time.Duration) {
		data := data
		if s.Alter != nil {
			data = slices.Clone(data)
			s.Alter(host, at, data)
		}
		if s.Misses == nil || !s.Misses(host, at) {
			s.frames[host] = append(s.frames[host],
				packet.Frame{Time: StartTime + int64(at+s.Offsets[host]), Data: data, Length: uint32(len(data)), LinkType: packet.LinkEthernet})
		}
	}
	if taps == BothTaps || taps == SenderTap {
		addFrame(from, at)
	}
	if taps == BothTaps || taps == ReceiverTap {
		addFrame(to, at+Transit)
	}
}

// NewRange returns the range between two times.
func NewRange(start, end time.Duration) timeline.Range {
	return timeline.Range{Start: StartTime + int64(start), End: StartTime + int64(end)}
}

// RemoveRange makes the capture of host lack the time from start to end.
func (s *Site) RemoveRange(host Host, start, end time.Duration, reason timeline.Reason) {
	s.Missing = append(s.Missing, timeline.Missing{Host: host.String(), Range: NewRange(start, end), Reason: reason})
}

// getExtent returns the hull of the time that the tap of the host with the given name has captured.
func (s *Site) getExtent(name string) (extent timeline.Range) {
	var uncaptured []timeline.Range
	for _, absent := range s.Missing {
		if absent.Host == name && absent.Reason == timeline.NotCaptured {
			uncaptured = append(uncaptured, absent.Range)
		}
	}
	for _, captured := range timeline.SubtractRanges([]timeline.Range{NewRange(0, s.length)}, timeline.MergeRanges(uncaptured)) {
		extent = extent.Hull(captured)
	}
	return extent
}

// ReadWindow implements capture.Source. NewEngine must precede it.
func (s *Site) ReadWindow(_ context.Context, name string, span timeline.Range) (capture.Window, error) {
	host := Host(slices.IndexFunc([]Host{Office, Gateway, Timetable}, func(host Host) bool { return host.String() == name }))
	if host < 0 { // a host that NewEditedSite has added, whose tap is idle
		missing := slices.DeleteFunc(slices.Clone(s.Missing), func(absent timeline.Missing) bool { return absent.Host != name })
		return capture.Window{Frames: packet.Frames(nil), Missing: missing}.Clip(span), nil
	}
	window, covered := capture.Window{Drops: s.Drops[host]}, NewRange(0, s.length)
	for _, outside := range timeline.SubtractRanges([]timeline.Range{span}, []timeline.Range{covered}) {
		window.Missing = append(window.Missing, timeline.Missing{Host: name, Range: outside, Reason: timeline.NotCaptured})
	}
	for _, missing := range s.Missing {
		if missing.Range = missing.Intersect(covered); missing.Host == name {
			window.Missing = append(window.Missing, missing)
		}
	}
	window.Missing = timeline.MarkHoles(window.Missing, s.getExtent(name))
	slices.SortFunc(window.Missing, func(a, b timeline.Missing) int { return cmp.Compare(a.Start, b.Start) })
	findFrame := func(time int64) int {
		index, _ := slices.BinarySearchFunc(s.frames[host], time, func(frame packet.Frame, time int64) int { return cmp.Compare(frame.Time, time) })
		return index
	}
	window.Frames = packet.Frames(slices.DeleteFunc(slices.Clone(s.frames[host][findFrame(span.Start):findFrame(span.End)]), func(frame packet.Frame) bool {
		return s.Filter != nil && !s.Filter(host, frame) ||
			slices.ContainsFunc(window.Missing, func(missing timeline.Missing) bool { return missing.Contains(frame.Time) })
	}))
	return window.Clip(span), nil
}

// NewEngine returns an engine for the present captures.
func (s *Site) NewEngine() *query.Engine {
	for _, frames := range s.frames {
		capture.SortPackets(frames)
	}
	engine, err := query.NewEngine(s.Model, s, query.Options{})
	testutil.NoError(s.t, err)
	return engine
}

// Explain returns the answer of a new engine to filters in the window from start to end.
func (s *Site) Explain(start, end time.Duration, filters trace.Query) *trace.Answer {
	s.t.Helper()
	filters.Start, filters.End = trace.Time(StartTime+int64(start)), trace.Time(StartTime+int64(end))
	answer, err := s.NewEngine().Explain(s.t.Context(), filters)
	testutil.NoError(s.t, err)
	return answer
}
