// Package api defines the requests and responses of a collector's HTTP API, and its clients.
// docs/http-api.md describes the routes.
package api

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"

	"kilntrace/internal/base/input"
	"kilntrace/internal/cluster/credentials"
	"kilntrace/internal/cluster/placement"
)

// Member is one collector of a cluster.
type Member = placement.Member

// NodeHeader names the collector that a request is meant for. Any other collector refuses the
// request, so that a new identity at an old address is never mistaken for its predecessor.
const NodeHeader = "Kilntrace-Node"

const (
	// ProtocolVersion numbers the protocol between collectors, and the commands of their catalog.
	ProtocolVersion = 6
	// ProtocolHeader holds the ProtocolVersion of a request's sender. Version 1 does not send it.
	ProtocolHeader = "Kilntrace-Protocol"
)

var protocolHeaderValue = []string{strconv.Itoa(ProtocolVersion)}

// MaxResponseSize is the size limit of a response body that Call reads, in bytes.
const MaxResponseSize = 1 << 30

// Client sends requests to one collector, or to any of a list. It is safe for concurrent use.
type Client struct {
	address string        // the first of the list
	servers *failoverList // nil with one address
	nodeID  string
	scheme  string
	http    *http.Client
	network Network
	// checkCertificate is nil unless SetServerCheck was called.
	checkCertificate func(tls.ConnectionState) error
	// exportFormat is the ExportHeader of each request, or empty.
	exportFormat string
}

// ParseAddress returns address as HOST:PORT. It accepts an http:// or https:// prefix.
func ParseAddress(address string) (string, error) {
	trimmed := strings.TrimPrefix(strings.TrimPrefix(strings.TrimSpace(address), "http://"), "https://")
	trimmed = strings.TrimSuffix(trimmed, "/")
	host, port, err := net.SplitHostPort(trimmed)
	if err == nil {
		_, err = strconv.ParseUint(port, 10, 16)
	}
	if err != nil || strings.ContainsAny(host, "/@?# ") {
		return "", input.Errorf("address %q is not HOST:PORT", address)
	}
	return trimmed, nil
}

// CheckAddress is ParseAddress, and also refuses an address outside loopback if identity is nil.
func CheckAddress(address string, identity *credentials.Identity) (string, error) {
	address, err := ParseAddress(address)
	if err == nil && identity == nil && !credentials.IsLoopback(address) {
		return "", input.Errorf("address %q is not loopback, so --credentials is required (see `kilntrace init`)",
			address)
	}
	return address, err
}

// NewClient returns a client of the collector at address. With a nil identity it uses cleartext,
// and address must be loopback.
func NewClient(address string, identity *credentials.Identity) (*Client, error) {
	address, err := CheckAddress(address, identity)
	if err != nil {
		return nil, err
	}
	transport := &http.Transport{
		TLSHandshakeTimeout:   5 * time.Second,
		MaxIdleConnsPerHost:   1024, // agents flush together, and a closed connection costs a TLS handshake
		ResponseHeaderTimeout: time.Minute,
		IdleConnTimeout:       2 * time.Minute,
		WriteBufferSize:       64 << 10, // holds a request with a typical segment
		DisableCompression:    true,
	}
	client := &Client{address: address, scheme: "http", network: SystemNetwork{}, http: &http.Client{
		Transport:     transport,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
	transport.DialContext = client.bindDialer(userDialer)
	if identity != nil {
		client.scheme = "https"
		transport.TLSClientConfig = identity.ClientConfig()
	}
	return client, nil
}

// SetServerCheck makes each handshake and each response fail if check fails for the serial number of the server's certificate. Call it
// before c is used or copied. Without TLS it has no effect.
func (c *Client) SetServerCheck(check func(serial string) error) {
	if config := c.http.Transport.(*http.Transport).TLSClientConfig; config != nil {
		c.checkCertificate = func(state tls.ConnectionState) error { return check(credentials.GetSerial(state.PeerCertificates[0])) }
		config.VerifyConnection = c.checkCertificate
	}
}

// NewPool returns a client like c with connections of its own. With TLS it sends all requests to
// one collector over one HTTP/2 connection. HTTP/1.1 needs a handshake for each concurrent or
// cancelled request, and under overload those handshakes cause more overload.
func (c *Client) NewPool() *Client {
	pool, transport := c.cloneTransport(nodeDialer)
	if c.scheme == "https" {
		transport.Protocols = new(http.Protocols)
		transport.Protocols.SetHTTP2(true)
		transport.MaxConnsPerHost = 1
		// A connection that a partition has stalled is replaced, instead of waiting for TCP's backoff.
		transport.HTTP2 = &http.HTTP2Config{SendPingTimeout: time.Second, PingTimeout: 2 * time.Second}
	}
	return pool
}

// cloneTransport returns a client like c that connects through dialer, and its new transport.
func (c *Client) cloneTransport(dialer *net.Dialer) (*Client, *http.Transport) {
	pool := *c
	httpClient := *c.http
	transport := c.http.Transport.(*http.Transport).Clone()
	pool.http = &httpClient
	httpClient.Transport = transport
	transport.DialContext = c.bindDialer(dialer)
	return &pool, transport
}

// ForMember returns a client of member that shares c's credentials and connection pool.
func (c *Client) ForMember(member Member) *Client {
	return &Client{address: member.Address, nodeID: member.ID, scheme: c.scheme, http: c.http, network: c.network, checkCertificate: c.checkCertificate}
}

// Close closes the idle connections of the pool.
func (c *Client) Close() { c.http.CloseIdleConnections() }

// NewRequest returns a request for Do. path may include a query string.
func (c *Client) NewRequest(ctx context.Context, method, path string, body []byte) (*http.Request, error) {
	request, err := http.NewRequestWithContext(ctx, method, c.scheme+"://"+c.address+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	if c.nodeID != "" {
		request.Header.Set(NodeHeader, c.nodeID)
	}
	if c.exportFormat != "" {
		request.Header.Set(ExportHeader, c.exportFormat)
	}
	request.Header[ProtocolHeader] = protocolHeaderValue
	// Every route is idempotent. This lets net/http resend after a pooled connection was closed.
	request.Header["Idempotency-Key"] = nil
	return request, nil
}

// Do sends request. A status of 300 or more is an Error; otherwise the caller closes the body.
func (c *Client) Do(request *http.Request) (*http.Response, error) {
	return sendWithFailover(c, request, (*Client).sendOnce)
}

func (c *Client) sendOnce(request *http.Request) (*http.Response, error) {
	if isQueryPath(request.URL.Path) || c.isInteractive(request) {
		return c.sendQuery(request)
	}
	return c.sendRequest(request)
}

func (c *Client) sendRequest(request *http.Request) (*http.Response, error) {
	response, err := c.http.Do(request)
	if err != nil {
		return nil, classifyTransportError(c.address, errors.Unwrap(err)) // err is a *url.Error
	}
	if c.checkCertificate != nil { // the connection may be older than the reason for a refusal
		if err := c.checkCertificate(*response.TLS); err != nil {
			response.Body.Close()
			return nil, classifyTransportError(c.address, err)
		}
	}
	if response.StatusCode >= http.StatusMultipleChoices {
		defer response.Body.Close()
		return nil, readError(response)
	}
	return response, nil
}

// Send is NewRequest followed by Do.
func (c *Client) Send(ctx context.Context, method, path string, body []byte) (*http.Response, error) {
	request, err := c.NewRequest(ctx, method, path, body)
	if err != nil {
		return nil, err
	}
	return c.Do(request)
}

// Call is Send, but returns the whole response body.
func (c *Client) Call(ctx context.Context, method, path string, body []byte) ([]byte, error) {
	request, err := c.NewRequest(ctx, method, path, body)
	if err != nil {
		return nil, err
	}
	return sendWithFailover(c, request, (*Client).fetchBody)
}

func (c *Client) fetchBody(request *http.Request) ([]byte, error) {
	response, err := c.sendOnce(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	var body []byte
	if response.ContentLength <= MaxResponseSize {
		if body, err = readAll(io.LimitReader(response.Body, MaxResponseSize+1), response.ContentLength); err != nil {
			return nil, fmt.Errorf("collector %s: read response: %w", c.address, err)
		}
	}
	if max(response.ContentLength, int64(len(body))) > MaxResponseSize {
		return nil, fmt.Errorf("collector %s: response exceeds the limit of %d bytes", c.address, MaxResponseSize)
	}
	return body, nil
}

// CallJSON is Call with JSON bodies. request and response may be nil.
func (c *Client) CallJSON(ctx context.Context, method, path string, request, response any) (err error) {
	var body []byte
	if request != nil {
		if body, err = json.Marshal(request); err != nil {
			return err
		}
	}
	if body, err = c.Call(ctx, method, path, body); err != nil || response == nil {
		return err
	}
	if err := json.Unmarshal(body, response); err != nil {
		return fmt.Errorf("collector %s: decode response: %w", c.address, err)
	}
	return nil
}
