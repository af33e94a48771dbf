package record

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httputil"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"

	"kilntrace/internal/sim/wiretest/execution"
)

// httpFraming is the framing of execution.HTTP, in which responses have the order of their requests.
type httpFraming struct {
	isCaller bool

	mutex        sync.Mutex
	openRequests []int           // oldest first
	responses    map[int]message // by request; those that wait for an earlier one
}

func (f *httpFraming) orderMessages(outgoing message) (writable []message) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isCaller {
		f.openRequests = append(f.openRequests, outgoing.Request)
		return []message{outgoing}
	}
	f.responses[outgoing.Request] = outgoing
	for ; len(f.openRequests) > 0; f.openRequests = f.openRequests[1:] {
		response, isReady := f.responses[f.openRequests[0]]
		if !isReady {
			break
		}
		writable = append(writable, response)
	}
	return writable
}

func (f *httpFraming) encodeMessage(outgoing message, entry *execution.Message) []byte {
	var output bytes.Buffer
	switch {
	case f.isCaller:
		fmt.Fprintf(&output, "POST /%s/%d HTTP/1.1\r\nHost: %s\r\n", strings.ToLower(entry.TypeName()), execution.FirstKey+outgoing.Request, entry.To)
	case outgoing.isFailure:
		output.WriteString("HTTP/1.1 500 Internal Server Error\r\n")
	default:
		output.WriteString("HTTP/1.1 200 OK\r\n")
	}
	body := outgoing.generateBody()
	if !outgoing.shape.IsChunked {
		fmt.Fprintf(&output, "Content-Length: %d\r\n\r\n%s", len(body), body)
		return output.Bytes()
	}
	const chunkSize = 1000
	output.WriteString("Transfer-Encoding: chunked\r\n\r\n")
	chunks := httputil.NewChunkedWriter(&output)
	for chunk := range slices.Chunk(body, chunkSize) {
		chunks.Write(chunk)
	}
	chunks.Close()
	return append(output.Bytes(), "\r\n"...)
}

func (f *httpFraming) decodeMessage(input *bufio.Reader, hop int) (message, error) {
	if f.isCaller {
		return f.decodeResponse(input, hop)
	}
	request, err := http.ReadRequest(input)
	if err != nil {
		return message{}, err
	}
	if _, err := io.Copy(io.Discard, request.Body); err != nil {
		return message{}, err
	}
	key, err := strconv.Atoi(path.Base(request.URL.Path))
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.openRequests = append(f.openRequests, key-execution.FirstKey)
	return message{Exchange: execution.Exchange{Hop: hop, Request: key - execution.FirstKey}, kind: execution.KindCall}, err
}

func (f *httpFraming) decodeResponse(input *bufio.Reader, hop int) (message, error) {
	response, err := http.ReadResponse(input, nil)
	if err != nil {
		return message{}, err
	}
	_, err = io.Copy(io.Discard, response.Body)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	exchange := execution.Exchange{Hop: hop, Request: f.openRequests[0]}
	f.openRequests = f.openRequests[1:]
	return message{Exchange: exchange, kind: execution.KindReply, isFailure: response.StatusCode != http.StatusOK}, err
}
