package api

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"

	"kilntrace/internal/base/input"
)

// HandlerFunc is an http.Handler that responds to a returned error with WriteError.
type HandlerFunc func(w http.ResponseWriter, r *http.Request) error

func (f HandlerFunc) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if err := f(w, r); err != nil {
		WriteError(w, err)
	}
}

// NewJSONHandler returns a handler that decodes a request of at most maxSize bytes, and responds with the result of
// handle.
func NewJSONHandler[Request, Response any](maxSize int64,
	handle func(*http.Request, Request) (Response, error)) HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) error {
		var request Request
		if err := ReadJSON(w, r, maxSize, &request); err != nil {
			return err
		}
		return NewResultHandler(func(r *http.Request) (Response, error) { return handle(r, request) })(w, r)
	}
}

// NewResultHandler returns a handler that responds with the result of handle as JSON.
func NewResultHandler[Response any](handle func(*http.Request) (Response, error)) HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) error {
		response, err := handle(r)
		if err != nil {
			return err
		} else if r.Method == http.MethodGet { // a change has been made, so its response is never refused
			return WriteListing(w, response)
		}
		WriteJSON(w, response)
		return nil
	}
}

// ReadBody returns the body of r, or an Error with status 413 if it exceeds maxSize bytes.
func ReadBody(w http.ResponseWriter, r *http.Request, maxSize int64) ([]byte, error) {
	if r.ContentLength <= maxSize {
		body, err := readAll(http.MaxBytesReader(w, r.Body, maxSize), r.ContentLength)
		if _, exceeded := errors.AsType[*http.MaxBytesError](err); !exceeded {
			if _, isTransport := errors.AsType[net.Error](err); err != nil && !isTransport && len(r.TransferEncoding) > 0 {
				return nil, input.Errorf("request body: %w", err) // its chunks are malformed
			}
			return body, err
		}
	}
	return nil, Errorf(http.StatusRequestEntityTooLarge, "request body exceeds the limit of %d bytes", maxSize)
}

// readAll reads a body of the given length, which is negative if unknown.
func readAll(body io.Reader, length int64) ([]byte, error) {
	if length < 0 {
		return io.ReadAll(body)
	}
	data := make([]byte, length)
	_, err := io.ReadFull(body, data)
	return data, err
}

// ReadJSON decodes the body of r, of at most maxSize bytes, into target. An unknown key or a second value is
// an error.
func ReadJSON(w http.ResponseWriter, r *http.Request, maxSize int64, target any) error {
	body, err := ReadBody(w, r, maxSize)
	if err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(target); err != nil {
		return input.Errorf("request body: %w", err)
	}
	if _, err := decoder.Token(); err != io.EOF {
		return input.Errorf("request body: text follows the first JSON value")
	}
	return nil
}

// WriteJSON responds with status 200 and value as JSON. A large response to a client needs a SendBudget instead.
func WriteJSON(w http.ResponseWriter, value any) { writeJSONStatus(w, http.StatusOK, value) }

func writeJSONStatus(w http.ResponseWriter, status int, value any) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(value) // fails only if the client has disconnected
}

// frameHeaderSize is the size of the little-endian length that precedes each frame.
const frameHeaderSize = 4

// EncodeFrames concatenates frames, each prefixed with its length.
func EncodeFrames(frames [][]byte) []byte { return AppendFrames(nil, frames) }

// AppendFrames appends the result of EncodeFrames to body.
func AppendFrames(body []byte, frames [][]byte) []byte {
	size := 0
	for _, frame := range frames {
		size += frameHeaderSize + len(frame)
	}
	body = slices.Grow(body, size)
	for _, frame := range frames {
		body = append(binary.LittleEndian.AppendUint32(body, uint32(len(frame))), frame...)
	}
	return body
}

// DecodeFrames splits the output of EncodeFrames into at most maxCount frames, which alias body.
func DecodeFrames(body []byte, maxCount int) ([][]byte, error) {
	var frames [][]byte
	for len(body) > 0 {
		if len(frames) == maxCount {
			return nil, input.Errorf("body exceeds the limit of %d frames", maxCount)
		}
		if len(body) < frameHeaderSize || int64(binary.LittleEndian.Uint32(body)) > int64(len(body)-frameHeaderSize) {
			return nil, input.Errorf("frame %d is truncated", len(frames))
		}
		end := frameHeaderSize + int(binary.LittleEndian.Uint32(body))
		frames = append(frames, body[frameHeaderSize:end:end])
		body = body[end:]
	}
	return frames, nil
}
