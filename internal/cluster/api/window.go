package api

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/segment"
)

// WindowPath is the route that reads one host's segments from the whole cluster.
const WindowPath = "/api/v1/window"

// EncodedWindow is a capture.Window whose segments are not yet decoded.
type EncodedWindow struct {
	Pieces   []Piece            `json:"pieces"` // sorted and disjoint
	Missing  []timeline.Missing `json:"missing"`
	Segments [][]byte           `json:"-"`
}

// Piece is the part of a segment that belongs to a window.
type Piece struct {
	timeline.Range
	Segment int // an index into EncodedWindow.Segments
}

// Decode verifies the segments of the pieces, and returns a window that decompresses them when it is read.
func (w EncodedWindow) Decode() (capture.Window, error) {
	var parts segment.Parts
	var drops []capture.Drop
	for _, piece := range w.Pieces {
		if piece.Segment < 0 || piece.Segment >= len(w.Segments) || piece.IsEmpty() {
			return capture.Window{}, fmt.Errorf("piece %+v of a window with %d segments is invalid", piece, len(w.Segments))
		}
		part, err := segment.NewPart(w.Segments[piece.Segment], piece.Range)
		if err != nil {
			return capture.Window{}, err
		}
		parts = append(parts, part)
		if part.DropCount > 0 {
			drops = append(drops, capture.Drop{Range: part.Range, Count: part.DropCount})
		}
	}
	return capture.Window{Frames: parts, Drops: drops, Missing: w.Missing}, nil
}

// ReadWindow implements capture.Source for the whole cluster.
func (c *Client) ReadWindow(ctx context.Context, host string, span timeline.Range) (capture.Window, error) {
	var window EncodedWindow
	segments, err := c.FetchSegments(ctx, WindowPath, EncodeHostRange(host, span), &window)
	if err != nil {
		return capture.Window{}, err
	}
	window.Segments = segments
	return window.Decode()
}

// UncoveredPath is the route that lists, without reading packets, the time of one host without a capture.
const UncoveredPath = "/api/v1/uncovered"

// ListUncovered implements query.CoverageLister for the whole cluster.
func (c *Client) ListUncovered(ctx context.Context, host string, span timeline.Range) (uncovered []timeline.Missing, err error) {
	span.End = min(span.End, timeline.MaxTime)
	err = c.CallJSON(ctx, http.MethodGet, UncoveredPath+"?"+EncodeHostRange(host, span).Encode(), nil, &uncovered)
	return uncovered, err
}

// ReadSegments returns the segments of host, of any epoch, that overlap span and are on this collector's disk.
func (c *Client) ReadSegments(ctx context.Context, host string, span timeline.Range) ([][]byte, error) {
	return c.FetchSegments(ctx, SegmentsPath, EncodeHostRange(host, span), new(any))
}

// FetchSegments reads a response of WriteSegments.
func (c *Client) FetchSegments(ctx context.Context, path string, parameters url.Values,
	metadata any) ([][]byte, error) {
	body, err := c.Call(ctx, http.MethodGet, path+"?"+parameters.Encode(), nil)
	if err != nil {
		return nil, err
	}
	segments, err := DecodeSegments(body, metadata)
	if err != nil {
		return nil, fmt.Errorf("collector %s: %w", c.address, err)
	}
	return segments, nil
}

// WriteSegments responds with the result of EncodeSegments.
func WriteSegments(w http.ResponseWriter, metadata any, segments [][]byte) error {
	body, err := EncodeSegments(metadata, segments)
	if err == nil {
		WriteBytes(w, body)
	}
	return err
}

// EncodeSegments returns frames: metadata as JSON, then the segments.
func EncodeSegments(metadata any, segments [][]byte) ([]byte, error) {
	encoded, err := json.Marshal(metadata)
	return EncodeFrames(append([][]byte{encoded}, segments...)), err
}

// DecodeSegments reverses EncodeSegments. The segments alias body.
func DecodeSegments(body []byte, metadata any) ([][]byte, error) {
	frames, err := DecodeFrames(body, math.MaxInt)
	if err != nil || len(frames) == 0 {
		return nil, fmt.Errorf("a response of %d bytes is not a list of frames", len(body))
	}
	return frames[1:], json.Unmarshal(frames[0], metadata)
}

// WriteBytes responds with status 200 and a binary body.
func WriteBytes(w http.ResponseWriter, body []byte) {
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	_, _ = w.Write(body) // fails only if the client has disconnected
}

// EncodeHostRange returns the query parameters host, start and end.
func EncodeHostRange(host string, span timeline.Range) url.Values {
	parameters := url.Values{"host": {host}}
	setTime(parameters, "start", time.Unix(0, span.Start))
	setTime(parameters, "end", time.Unix(0, span.End))
	return parameters
}

// ParseTime returns the RFC 3339 query parameter name, or the zero time if it is absent.
func ParseTime(parameters url.Values, name string) (time.Time, error) {
	text := parameters.Get(name)
	if text == "" {
		return time.Time{}, nil
	}
	value, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return value, input.Errorf("parameter %s: %q is not an RFC 3339 time", name, text)
	}
	return value.UTC(), nil
}

// ParseRange returns the range of the query parameters start and end.
func ParseRange(parameters url.Values) (timeline.Range, error) {
	start, startErr := ParseTime(parameters, "start")
	end, endErr := ParseTime(parameters, "end")
	if err := errors.Join(startErr, endErr); err != nil {
		return timeline.Range{}, err
	}
	return MakeRange(start, end)
}

// MeasureRange returns the length of span, saturating instead of overflowing.
func MeasureRange(span timeline.Range) time.Duration {
	return time.Unix(0, span.End).Sub(time.Unix(0, span.Start))
}

// MakeRange converts [start, end), which must be non-empty and within timeline.MaxTime.
func MakeRange(start, end time.Time) (timeline.Range, error) {
	if !timeline.IsSupported(start) || !timeline.IsSupported(end) || !start.Before(end) {
		return timeline.Range{},
			input.Errorf("start (%s) must be before end (%s), both between the years 1678 and 2261",
				start.Format(time.RFC3339Nano), end.Format(time.RFC3339Nano))
	}
	return timeline.Range{Start: start.UnixNano(), End: end.UnixNano()}, nil
}
