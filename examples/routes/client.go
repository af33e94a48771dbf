package main

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptrace"
	"strconv"
	"strings"
	"time"

	"go.opentelemetry.io/contrib/instrumentation/net/http/otelhttp"
)

const maxIdleConnections = 64

// client connects one component to a component of another process.
type client struct {
	callee, address string
	timeout         time.Duration
	transport       http.RoundTripper
}

func (p *process) newClient(caller, callee, address string, timeout time.Duration) *client {
	transport := &http.Transport{DialContext: p.dialServer, MaxIdleConnsPerHost: maxIdleConnections}
	if p.hasNoTimeouts {
		timeout = time.Hour
	}
	return &client{
		callee:    callee,
		address:   address,
		timeout:   timeout * time.Duration(p.timeScale),
		transport: otelhttp.NewTransport(transport, otelhttp.WithSpanOptions(withComponent(caller))),
	}
}

// callRemote waits for the reply, the timeout, or the loss of the connection.
func (a *activation) callRemote(c *client, target endpoint, values fields) result {
	call := a.newRecord("call", target.messageType, c.callee, values)
	call.Timeout = c.timeout
	ctx, cancel := context.WithTimeout(a.ctx, c.timeout)
	defer cancel()
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		// The call is logged before it is written, since the process may end first, or the transport repeat it on another connection.
		GotConn: func(info httptrace.GotConnInfo) {
			call.ID = info.Conn.(*connection).allocateRequestID()
			a.log.addRecord(call)
		},
	})
	reply, err := c.sendRequest(ctx, target, values)
	switch {
	case err == nil:
		reply.messageID = formatReplyID(call.ID)
		a.log.addRecord(record{ID: reply.messageID, ReceiveTime: getTime()})
	case errors.Is(err, context.DeadlineExceeded):
		call.TimedOut, reply = true, result{reason: reasonTimeout, messageID: call.ID}
	default:
		call.Aborted, reply = true, result{reason: reasonConnection, messageID: call.ID}
	}
	if err != nil {
		call.FailureTime = getTime()
	}
	a.log.addRecord(call)
	return reply
}

func (c *client) sendRequest(ctx context.Context, target endpoint, values fields) (result, error) {
	path := target.path
	for name, value := range values {
		path = strings.Replace(path, "{"+name+"}", strconv.Itoa(value), 1)
	}
	request, err := http.NewRequestWithContext(ctx, target.method, "http://"+c.address+path, nil)
	if err != nil {
		return result{}, err
	}
	response, err := c.transport.RoundTrip(request)
	if err != nil {
		return result{}, err
	}
	defer response.Body.Close()
	reason, _ := strconv.Atoi(response.Header.Get(reasonHeader)) // 0 if the header is absent
	return result{replyType: findReplyType(response.StatusCode), reason: reason}, nil
}
