package inspect

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/testutil"
	"kilntrace/internal/model/protocol"
	"kilntrace/internal/packets/capture/capturetest"
)

type corpusFile struct {
	Report
	File             string `json:"file"`
	RequestLineCount int    `json:"http_request_lines"`
	StatusLineCount  int    `json:"http_status_lines"`
	RaSTA            *struct {
		CheckCode      string         `json:"check_code"`
		SafetyCodeSize any            `json:"safety_code_size"`
		ByteOrder      any            `json:"sci_type_byte_order"`
		DatagramCount  int            `json:"datagrams"`
		PDUCount       int            `json:"pdus"`
		PDUCounts      map[string]int `json:"pdus_by_type"`
		TelegramCounts map[string]int `json:"telegrams_by_protocol"`
	} `json:"rasta"`
}

func loadCorpus(t *testing.T) (corpus []corpusFile) {
	text, err := os.ReadFile(capturetest.FindShared(t, "captures/expected.json"))
	testutil.NoError(t, err)
	testutil.NoError(t, json.Unmarshal(text, &corpus))
	return corpus
}

func inspectShared(t *testing.T, name, protocolPath string) *Report {
	t.Helper()
	description, err := protocol.Load(protocolPath)
	testutil.NoError(t, err)
	report, err := InspectCapture(capturetest.FindShared(t, "captures/"+name), Options{Description: description, ListMessages: true})
	isBad := strings.Contains(name, "netlink") || strings.Contains(name, "last-record")
	if isBad != (err != nil) || isBad && !input.IsError(err) {
		t.Fatalf("%s: error is %v", name, err)
	}
	return report
}

func TestCorpusGivesExpectedTransportAndHTTPCounts(t *testing.T) {
	for _, expected := range loadCorpus(t) {
		actual := inspectShared(t, expected.File, "testdata/http.yaml")
		for name, counts := range map[string][2]int{
			"packets":            {actual.PacketCount, expected.PacketCount},
			"truncated_packets":  {actual.CutPacketCount, expected.CutPacketCount},
			"tcp_bytes":          {actual.TCPByteCount, expected.TCPByteCount},
			"tcp_unique_bytes":   {actual.TCPUniqueByteCount, expected.TCPUniqueByteCount},
			"tcp_hole_bytes":     {actual.TCPHoleByteCount, expected.TCPHoleByteCount},
			"udp_bytes":          {actual.UDPByteCount, expected.UDPByteCount},
			"http_request_lines": {actual.Decoding.UnitCounts["HTTP requests"], expected.RequestLineCount},
			"http_status_lines":  {actual.Decoding.UnitCounts["HTTP responses"], expected.StatusLineCount},
		} {
			if counts[0] != counts[1] {
				t.Errorf("%s: %s is %d, expected %d", expected.File, name, counts[0], counts[1])
			}
		}
	}
}

func TestCorpusGivesExpectedRaSTACounts(t *testing.T) {
	for _, file := range loadCorpus(t) {
		expected := file.RaSTA
		if expected == nil {
			continue
		}
		if len(expected.TelegramCounts) == 0 { // heartbeats only, with several sizes
			expected.SafetyCodeSize, expected.ByteOrder = 8, "little"
		}
		text := fmt.Sprintf(`protocols: [{name: rasta, codec: rasta, transport: udp, ports: ["1-65535"], check_code: %s,
  safety_code_size: %v, type_byte_order: %v, messages: [{id: 1, name: Command, kind: event}]}]`,
			expected.CheckCode, expected.SafetyCodeSize, expected.ByteOrder)
		actual := inspectShared(t, file.File, capturetest.WriteFile(t, filepath.Join(t.TempDir(), "protocol.yaml"), []byte(text)))
		units := map[string]int{}
		for kind, count := range expected.PDUCounts {
			units["RaSTA PDUs of type "+kind] = count
		}
		for sciProtocol, count := range expected.TelegramCounts {
			units["SCI telegrams of protocol "+sciProtocol] = count
		}
		decoding := actual.Decoding
		if !maps.Equal(decoding.UnitCounts, units) || actual.DatagramCount != expected.DatagramCount ||
			actual.DatagramCount-decoding.DuplicateCount != expected.PDUCount || decoding.UndecodedByteCount+decoding.HoleCount != 0 {
			decoding.Messages = nil
			t.Errorf("%s: %d datagrams with %+v, expected %+v", file.File, actual.DatagramCount, decoding, expected)
		}
	}
}

// listExchanges returns "request path > response length" for each request of report.
func listExchanges(report *Report) (exchanges []string) {
	indexByID := map[uint64]int{}
	for _, message := range report.Decoding.Messages {
		if index, found := indexByID[message.CallID]; found {
			exchanges[index] += strings.TrimSuffix(fmt.Sprint(" > ", message.Type, " ", message.Fields["length"]), " <nil>")
		} else {
			indexByID[message.CallID] = len(exchanges)
			exchanges = append(exchanges, fmt.Sprint(message.Type, " ", message.Fields["path"]))
		}
	}
	return exchanges
}

func TestEveryEncodingOfTheNginxConnectionGivesItsExchanges(t *testing.T) {
	whole := []string{
		"Get small.txt > Ok 13", "Head large.txt > Ok 115000", "Get small.txt > NotModified", "Get chunked/medium.txt > Ok",
		"Get large.txt > Ok 115000", "Get small.txt > Ok 13", "Get absent > NotFound", "Get empty > NoContent",
		"Post upload > NoContent", "Post upload > NoContent", "Get unframed/medium.txt > Ok",
	}
	expectedByFile := map[string][]string{"nginx/rotated": whole}
	for _, file := range loadCorpus(t) {
		if filepath.Dir(file.File) == "nginx" && file.CutPacketCount == 0 {
			expectedByFile[file.File] = whole
		}
	}
	expectedByFile["nginx/mid-stream.pcap"] = whole[5:]
	expectedByFile["nginx/last-record-truncated.pcap"] = whole[:5]
	expectedByFile["nginx/capture-loss.pcap"] = slices.Concat(whole[:6], []string{"Get absent"}, whole[7:])
	for name, expected := range expectedByFile {
		report := inspectShared(t, name, "testdata/http.yaml")
		if actual := listExchanges(report); !slices.Equal(actual, expected) {
			t.Errorf("%s: exchanges are %q, expected %q", name, actual, expected)
		}
		if (report.Decoding.HoleCount == 1) != strings.Contains(name, "capture-loss") ||
			(report.Decoding.UndecodedByteCount > 0) != strings.Contains(name, "mid-stream") {
			t.Errorf("%s: %d holes and %d undecoded bytes", name, report.Decoding.HoleCount, report.Decoding.UndecodedByteCount)
		}
	}
}

func TestLostResponseDoesNotShiftLaterResponses(t *testing.T) {
	for i, exchange := range listExchanges(inspectShared(t, "http/one-lost-response.pcap.gz", "testdata/http.yaml")) {
		if count := strings.Count(exchange, " > "); count != min(i, 1) {
			t.Fatalf("request %d has %d responses", i, count)
		}
	}
}

func TestTextReportNamesTruncation(t *testing.T) {
	var text strings.Builder
	testutil.NoError(t, WriteReport(&text, inspectShared(t, "nginx/snaplen-128.pcap", "testdata/http.yaml")))
	for _, expected := range []string{"21 (cut by the snapshot length", "tcp port 80", "path=small.txt"} {
		if !strings.Contains(text.String(), expected) {
			t.Errorf("report lacks %q:\n%s", expected, &text)
		}
	}
}
