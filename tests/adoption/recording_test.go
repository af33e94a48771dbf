package adoption

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"net/netip"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/capture/capturetest"
	"kilntrace/internal/packets/packet"
)

// cacheClass has no spans of its own, and speaks no HTTP.
const cacheClass = "Cache"

type object = map[string]any

func encodeAttributes(pairs ...string) (attributes []object) {
	for index := 0; index < len(pairs); index += 2 {
		attributes = append(attributes, object{"key": pairs[index], "value": object{"stringValue": pairs[index+1]}})
	}
	return attributes
}

// encodeSpans returns the OTLP spans of the components whose class is not in untraced. The others pass the trace context on.
func (e *execution) encodeSpans(t *testing.T, untraced ...string) []byte {
	const serverKind, clientKind = 2, 3
	var resources []object
	var addSpans func(a *activation, parent string)
	addSpans = func(a *activation, parent string) {
		addSpan := func(component *deployment.Component, kind int, start, end time.Duration) {
			if component.Class == cacheClass || component == &e.site.Components[0] || slices.Contains(untraced, component.Class) {
				return
			}
			span := object{
				"traceId": fmt.Sprintf("%032x", a.route+1), "spanId": fmt.Sprintf("%016x", len(resources)+1), "parentSpanId": parent,
				"name": a.name, "kind": kind, "startTimeUnixNano": fmt.Sprint(int64(start)), "endTimeUnixNano": fmt.Sprint(int64(end)),
				"attributes": encodeAttributes("http.request.method", "GET", "url.path", fmt.Sprintf("/%s/%d", a.name, a.route),
					"http.response.status_code", strconv.Itoa(a.status), "server.address", a.component.Name),
			}
			if a.component.Class == cacheClass {
				span["attributes"] = encodeAttributes("db.system", "redis", "server.address", a.component.Name)
			}
			if a.status != statusOK {
				span["status"] = object{"code": 2}
			}
			parent = span["spanId"].(string)
			resources = append(resources, object{
				"resource": object{"attributes": encodeAttributes(
					"service.name", component.Name, "host.name", component.Host, "service.version", component.Release,
				)},
				"scopeSpans": []object{{"spans": []object{span}}},
			})
		}
		addSpan(a.caller, clientKind, a.sendTime, a.replyTime+a.getTransit())
		addSpan(a.component, serverKind, a.sendTime+a.getTransit(), a.replyTime)
		for _, call := range a.calls {
			addSpans(call, parent)
		}
	}
	for _, request := range e.requests {
		addSpans(request, "")
	}
	data, err := json.Marshal(object{"resourceSpans": resources})
	testutil.NoError(t, err)
	return data
}

// connection is a TCP connection of a pool. Its arrays are indexed by 0 for the client and 1 for the server.
type connection struct {
	hosts     [2]string
	endpoints [2]netip.AddrPort
	sequences [2]uint32
	idleTime  time.Duration
}

// recorder holds the frames of each host.
type recorder struct {
	t               *testing.T
	frames          map[string][]packet.Frame
	pools           map[[2]*deployment.Component][]*connection
	connectionCount int
}

func (r *recorder) addSegment(c *connection, side int, at time.Duration, payload string) {
	source, destination := c.endpoints[side], c.endpoints[1-side]
	from, to := source.Addr().As4()[3], destination.Addr().As4()[3]
	frame := capturetest.BuildFrame(r.t, capturetest.NewEthernet(from, to, layers.EthernetTypeIPv4),
		capturetest.NewIPv4(from, to, layers.IPProtocolTCP), &layers.TCP{
			SrcPort: layers.TCPPort(source.Port()), DstPort: layers.TCPPort(destination.Port()),
			Seq: c.sequences[side], Ack: c.sequences[1-side], ACK: true, PSH: payload != "", Window: 502,
		}, gopacket.Payload(payload))
	c.sequences[side] += uint32(len(payload))
	for index, host := range [...]string{c.hosts[side], c.hosts[1-side]} {
		frame.Time = int64(at + time.Duration(index)*remoteTransit)
		r.frames[host] = append(r.frames[host], frame)
	}
	if payload != "" {
		r.addSegment(c, 1-side, at+remoteTransit+time.Microsecond, "")
	}
}

func (r *recorder) acquireConnection(a *activation) *connection {
	key := [2]*deployment.Component{a.caller, a.component}
	if index := slices.IndexFunc(r.pools[key], func(c *connection) bool { return c.idleTime < a.sendTime }); index >= 0 {
		return r.pools[key][index]
	}
	r.connectionCount++
	c := &connection{hosts: [2]string{a.caller.Host, a.component.Host}, sequences: [2]uint32{a.random.Uint32(), a.random.Uint32()}}
	for side, port := range [...]uint16{uint16(40000 + r.connectionCount), a.component.Ports[0]} {
		host, _ := a.site.FindHost(c.hosts[side])
		c.endpoints[side] = netip.AddrPortFrom(a.site.Hosts[host].Addresses[0], port)
	}
	r.pools[key] = append(r.pools[key], c)
	return c
}

// writeCaptures returns a directory with the capture of each host, from 0 to length.
func (e *execution) writeCaptures(t *testing.T, length time.Duration) (directory string) {
	var calls []*activation
	for _, request := range e.requests {
		request.visitActivations(func(a *activation) { calls = append(calls, a) })
	}
	slices.SortFunc(calls, func(a, b *activation) int { return cmp.Compare(a.sendTime, b.sendTime) })
	r := recorder{t: t, frames: map[string][]packet.Frame{}, pools: map[[2]*deployment.Component][]*connection{}}
	for _, a := range slices.DeleteFunc(calls, (*activation).isHidden) {
		request := fmt.Sprintf("GET /%s/%d HTTP/1.1\r\nHost: site\r\n\r\n", a.name, a.route)
		response := fmt.Sprintf("HTTP/1.1 %d Status\r\nContent-Length: 2\r\n\r\n{}", a.status)
		if a.component.Class == cacheClass {
			request, response = "*2\r\n$3\r\nGET\r\n$5\r\nroute\r\n", "$2\r\nok\r\n"
		}
		c := r.acquireConnection(a)
		r.addSegment(c, 0, a.sendTime+stackDelay, request)
		r.addSegment(c, 1, a.replyTime+stackDelay, response)
		c.idleTime = a.replyTime + 2*a.getTransit()
	}
	directory = t.TempDir()
	for _, host := range e.site.Hosts[1:] {
		var content bytes.Buffer
		writer := capture.NewWriter(&content)
		capture.SortPackets(r.frames[host.Name])
		for _, frame := range r.frames[host.Name] {
			writer.WritePacket("eth0", frame, "")
		}
		writer.WriteStatistics("eth0", timeline.Range{Start: int64(startTime), End: int64(startTime + length)}, 0)
		testutil.NoError(t, writer.Flush())
		capturetest.WriteFile(t, filepath.Join(directory, host.Name+".pcapng"), content.Bytes())
	}
	return directory
}
