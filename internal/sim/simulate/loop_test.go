package simulate

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/sim/app"
	"kilntrace/internal/sim/design"
	"kilntrace/internal/sim/loop"
)

// flowState is what a receiver knows of one directed flow.
type flowState struct {
	nextSequence uint32
	undecoded    []byte
}

// loopChecker decodes frames as the application would, and fails if a counter jumps.
type loopChecker struct {
	*testing.T
	system  *app.System
	flows   map[[2]gopacket.Flow]*flowState
	callIDs map[[2]int]map[uint16]bool // by caller and callee
}

func (c *loopChecker) checkFrame(frame []byte) {
	parsed := gopacket.NewPacket(frame, layers.LayerTypeEthernet, gopacket.Default)
	network := parsed.NetworkLayer()
	transport := parsed.TransportLayer()
	testutil.NoError(c, transport.(transportLayer).SetNetworkLayerForChecksum(network))
	if err, mismatches := parsed.VerifyChecksums(); err != nil || len(mismatches) > 0 {
		c.Fatalf("checksums of %v: %v, %v", parsed, err, mismatches)
	}
	key := [2]gopacket.Flow{network.NetworkFlow(), transport.TransportFlow()}
	if tcp, isTCP := transport.(*layers.TCP); isTCP && len(tcp.Payload) > 0 {
		if c.flows[key] == nil {
			c.flows[key] = &flowState{nextSequence: tcp.Seq}
		}
		if distance := int32(tcp.Seq - c.flows[key].nextSequence); distance > 0 || distance < -10_000 {
			c.Fatalf("flow %v jumps by %d bytes", key, distance)
		} else if distance == 0 { // not a retransmission
			c.flows[key].nextSequence += uint32(len(tcp.Payload))
			c.decodeMessages(key, c.system.Protocols[0], tcp.Payload)
		}
	} else if udp, isUDP := transport.(*layers.UDP); isUDP && udp.DstPort != layers.UDPPort(logServer.Port()) {
		c.decodeMessages(key, c.system.Protocols[1], udp.Payload)
	}
}

func (c *loopChecker) decodeMessages(key [2]gopacket.Flow, protocol *app.Protocol, payload []byte) {
	isNew := c.flows[key] == nil
	if isNew {
		c.flows[key] = &flowState{}
	}
	flow := c.flows[key]
	flow.undecoded = append(flow.undecoded, payload...)
	for {
		message, sequence, size, err := c.system.DecodeMessage(protocol, flow.undecoded)
		testutil.NoError(c, err)
		if message == nil {
			return
		}
		flow.undecoded = flow.undecoded[size:]
		if protocol.Transport == app.UDP {
			if !isNew && uint32(sequence) != flow.nextSequence {
				c.Fatalf("flow %v has sequence %d, expected %d", key, sequence, flow.nextSequence)
			}
			isNew, flow.nextSequence = false, uint32(sequence)+1
		}
		c.recordCallID(message)
	}
}

func (c *loopChecker) recordCallID(message *app.Message) {
	pair, id := [2]int{message.From, message.To}, uint16(message.CallID)
	switch message.Type.Kind {
	case app.KindCall:
		if c.callIDs[pair] == nil {
			c.callIDs[pair] = map[uint16]bool{}
		}
		if c.callIDs[pair][id] {
			c.Fatalf("components %v repeat the call id %d", pair, id)
		}
		c.callIDs[pair][id] = true
	case app.KindReply:
		if !c.callIDs[[2]int{message.To, message.From}][id] {
			c.Fatalf("components %v: a reply has the unknown call id %d", pair, id)
		}
	}
}

func TestLoopContinuesEveryCounter(t *testing.T) {
	system := design.NewSignalling(design.Parameters{ServiceScale: 0.1}).Deploy(design.MinHostCount, rand.New(rand.NewPCG(1, 1)))
	for index := range system.Sources {
		system.Sources[index].Rate = 300
	}
	testutil.NoError(t, system.Compile())
	directory := t.TempDir()
	_, err := Run(t.Context(), system, Config{Seed: 1, Span: timeline.Range{Start: 1e9, End: 2e9}, CaptureDirectory: directory, Loop: true})
	testutil.NoError(t, err)
	manifest, err := loop.LoadManifest(directory)
	testutil.NoError(t, err)
	start := time.Unix(5000, 0)
	reader, err := manifest.OpenReader(directory, manifest.Hosts[0], start)
	testutil.NoError(t, err)
	defer reader.Close()

	c := &loopChecker{T: t, system: system, flows: map[[2]gopacket.Flow]*flowState{}, callIDs: map[[2]int]map[uint16]bool{}}
	for previousTime := start.UnixNano(); ; {
		frame, rawTime, err := reader.AppendFrame(nil, start.Add(3*manifest.Period).UnixNano())
		testutil.NoError(t, err)
		if frame == nil {
			break
		}
		if rawTime < previousTime {
			t.Fatalf("time %d follows %d", rawTime, previousTime)
		}
		previousTime = rawTime
		c.checkFrame(frame)
	}
	callCount := 0
	for pair, ids := range c.callIDs {
		firstCount := 0
		for id := range ids {
			if !ids[id-1] {
				firstCount++
			}
		}
		callCount += len(ids)
		if firstCount != 1 {
			t.Errorf("the call ids of components %v form %d ranges", pair, firstCount)
		}
	}
	if callCount < 3000 {
		t.Errorf("checked only %d calls", callCount)
	}
}
