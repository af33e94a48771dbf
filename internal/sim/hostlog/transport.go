package hostlog

import (
	"bytes"
	"context"
	"encoding/gob"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"time"

	"golang.org/x/sync/errgroup"

	"kilntrace/internal/sim/app"
	"kilntrace/internal/sim/simulate"
)

const (
	statusPath    = "/status"
	refusalsPath  = "/refusals"
	fragmentsPath = "/fragments"

	maxRequestSize = 64 << 20
	maxAttempts    = 3
	requestTimeout = 30 * time.Second
	// hostConcurrency is the number of hosts that a Client asks at once.
	hostConcurrency = 128
	// settleTime is the age at which the tap has logged a message's packets.
	settleTime = 200 * time.Millisecond
)

// Status is the state of a host at one instant.
type Status struct {
	Counters
	RawTime int64 // the time that the tap would give a packet
}

// NewHandler serves log, read-only. readRawClock returns the present time of the host's tap.
func NewHandler(log *Log, readRawClock func() int64) http.Handler {
	mux := http.NewServeMux()
	addRoute(mux, statusPath, func(bool) Status { return Status{log.GetCounters(), readRawClock()} })
	addRoute(mux, refusalsPath, func(skipCount int) []Record {
		return log.ListRefusals(skipCount, time.Now().Add(-settleTime).UnixNano())
	})
	addRoute(mux, fragmentsPath, log.ListFragments)
	return mux
}

func addRoute[Request, Response any](mux *http.ServeMux, path string, respond func(Request) Response) {
	mux.HandleFunc("POST "+path, func(writer http.ResponseWriter, received *http.Request) {
		var request Request
		if err := gob.NewDecoder(http.MaxBytesReader(writer, received.Body, maxRequestSize)).Decode(&request); err != nil {
			http.Error(writer, err.Error(), http.StatusBadRequest)
			return
		}
		_ = gob.NewEncoder(writer).Encode(respond(request)) // the client reports a broken response
	})
}

// Client reads the logs of a system's hosts. It is safe for concurrent use.
type Client struct {
	system *app.System
	port   uint16
	types  map[string]*app.MessageType
	http   *http.Client
}

// NewClient returns a client of the logs that the hosts of system serve on port.
func NewClient(system *app.System, port uint16) *Client {
	types := map[string]*app.MessageType{}
	for _, handler := range system.Handlers {
		types[handler.Trigger] = &app.MessageType{Name: handler.Trigger, Kind: app.KindTimer}
	}
	for _, messageType := range system.Types {
		types[messageType.Name] = messageType
	}
	return &Client{
		system: system,
		port:   port,
		types:  types,
		http:   &http.Client{Timeout: requestTimeout, Transport: &http.Transport{DisableCompression: true}},
	}
}

// Close closes the idle connections.
func (c *Client) Close() { c.http.CloseIdleConnections() }

func (c *Client) callHost(ctx context.Context, host int, path string, request, response any) (err error) {
	for range maxAttempts {
		if err = c.postRequest(ctx, host, path, request, response); err == nil {
			break
		}
	}
	return err
}

func (c *Client) postRequest(ctx context.Context, host int, path string, request, response any) error {
	var body bytes.Buffer
	if err := gob.NewEncoder(&body).Encode(request); err != nil {
		return err
	}
	url := "http://" + netip.AddrPortFrom(c.system.Hosts[host].Address, c.port).String() + path
	sent, err := http.NewRequestWithContext(ctx, http.MethodPost, url, &body)
	if err != nil {
		return err
	}
	received, err := c.http.Do(sent)
	if err != nil {
		return fmt.Errorf("host %s: %w", c.system.Hosts[host].Name, err)
	}
	defer received.Body.Close()
	encoded, err := io.ReadAll(received.Body)
	if err == nil {
		err = gob.NewDecoder(bytes.NewReader(encoded)).Decode(response)
	}
	if err != nil {
		return fmt.Errorf("host %s: response with status %s: %w", c.system.Hosts[host].Name, received.Status, err)
	}
	return nil
}

// VisitHosts calls visit for the index of every host, concurrently, and returns the first error.
func (c *Client) VisitHosts(visit func(host int) error) error {
	var group errgroup.Group
	group.SetLimit(hostConcurrency)
	for host := range c.system.Hosts {
		group.Go(func() error { return visit(host) })
	}
	return group.Wait()
}

// GetStatus returns the status of host.
func (c *Client) GetStatus(ctx context.Context, host int) (status Status, err error) {
	err = c.callHost(ctx, host, statusPath, true, &status)
	return status, err
}

// ListRefusals returns host's failure messages to uncaptured hosts, without the first skipCount of them.
// The steps belong to no trace.
func (c *Client) ListRefusals(ctx context.Context, host, skipCount int) ([]*simulate.Step, error) {
	var records []Record
	if err := c.callHost(ctx, host, refusalsPath, skipCount, &records); err != nil {
		return nil, err
	}
	steps := make([]*simulate.Step, len(records))
	for i, record := range records {
		steps[i] = &simulate.Step{}
		record.fillStep(steps[i], c.system, host, c.types[record.Type])
	}
	return steps, nil
}
