package recording

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"github.com/gopacket/gopacket/pcapgo"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/testutil"
	"kilntrace/internal/sim/truth"
	"kilntrace/internal/sim/workload"
)

const testDeployment = `
hosts:
  - {name: front, addresses: ["198.51.100.2"]}
  - {name: back, addresses: ["198.51.100.3"], captured: false}
  - {name: office, addresses: ["198.51.100.1"], captured: false}
components:
  - {id: 1, name: desk, class: Desk, host: office}
  - {id: 2, name: gateway, class: Gateway, host: front}
  - {id: 3, name: store, class: Store, host: back}
`

// testLog has two requests on one connection. The second fails, because its call to the store is refused.
var testLog = strings.ReplaceAll(`
{"id":"C#0","kind":"call","type":"Set","from":"desk","to":"gateway","send_ns":1000000000}
{"id":"C#0/reply","parent":"C#0","kind":"reply","type":"Ok","from":"gateway","send_ns":1100000000}
{"id":"C#1","kind":"call","type":"Set","from":"desk","to":"gateway","send_ns":5000000000}
{"id":"C#1","receive_ns":5000100000}
{"id":"g-1","parent":"C#1","kind":"call","type":"Read","from":"gateway","to":"store","send_ns":5000200000,"aborted":true}
{"id":"C#1/reply","parent":"C#1","kind":"reply","type":"BadGateway","from":"gateway","send_ns":5000900000,"failure":true,"fields":{"reason":8},"cause":"g-1"}
`, "C#", "198.51.100.1:20001>198.51.100.2:8080#")

// encodeCapture leaves a hole of lostSize bytes between the two requests.
func encodeCapture(t *testing.T, lostSize uint32) []byte {
	var file bytes.Buffer
	writer := pcapgo.NewWriterNanos(&file)
	testutil.NoError(t, writer.WriteFileHeader(65535, layers.LinkTypeRaw))
	for _, segment := range []struct {
		milliseconds int64
		sequence     uint32
		payload      string
	}{
		{1000, 100, "POST /a"}, {1100, 900, "HTTP/1.1 200"}, {1300, 900, "HTTP/1.1 200"}, // a retransmission
		{5000, 107 + lostSize, "POST /a"}, {5001, 912, "HTTP/1.1 502"}, {9000, 114 + lostSize, ""},
	} {
		ip := &layers.IPv4{Version: 4, Protocol: layers.IPProtocolTCP, SrcIP: []byte{198, 51, 100, 1}, DstIP: []byte{198, 51, 100, 2}}
		tcp := &layers.TCP{SrcPort: 20001, DstPort: 8080, Seq: segment.sequence}
		if strings.HasPrefix(segment.payload, "HTTP") {
			ip.SrcIP, ip.DstIP = ip.DstIP, ip.SrcIP
			tcp.SrcPort, tcp.DstPort = tcp.DstPort, tcp.SrcPort
		}
		buffer := gopacket.NewSerializeBuffer()
		testutil.NoError(t,
			gopacket.SerializeLayers(buffer, gopacket.SerializeOptions{FixLengths: true}, ip, tcp, gopacket.Payload(segment.payload)))
		info := gopacket.CaptureInfo{
			Timestamp:     time.UnixMilli(segment.milliseconds),
			CaptureLength: len(buffer.Bytes()),
			Length:        len(buffer.Bytes()),
		}
		testutil.NoError(t, writer.WritePacket(info, buffer.Bytes()))
	}
	return file.Bytes()
}

func writeRecording(t *testing.T, productionLog string) string {
	directory := t.TempDir()
	for name, content := range map[string]string{
		workload.DeploymentFile: testDeployment, "captures/front.pcap": string(encodeCapture(t, 0)),
		"logs/test/all.jsonl": testLog, "logs/production/all.jsonl": productionLog,
	} {
		path := filepath.Join(directory, name)
		testutil.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
		testutil.NoError(t, os.WriteFile(path, []byte(content), 0o644))
	}
	return directory
}

func TestTruthJoinsLogsAndCaptures(t *testing.T) {
	directory := writeRecording(t, testLog)
	queryCount, err := WriteWorkload(directory, 1)
	testutil.NoError(t, err)
	file, err := truth.Load(filepath.Join(directory, workload.TruthFile))
	testutil.NoError(t, err)
	if queryCount != 1 || len(file.Traces) != 1 || len(file.Traces[0].Steps) != 3 {
		t.Fatalf("got %d queries and the traces %+v", queryCount, file.Traces)
	}
	failure := file.Traces[0].Steps[file.Queries[0].Selected[0].Step]
	cause := file.Traces[0].Steps[*failure.Cause]
	if failure.Wire.Sequence != 912 || failure.To != "desk" || cause.Label != truth.Lost || !cause.Aborted {
		t.Errorf("the failure %+v has the cause %+v", failure, cause)
	}
}

func TestBadLogsAreInputErrors(t *testing.T) {
	for expected, log := range map[string]string{
		`no component "shop"`:    strings.Replace(testLog, `"store"`, `"shop"`, 1),
		`no log has the message`: strings.Replace(testLog, `"cause":"g-1"`, `"cause":"g-2"`, 1),
		"no log has message 1":   strings.ReplaceAll(testLog, "#1", "#2"),
		"all.jsonl: offset":      testLog + "{",
		"is its own cause":       strings.Replace(testLog, `"aborted":true`, `"cause":"g-1"`, 1),
	} {
		if _, err := WriteWorkload(writeRecording(t, log), 1); !input.IsError(err) || !strings.Contains(err.Error(), expected) {
			t.Errorf("got %v, expected an input error with %q", err, expected)
		}
	}
}

func TestLossyCaptureIsAnInputError(t *testing.T) {
	directory := writeRecording(t, testLog)
	testutil.NoError(t, os.WriteFile(filepath.Join(directory, "captures/front.pcap"), encodeCapture(t, 7), 0o644))
	if _, err := WriteWorkload(directory, 1); !input.IsError(err) || !strings.Contains(err.Error(), "lacks 7 bytes") {
		t.Errorf("got %v, expected an input error about 7 lost bytes", err)
	}
}
