package api

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/packets/segment"
)

// startMockCollectors starts one server per handler of uploads, and returns an Uploader that knows only the first.
func startMockCollectors(t *testing.T, handlers ...HandlerFunc) *Uploader {
	roster := Roster{CatalogIndex: 1}
	var servers []*httptest.Server
	for i, handler := range handlers {
		mux := http.NewServeMux()
		mux.HandleFunc(RosterPath, func(w http.ResponseWriter, _ *http.Request) { WriteJSON(w, roster) })
		mux.Handle(SegmentsPath, handler)
		servers = append(servers, httptest.NewUnstartedServer(mux))
		roster.Members = append(roster.Members, Member{
			ID: strings.Repeat("c", i+1), Address: servers[i].Listener.Addr().String(),
		})
	}
	for _, server := range servers {
		server.Start()
		t.Cleanup(server.Close)
	}
	uploader, err := NewUploader([]string{servers[0].URL}, nil)
	if err != nil {
		t.Fatal(err)
	}
	return uploader
}

func makeSegmentPerSlot(t *testing.T, slotCount int) (segments [][]byte) {
	for slot := range timeline.Slot(slotCount) {
		data, err := segment.Encode(segment.Header{Host: "host", Range: slot.Range()}, nil)
		if err != nil {
			t.Fatal(err)
		}
		segments = append(segments, data)
	}
	return segments
}

func refuseWith(status int) HandlerFunc {
	return func(http.ResponseWriter, *http.Request) error { return Errorf(status, "refused") }
}

func TestUploaderSkipsSilentAndRefusingCollectors(t *testing.T) {
	uploader := startMockCollectors(t, refuseWith(http.StatusServiceUnavailable),
		func(_ http.ResponseWriter, r *http.Request) error {
			_, err := io.Copy(io.Discard, r.Body)
			<-r.Context().Done()
			return err
		},
		func(w http.ResponseWriter, _ *http.Request) error {
			WriteJSON(w, UploadResult{Outcomes: []Outcome{Stored}})
			return nil
		})
	outcomes, err := uploader.Upload(t.Context(), Epoch{Host: "host"}, makeSegmentPerSlot(t, 20), AgentReport{})
	if err != nil || !slices.Equal(outcomes, slices.Repeat([]Outcome{Stored}, 20)) {
		t.Errorf("Upload = %v, %v", outcomes, err)
	}
}

func TestUploaderClassifiesRefusals(t *testing.T) {
	for status, expectPermanent := range map[int]bool{400: true, 403: true, 409: false, 413: true, 500: false,
		503: false, 507: false} {
		outcomes, err := startMockCollectors(t, refuseWith(status)).Upload(t.Context(), Epoch{Host: "host"},
			makeSegmentPerSlot(t, 1), AgentReport{})
		if err == nil || IsPermanent(err) != expectPermanent || !slices.Equal(outcomes, []Outcome{Pending}) {
			t.Errorf("status %d: Upload = %v, %v", status, outcomes, err)
		}
	}
}

func TestReadBodyRefusesOversizedRequests(t *testing.T) {
	for _, declaredLength := range []int64{-1, 11, 1 << 50} {
		request := httptest.NewRequest(http.MethodPost, "/", strings.NewReader("eleven byte"))
		request.ContentLength = declaredLength
		_, err := ReadBody(httptest.NewRecorder(), request,
			10)
		if GetStatusCode(err) != http.StatusRequestEntityTooLarge {
			t.Errorf("declared length %d: %v", declaredLength, err)
		}
	}
}

func FuzzDecodeFrames(f *testing.F) {
	f.Add(EncodeFrames([][]byte{[]byte("first"), nil}))
	f.Add([]byte{0xff, 0xff, 0xff, 0xff, 0})
	f.Fuzz(func(t *testing.T, body []byte) {
		frames, err := DecodeFrames(body, 8)
		if err == nil && (len(frames) > 8 || !bytes.Equal(EncodeFrames(frames), body)) {
			t.Errorf("%x decodes to %x", body, frames)
		}
	})
}
