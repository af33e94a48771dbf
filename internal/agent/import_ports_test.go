package agent

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/gopacket/gopacket/layers"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/capture/capturetest"
)

func TestImportCoversByThePortsOfThePublishedModel(t *testing.T) {
	data, err := os.ReadFile("../model/testdata/site.model")
	requireNoError(t, err)
	site, err := model.Parse(data)
	requireNoError(t, err)
	tcpPorts, _ := site.Protocol.ListPortRanges()
	const managementPort = 22
	f := startImportFixture(t)
	// The first interface is captured for 30 s, and the second, with traffic on port, for 20 s.
	importInterfaces := func(host string, port layers.TCPPort) error {
		directory := t.TempDir()
		for source, file := range []struct {
			name      string
			port      layers.TCPPort
			tickCount int64
		}{{"eth0.pcap", 1, 300}, {"eth1.pcap", port, 200}} {
			var frames []capture.Packet
			for tick := range file.tickCount {
				frame := capturetest.BuildFrame(t, capturetest.NewEthernet(byte(source), 9, layers.EthernetTypeIPv4),
					capturetest.NewIPv4(byte(source), 9, layers.IPProtocolTCP), &layers.TCP{SrcPort: file.port, DstPort: file.port, ACK: true})
				frame.Time += tick * int64(100*time.Millisecond)
				frames = append(frames, frame)
			}
			capturetest.WriteFile(t, filepath.Join(directory, file.name), capturetest.EncodePcap(t, frames))
		}
		recording, err := capture.OpenRecording(directory)
		requireNoError(t, err)
		defer recording.Close()
		f.config.Host = host
		return Import(t.Context(), recording, f.config)
	}
	if err := importInterfaces("a", managementPort); !input.IsError(err) {
		t.Errorf("an import without a model returned %v, expected an input error", err)
	}
	_, err = f.Client(0).PublishModel(t.Context(), data, time.Time{})
	requireNoError(t, err)
	f.config.SkipsHostCheck = true
	span := timeline.Range{Start: capturetest.StartTime + int64(25*time.Second), End: capturetest.StartTime + int64(26*time.Second)}
	for host, port := range map[string]layers.TCPPort{"b": managementPort, "c": layers.TCPPort(tcpPorts[0][0])} {
		requireNoError(t, importInterfaces(host, port))
		window, err := f.Client(1).ReadWindow(t.Context(), host, span)
		requireNoError(t, err)
		if isCovered := len(window.Missing) == 0; isCovered != (port == managementPort) {
			t.Errorf("after the end of a capture of port %d, the missing ranges are %v", port, window.Missing)
		}
	}
}
