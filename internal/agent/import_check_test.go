package agent

import (
	"context"
	"net/netip"
	"path/filepath"
	"strings"
	"testing"

	"github.com/gopacket/gopacket/layers"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/capture/capturetest"
)

const broadcastOctet = 255

// importDatagrams imports one datagram for each pair of last octets, as the capture of a host with the given address.
func importDatagrams(t *testing.T, address string, pairs ...[2]byte) error {
	var frames []capture.Packet
	for _, pair := range pairs {
		ethernet := capturetest.NewEthernet(pair[0], pair[1], layers.EthernetTypeIPv4)
		if pair[1] == broadcastOctet {
			ethernet.DstMAC = layers.EthernetBroadcast
		}
		frames = append(frames, capturetest.BuildFrame(t, ethernet, capturetest.NewIPv4(pair[0], pair[1], layers.IPProtocolUDP),
			&layers.UDP{SrcPort: 7000, DstPort: 7000}))
	}
	return importCheckedFrames(t, address, frames)
}

// importCheckedFrames imports frames as the capture of a host with the given address.
func importCheckedFrames(t *testing.T, address string, frames []capture.Packet) error {
	recording, err := capture.OpenRecording(capturetest.WriteFile(t, filepath.Join(t.TempDir(), "a.pcap"), capturetest.EncodePcap(t, frames)))
	requireNoError(t, err)
	defer recording.Close()
	return Import(t.Context(), recording, ImportConfig{
		Config: Config{Host: "a", Uploader: &fakeUploader{}},
		DescribeHost: func(context.Context, string, int64) (api.HostDescription, error) {
			return api.HostDescription{ModelVersion: "1", IsKnown: true, Addresses: []netip.Addr{netip.MustParseAddr(address)}}, nil
		},
	})
}

func TestImportAcceptsAnIdleStandbyThatReceivesBroadcasts(t *testing.T) {
	broadcast, heartbeat := [2]byte{3, broadcastOctet}, [2]byte{3, 4}
	requireNoError(t, importDatagrams(t, "198.51.100.4", broadcast))
	requireNoError(t, importDatagrams(t, "198.51.100.4", broadcast, broadcast, heartbeat))
}

func TestImportRecognizesAnIPv4MappedAddress(t *testing.T) {
	requireNoError(t, importDatagrams(t, "::ffff:198.51.100.4", [2]byte{3, 4}))
}

// The file of the primary, under the name of its standby, has the same frames.
func TestRefusalOfAnUnlistedAddressStatesThatItMayBeAStandby(t *testing.T) {
	for _, pairs := range [][][2]byte{{{2, 50}, {50, 2}}, {{2, 50}, {50, 2}, {4, 50}}} {
		if err := importDatagrams(t, "198.51.100.4", pairs...); err == nil || !strings.Contains(err.Error(), "a standby") {
			t.Errorf("the datagrams %v give the error %v, expected a refusal that names a standby", pairs, err)
		}
	}
}

func TestImportRefusesTheBroadcastsOfAnotherHostsCapture(t *testing.T) {
	err := importDatagrams(t, "198.51.100.4", [2]byte{3, broadcastOctet})
	testutil.ExpectFailure(t, "standby-import", func(t testing.TB) {
		if err == nil {
			t.Error("the import succeeded, expected a refusal of the sender's capture")
		}
	})
}

func TestImportRefusesTheCaptureOfTheSolePeer(t *testing.T) {
	pairs := [][2]byte{{4, 3}, {3, 4}, {4, 3}, {3, 4}, {3, 9}}
	if err := importDatagrams(t, "198.51.100.4", pairs...); err == nil || !strings.Contains(err.Error(), "a capture of 198.51.100.3") {
		t.Errorf("the import gives the error %v, expected a refusal that names the peer", err)
	}
	requireNoError(t, importDatagrams(t, "198.51.100.4", [2]byte{4, 3}, [2]byte{3, 4}, [2]byte{9, 3}))
	requireNoError(t, importDatagrams(t, "198.51.100.4", append(pairs, [2]byte{4, 8})...)) // a switch has flooded one datagram
}

func TestHandshakesTellASecondAddressFromAThirdHost(t *testing.T) {
	const peer, roundTrip, responseTime = 3, 200_000, 20_000
	for _, isPeerClient := range []bool{true, false} {
		for _, isTapAtPeer := range []bool{true, false} {
			var frames []capture.Packet
			for index, other := range []byte{4, 4, 9} {
				ends, delays := [2]byte{other, peer}, [3]int64{0, responseTime, responseTime + roundTrip}
				if isPeerClient {
					ends = [2]byte{peer, other}
				}
				if isPeerClient == isTapAtPeer {
					delays[1] = roundTrip
				}
				ports := [2]layers.TCPPort{layers.TCPPort(40000 + index), 8080}
				for step, delay := range delays {
					side := step % 2
					frame := capturetest.BuildFrame(t, capturetest.NewEthernet(ends[side], ends[1-side], layers.EthernetTypeIPv4),
						capturetest.NewIPv4(ends[side], ends[1-side], layers.IPProtocolTCP),
						&layers.TCP{SrcPort: ports[side], DstPort: ports[1-side], SYN: step < 2, ACK: step > 0})
					frame.Time += int64(index)*10*roundTrip + delay
					frames = append(frames, frame)
				}
			}
			if err := importCheckedFrames(t, "198.51.100.4", frames); (err != nil) != isTapAtPeer {
				t.Errorf("isPeerClient %t and isTapAtPeer %t give the error %v, expected one only for a tap at the peer", isPeerClient, isTapAtPeer, err)
			}
		}
	}
}
