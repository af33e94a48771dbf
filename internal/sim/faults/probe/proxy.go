package probe

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/credentials"
	"kilntrace/internal/packets/segment"
	"kilntrace/internal/sim/faults/fixture"
	"kilntrace/internal/sim/faults/history"
)

// Proxy relays the requests of one host's agents with that host's credentials, and records the uploads.
type Proxy struct {
	// While DelayRequests is set, requests wait as they would in a partition.
	DelayRequests atomic.Bool
	// While DropResponses is set, collectors get the uploads, and the agent gets a reset connection.
	DropResponses atomic.Bool

	recorder  *history.Recorder
	server    *http.Server
	transport *http.Transport
	segments  sync.Map     // of history.SegmentID to *relayedSegment
	storedEnd atomic.Int64 // the latest end of an acknowledged, covered segment
}

type relayedSegment struct {
	segment.Header
	record sync.Once
}

func newProxy(config *Config, host string) (*Proxy, error) {
	collector, collectorErr := credentials.Load(config.Fixture.GetPath(fixture.CollectorCredentials))
	agent, agentErr := credentials.Load(config.Fixture.GetPath(fixture.GetAgentCredentials(host)))
	if err := errors.Join(collectorErr, agentErr); err != nil {
		return nil, err
	}
	p := &Proxy{recorder: config.Recorder, transport: &http.Transport{
		TLSClientConfig: agent.ClientConfig(), MaxIdleConnsPerHost: 16, DisableCompression: true,
	}}
	p.server = &http.Server{
		Handler: http.HandlerFunc(p.serveRequest), TLSConfig: collector.ServerConfig(),
		ErrorLog: slog.NewLogLogger(slog.DiscardHandler, slog.LevelError),
	}
	return p, nil
}

func (p *Proxy) serveRequest(w http.ResponseWriter, r *http.Request) {
	if err := p.relayRequest(w, r); err != nil {
		panic(http.ErrAbortHandler) // a network error must reach the agent as one
	}
}

func (p *Proxy) relayRequest(w http.ResponseWriter, r *http.Request) error {
	start := history.Now()
	body, err := io.ReadAll(r.Body)
	if err != nil {
		return err
	}
	upload := history.Upload{Collector: r.Context().Value(http.LocalAddrContextKey).(net.Addr).String()}
	if r.Method == http.MethodPost && r.URL.Path == api.SegmentsPath {
		if upload.Segments, err = p.recordSegments(body); err != nil {
			return err
		}
	}
	for p.DelayRequests.Load() && wait.Sleep(r.Context(), 50*time.Millisecond) {
	}
	response, responseBody, err := p.forwardRequest(r, upload.Collector, body)
	if err != nil {
		return err
	}
	if len(upload.Segments) > 0 && response.StatusCode == http.StatusOK {
		upload.Interval = history.Since(start)
		if err := p.recordUpload(upload, responseBody); err != nil {
			return err
		}
	}
	maps.Copy(w.Header(), response.Header)
	w.WriteHeader(response.StatusCode)
	_, err = w.Write(responseBody)
	return err
}

func (p *Proxy) forwardRequest(r *http.Request, collector string, body []byte) (*http.Response, []byte, error) {
	request, err := http.NewRequestWithContext(r.Context(), r.Method, "https://"+collector+r.URL.RequestURI(),
		bytes.NewReader(body))
	if err != nil {
		return nil, nil, err
	}
	request.Header = r.Header.Clone()
	response, err := p.transport.RoundTrip(request)
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	responseBody, err := io.ReadAll(response.Body)
	return response, responseBody, err
}

// recordUpload returns an error if the response must not reach the agent.
func (p *Proxy) recordUpload(upload history.Upload, responseBody []byte) error {
	var result api.UploadResult
	if err := json.Unmarshal(responseBody, &result); err != nil {
		return err
	}
	upload.Outcomes = result.Outcomes
	upload.Dropped = p.DropResponses.Load()
	p.recorder.Record(history.History{Uploads: []history.Upload{upload}})
	for index, outcome := range result.Outcomes[:min(len(result.Outcomes), len(upload.Segments))] {
		value, _ := p.segments.Load(upload.Segments[index])
		if relayed := value.(*relayedSegment); outcome.IsDurable() && !relayed.Uncovered {
			p.storedEnd.Store(max(p.storedEnd.Load(), relayed.Range.End))
		}
	}
	if upload.Dropped {
		return errors.New("the response was dropped")
	}
	return nil
}

func (p *Proxy) recordSegments(body []byte) ([]history.SegmentID, error) {
	frames, err := api.DecodeFrames(body, api.MaxUploadSegments)
	ids := make([]history.SegmentID, len(frames))
	for index := 0; index < len(frames) && err == nil; index++ {
		ids[index], err = p.recordSegment(frames[index])
	}
	return ids, err
}

// recordSegment returns once the segment is in the history.
func (p *Proxy) recordSegment(data []byte) (history.SegmentID, error) {
	header, err := segment.ParseHeader(data)
	if err != nil {
		return "", err
	}
	id := history.GetSegmentID(header)
	relayed, _ := p.segments.LoadOrStore(id, &relayedSegment{Header: header})
	relayed.(*relayedSegment).record.Do(func() {
		p.recorder.Record(history.History{Segments: []history.Segment{{Time: history.Now(), Data: data}}})
	})
	return id, nil
}
