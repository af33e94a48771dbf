package agent

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"net/netip"
	"testing"
	"time"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/capture/capturetest"
)

// connectUploader returns an excluder that knows one upload, and that upload's connection.
func connectUploader(t *testing.T) (*uploadExcluder, net.Conn) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }))
	t.Cleanup(server.Close)
	uploader, err := api.NewUploader([]string{server.Listener.Addr().String()}, nil)
	requireNoError(t, err)
	t.Cleanup(uploader.Close)
	excluder := &uploadExcluder{tap: &fakeTap{}, logger: slog.Default()}
	var connection net.Conn
	ctx := httptrace.WithClientTrace(context.Background(), &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { connection = info.Conn }})
	_, _ = uploader.Upload(excluder.traceConnections(ctx), api.Epoch{}, nil, api.AgentReport{}) // the server refuses it
	return excluder, connection
}

func TestClosedUploadExcludesOnlyItsOwnFrames(t *testing.T) {
	excluder, connection := connectUploader(t)
	local, port := connection.LocalAddr().(*net.TCPAddr).AddrPort(), uint16(connection.RemoteAddr().(*net.TCPAddr).Port)
	translated, application := netip.AddrPortFrom(netip.MustParseAddr("198.51.100.1"), port), netip.AddrPortFrom(netip.MustParseAddr("198.51.100.2"), port)
	if !excluder.isUpload(local, translated, time.Now().UnixNano()) {
		t.Error("an upload whose destination is translated is captured")
	}
	requireNoError(t, connection.Close())
	if !excluder.isUpload(local, translated, time.Now().UnixNano()) {
		t.Error("the last frames of a translated upload are captured")
	}
	if excluder.isUpload(local, application, time.Now().UnixNano()) {
		t.Errorf("a later connection from %s to %s is omitted", local, application)
	}
}

func TestTranslatedUploadIsExcludedIfItClosesBeforeItsFramesAreRead(t *testing.T) {
	frameTime := time.Now().Add(-time.Second).UnixNano()
	excluder, connection := connectUploader(t)
	local, port := connection.LocalAddr().(*net.TCPAddr).AddrPort(), uint16(connection.RemoteAddr().(*net.TCPAddr).Port)
	requireNoError(t, connection.Close())
	if excluder.isUpload(local, netip.AddrPortFrom(netip.MustParseAddr("198.51.100.2"), port), time.Now().UnixNano()) {
		t.Error("a frame that another connection sent after the close is omitted")
	}
	if !excluder.isUpload(local, netip.AddrPortFrom(netip.MustParseAddr("198.51.100.1"), port), frameTime) {
		t.Error("a frame that the upload sent before the close is captured")
	}
}

// countKeptFrames passes a SYN and its reply to excluder. They are between localPort and port 8400 of remoteOctet.
func countKeptFrames(t *testing.T, excluder *uploadExcluder, localPort int, remoteOctet byte, frameTime int64) int {
	return countKeptFramesFrom(t, excluder, net.IPv4(127, 0, 0, 1), localPort, remoteOctet, frameTime)
}

func countKeptFramesFrom(t *testing.T, excluder *uploadExcluder, client net.IP, localPort int, remoteOctet byte, frameTime int64) int {
	buildFrame := func(source, destination byte, header *layers.TCP) capture.Packet {
		network := capturetest.NewIPv4(source, destination, layers.IPProtocolTCP)
		if header.ACK {
			network.DstIP = client
		} else {
			network.SrcIP = client
		}
		frame := capturetest.BuildFrame(t, capturetest.NewEthernet(source, destination, layers.EthernetTypeIPv4), network, header)
		frame.Time = frameTime
		return frame
	}
	return len(excluder.removeUploads([]capture.Packet{
		buildFrame(1, remoteOctet, &layers.TCP{SrcPort: layers.TCPPort(localPort), DstPort: 8400, SYN: true}),
		buildFrame(remoteOctet, 1, &layers.TCP{SrcPort: 8400, DstPort: layers.TCPPort(localPort), SYN: true, ACK: true}),
	}))
}

func TestUploadWithTranslatedAddressesAndRemotePortIsExcluded(t *testing.T) {
	excluder, connection := connectUploader(t)
	port, dial := connection.LocalAddr().(*net.TCPAddr).Port, connection.(*api.UploadConnection).DialRange
	if count := countKeptFrames(t, excluder, port, 2, dial.Start); count != 0 {
		t.Errorf("%d frames of the upload are captured, expected 0", count)
	}
	if count := countKeptFrames(t, excluder, port, 3, dial.End); count != 2 {
		t.Errorf("%d frames of a later connection with the same local port are captured, expected 2", count)
	}
	if count := countKeptFrames(t, excluder, port, 2, dial.End); count != 0 {
		t.Errorf("%d later frames of the upload are captured, expected 0", count)
	}
}

func TestUploadWithATranslatedLocalPortIsExcluded(t *testing.T) {
	excluder, connection := connectUploader(t)
	count := countKeptFrames(t, excluder, 1000, 2, connection.(*api.UploadConnection).DialRange.Start)
	testutil.ExpectFailure(t, "translated-upload", func(t testing.TB) {
		if count != 0 {
			t.Errorf("%d frames of the upload are captured, expected 0", count)
		}
	})
}

func TestConnectionOfAnotherHostFromThePortOfAnUploadIsCaptured(t *testing.T) {
	excluder, connection := connectUploader(t)
	port, dial := connection.LocalAddr().(*net.TCPAddr).Port, connection.(*api.UploadConnection).DialRange
	if count := countKeptFramesFrom(t, excluder, net.IPv4(203, 0, 113, 77), port, 2, dial.Start); count != 2 {
		t.Errorf("%d frames of the other host are captured, expected 2", count)
	}
}

func TestUploadWithARoutedSourceAddressIsExcluded(t *testing.T) {
	excluder, connection := connectUploader(t)
	port, dial := connection.LocalAddr().(*net.TCPAddr).Port, connection.(*api.UploadConnection).DialRange
	count := countKeptFramesFrom(t, excluder, net.IPv4(203, 0, 113, 78), port, 2, dial.Start)
	testutil.ExpectFailure(t, "translated-upload", func(t testing.TB) {
		if count != 0 {
			t.Errorf("%d frames of the upload are captured, expected 0", count)
		}
	})
}

func TestUploadWithTranslatedEndpointsIsRecognizedByItsFirstBytes(t *testing.T) {
	excluder, connection := connectUploader(t)
	countKeptData := func(localPort layers.TCPPort, path string) int {
		buildFrame := func(source, destination byte, header *layers.TCP, payload string) capture.Packet {
			frame := capturetest.BuildFrame(t, capturetest.NewEthernet(source, destination, layers.EthernetTypeIPv4),
				capturetest.NewIPv4(source, destination, layers.IPProtocolTCP), header, gopacket.Payload(payload))
			frame.Time = connection.(*api.UploadConnection).DialRange.Start
			return frame
		}
		request := "GET " + path + " HTTP/1.1\r\nHost: " + connection.RemoteAddr().String() + "\r\nUser-Agent: Go-http-client/1.1\r\n\r\n"
		excluder.removeUploads([]capture.Packet{buildFrame(1, 2, &layers.TCP{SrcPort: localPort, DstPort: 8400, SYN: true, Seq: 7}, "")})
		return len(excluder.removeUploads([]capture.Packet{
			buildFrame(1, 2, &layers.TCP{SrcPort: localPort, DstPort: 8400, ACK: true, Seq: 8}, request),
			buildFrame(2, 1, &layers.TCP{SrcPort: 8400, DstPort: localPort, ACK: true}, "HTTP/1.1 200 OK\r\n"),
		}))
	}
	if count := countKeptData(1000, "/trains"); count != 2 {
		t.Errorf("%d frames of an application that connects at the same time are captured, expected 2", count)
	}
	if count := countKeptData(1001, api.RosterPath); count != 0 {
		t.Errorf("%d frames of the upload are captured, expected 0", count)
	}
}

func TestSYNOfAnUploadOutlastsThoseOfOtherConnections(t *testing.T) {
	_, connection := connectUploader(t)
	port, dial := connection.LocalAddr().(*net.TCPAddr).Port, connection.(*api.UploadConnection).DialRange
	excluder := &uploadExcluder{tap: &fakeTap{}, logger: slog.Default()}
	countKeptFrames(t, excluder, port, 2, dial.Start)
	for bit := range 15 {
		countKeptFrames(t, excluder, port^1<<bit, 3, dial.End)
	}
	excluder.addSocket(httptrace.GotConnInfo{Conn: connection})
	if count := countKeptFrames(t, excluder, port, 2, dial.End); count != 0 {
		t.Errorf("%d frames of the upload are captured, expected 0", count)
	}
}

func TestUploadThatIsFirstUsedAfterManyOtherSYNsIsExcluded(t *testing.T) {
	_, connection := connectUploader(t)
	port, dial := connection.LocalAddr().(*net.TCPAddr).Port, connection.(*api.UploadConnection).DialRange
	excluder := &uploadExcluder{tap: &fakeTap{}, logger: slog.Default()}
	countKeptFrames(t, excluder, port, 2, dial.Start)
	for range len(excluder.latestSYNs) {
		countKeptFrames(t, excluder, port^1, 3, dial.End)
	}
	excluder.addSocket(httptrace.GotConnInfo{Conn: connection})
	count := countKeptFrames(t, excluder, port, 2, dial.End)
	testutil.ExpectFailure(t, "translated-upload", func(t testing.TB) {
		if count != 0 {
			t.Errorf("%d frames of the upload are captured, expected 0", count)
		}
	})
}
