package decode

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"slices"
	"strings"
	"testing"

	"kilntrace/internal/engine/dissect/http1"
	"kilntrace/internal/model/wire"
)

const jsonDocument = `{"skipped": [{"route": 1}], "stops": ["a", {"x/y": "Z\u00fcrich"}], "ok": false, "route": 1207}`

func encodeJSONRequest(body string) string {
	return fmt.Sprintf("POST / HTTP/1.1\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
}

func compressText(text string) string {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	writer.Write([]byte(text))
	writer.Close()
	return compressed.String()
}

// decodeJSONRequest sends request in segments of segmentSize bytes, 40 ms apart, of which the tap misses that at missedIndex.
func decodeJSONRequest(t *testing.T, request string, segmentSize, missedIndex int) (description string) {
	tap := newServerTap(t, jsonPort)
	s := tap.newSession(0, 1, 2)
	s.openConnection()
	for index, segment := range slices.Collect(slices.Chunk([]byte(request), segmentSize)) {
		s.isHidden = index == missedIndex
		s.sendPayload(toServer, string(segment))
		s.advanceTime(40 * millisecond)
	}
	result := tap.decodeAll()
	for _, value := range result.Events[0].Fields {
		description += value.Text + ","
	}
	return fmt.Sprint(description, result.Events[0].Failure, " ", result.Events[0].Origin == wire.Lost, " ", len(result.Causes))
}

func TestFieldsOfAJSONBodyDoNotDependOnItsEncoding(t *testing.T) {
	chunked := fmt.Sprintf("POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n9\r\n%s\r\n%x\r\n%s\r\n0\r\n\r\n",
		jsonDocument[:9], len(jsonDocument)-9, jsonDocument[9:])
	for _, request := range []string{
		encodeJSONRequest(jsonDocument), encodeJSONRequest("\ufeff" + jsonDocument), encodeJSONRequest(compressText(jsonDocument)), chunked,
	} {
		for _, segmentSize := range []int{1, 7, 1000} {
			if actual, expected := decodeJSONRequest(t, request, segmentSize, -1), "1207,Zürich,false,true false 0"; actual != expected {
				t.Errorf("%q in segments of %d bytes gives %q, expected %q", request, segmentSize, actual, expected)
			}
		}
	}
}

func TestJSONBodyWithoutItsFieldsIsNamedOnlyIfItIsUnreadable(t *testing.T) {
	padding := strings.Repeat(" ", http1.MaxJSONSize)
	for request, expected := range map[string]string{
		encodeJSONRequest(`{"route": null, "stops": {}}`):       ",,,false false 0",
		"POST / HTTP/1.1\r\nContent-Length: 6\r\n\r\n<html>":    ",,,false false 0",
		encodeJSONRequest(""):                                   ",,,false false 0",
		encodeJSONRequest(`{"route": 3, "ok"}`):                 "3,,,false false 1",
		encodeJSONRequest(`{"route": 3`):                        ",,,false false 1",
		encodeJSONRequest(strings.Repeat("[", 50000)):           ",,,false false 1",
		encodeJSONRequest(compressText(padding + jsonDocument)): ",,,false false 1",
	} {
		if actual := decodeJSONRequest(t, request, 60000, -1); actual != expected {
			t.Errorf("%.100q gives %q, expected %q", request, actual, expected)
		}
	}
	if actual, expected := decodeJSONRequest(t, encodeJSONRequest(jsonDocument), 40, 2), "false true 0"; actual != expected {
		t.Errorf("a body whose failure value the tap missed gives %q, expected %q", actual, expected)
	}
}

func FuzzJSONBody(f *testing.F) {
	fuzzConnection(f, jsonPort, []byte(encodeJSONRequest(jsonDocument)+encodeJSONRequest(compressText(jsonDocument))), encodeResponse(1))
}
