package probe

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/credentials"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/packet"
	"kilntrace/internal/packets/segment"
	"kilntrace/internal/sim/faults/fixture"
	"kilntrace/internal/sim/faults/history"
)

// badRequest is a POST that a collector has to refuse.
type badRequest struct {
	name        string
	credentials string // an entry of the fixture, or empty
	path        string
	body        []byte
}

// SendBadRequests sends malformed, oversized and unauthorized requests to collector. The uploads among
// them claim a time in Span, so the audit would find any that was stored.
func (u *User) SendBadRequests(ctx context.Context, collector string) error {
	span := timeline.TileAt(u.Span.End).Range()
	epoch := api.Epoch{Host: u.config.Fixture.Hosts[0], ID: 1, Start: span.Start, End: span.End}
	requests, err := listBadRequests(epoch, u.config.Fixture.Hosts[1])
	metadata, _ := json.Marshal(api.Upload{Epoch: epoch}) // has only strings and integers
	for _, request := range requests {
		err = errors.Join(err, u.sendBadRequest(ctx, collector, request, string(metadata)))
	}
	return err
}

func listBadRequests(epoch api.Epoch, otherHost string) ([]badRequest, error) {
	header := segment.Header{Host: epoch.Host, Epoch: epoch.ID, Range: epoch.Range()}
	frame := capture.Packet{
		Time: epoch.Start, Data: bytes.Repeat([]byte("payload "), 128), Length: 1024, LinkType: packet.LinkEthernet,
	}
	valid, err := segment.Encode(header, []capture.Packet{frame})
	if err != nil {
		return nil, err
	}
	empty, err := segment.Encode(header, nil)
	if err != nil || !bytes.Equal(rehashSegment(valid), valid) {
		return nil, errors.New("the segment format has changed: update rehashSegment and buildSegmentBomb")
	}
	wrap := func(segments ...[]byte) []byte { return api.EncodeFrames(segments) }
	agent := fixture.GetAgentCredentials(epoch.Host)
	reader := fixture.ReaderCredentials
	admin := fixture.AdminCredentials
	query := []byte(`{"start":"2027-01-01T00:00:00Z","end":"2027-01-01T00:00:01Z"}`)
	return []badRequest{
		{"truncated frame", agent, api.SegmentsPath, wrap(valid)[:len(valid)/2]},
		{"not a segment", agent, api.SegmentsPath, wrap(frame.Data)},
		{"wrong hash", agent, api.SegmentsPath, wrap(append(slices.Clone(valid), 0))},
		{"truncated body with a right hash", agent, api.SegmentsPath, wrap(rehashSegment(valid[:len(valid)-8]))},
		{"decompression bomb", agent, api.SegmentsPath, wrap(buildSegmentBomb(valid[:len(empty)]))},
		{"oversized segment", agent, api.SegmentsPath,
			wrap(rehashSegment(slices.Concat(valid, make([]byte, segment.MaxSize))))},
		{"oversized upload", agent, api.SegmentsPath, make([]byte, api.MaxUploadSize+1)},
		{"too many segments", agent, api.SegmentsPath,
			wrap(slices.Repeat([][]byte{valid}, api.MaxUploadSegments+1)...)},
		{"upload for another host", fixture.GetAgentCredentials(otherHost), api.SegmentsPath, wrap(valid)},
		{"upload by a reader", reader, api.SegmentsPath, wrap(valid)},
		{"replica from an agent", agent, "/peer/v1/replicate", wrap(valid)},
		{"upload without credentials", "", api.SegmentsPath, wrap(valid)},
		{"query without credentials", "", api.ExplainPath, query},
		{"query with another cluster's credentials", fixture.ForeignCredentials, api.ExplainPath, query},
		{"query by an agent", agent, api.ExplainPath, query},
		{"truncated query", reader, api.ExplainPath, query[:20]},
		{"deeply nested query", reader, api.ExplainPath,
			[]byte(`{"fields":` + strings.Repeat("[", api.MaxQuerySize/2))},
		{"oversized query", reader, api.ExplainPath, append(bytes.Repeat([]byte(" "), api.MaxQuerySize), query...)},
		{"query that ends before its start", reader, api.ExplainPath,
			bytes.Replace(query, []byte("2027"), []byte("2028"), 1)},
		{"malformed model", admin, api.ModelsPath, valid},
		{"decompression bomb as a model", admin, api.ModelsPath, buildZstandardBomb()},
		{"oversized model", admin, api.ModelsPath, make([]byte, api.MaxModelSize+1)},
		{"hold by a reader", reader, api.HoldsPath, query},
	}, nil
}

// buildSegmentBomb returns a segment whose first column declares a small size and holds a bomb.
func buildSegmentBomb(header []byte) []byte {
	const (
		dataSize   = 1024
		firstTime  = 0
		timeUnit   = 1
		columnSize = 1024
	)
	encoded := slices.Clone(header)
	bomb := buildZstandardBomb()
	for _, number := range []int{dataSize, firstTime, timeUnit, columnSize, len(bomb)} {
		encoded = binary.AppendUvarint(encoded, uint64(number))
	}
	return rehashSegment(append(encoded, bomb...))
}

// buildZstandardBomb returns a frame (RFC 8878) of 256 KiB that expands to 8 GiB, and does not say so.
func buildZstandardBomb() []byte {
	const frameHeader = "\x28\xb5\x2f\xfd\x00\x38"                  // no content size; a window of 128 KiB
	const block, lastBlock = "\x02\x00\x10\x00", "\x03\x00\x10\x00" // a run of 128 KiB of zeros
	return []byte(frameHeader + strings.Repeat(block, 1<<16) + lastBlock)
}

// rehashSegment returns a copy of an encoded segment with the hash that matches its content.
func rehashSegment(encoded []byte) []byte {
	const hashStart, hashEnd = 5, 21
	digest := xxh3.Hash128(encoded[hashEnd:]).Bytes()
	return slices.Concat(encoded[:hashStart], digest[:], encoded[hashEnd:])
}

func (u *User) sendBadRequest(ctx context.Context, collector string, bad badRequest, uploadMetadata string) error {
	transport, err := u.newTransport(bad.credentials)
	if err != nil {
		return err
	}
	defer transport.CloseIdleConnections()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+collector+bad.path,
		bytes.NewReader(bad.body))
	if err != nil {
		return err
	}
	request.Header.Set(api.UploadHeader, uploadMetadata)
	request.Header.Set("Expect", "100-continue") // an early refusal then cannot race with the body
	event, start := history.BadRequest{Collector: collector, Name: bad.name}, history.Now()
	if response, err := (&http.Client{Transport: transport, Timeout: requestTimeout}).Do(request); err != nil {
		event.Response = err.Error()
		event.Refused = isCertificateRefused(ctx, collector, transport.TLSClientConfig)
	} else {
		defer response.Body.Close()
		message, _ := io.ReadAll(io.LimitReader(response.Body, 1024)) // a truncated message is enough
		event.Response = fmt.Sprintf("%d %s", response.StatusCode, bytes.TrimSpace(message))
		event.Accepted = response.StatusCode/100 == 2
		event.Refused = response.StatusCode/100 == 4 && len(message) > 0
	}
	event.Interval = history.Since(start)
	u.config.Recorder.Record(history.History{BadRequests: []history.BadRequest{event}})
	return nil
}

// isCertificateRefused reports whether collector ends a connection with a TLS alert. It sends no request,
// which could turn the alert into a reset.
func isCertificateRefused(ctx context.Context, collector string, config *tls.Config) bool {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout/12)
	defer cancel()
	connection, err := (&tls.Dialer{Config: config}).DialContext(ctx, "tcp", collector)
	if err == nil {
		context.AfterFunc(ctx, func() { connection.Close() })
		_, err = connection.Read(make([]byte, 1))
	}
	failure, found := errors.AsType[*net.OpError](err)
	return found && failure.Op == "remote error"
}

// newTransport returns a transport that trusts the cluster and presents the credentials in entry, if any.
func (u *User) newTransport(entry string) (*http.Transport, error) {
	reader, err := credentials.Load(u.config.Fixture.GetPath(fixture.ReaderCredentials))
	if err != nil {
		return nil, err
	}
	certificate := &tls.Certificate{}
	if entry != "" {
		identity, err := credentials.Load(u.config.Fixture.GetPath(entry))
		if err != nil {
			return nil, err
		}
		certificate = &identity.ClientConfig().Certificates[0]
	}
	config := reader.ClientConfig()
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		return certificate, nil
	}
	return &http.Transport{TLSClientConfig: config, ExpectContinueTimeout: requestTimeout}, nil
}
