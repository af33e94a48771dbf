package profile

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"

	"kilntrace/internal/base/input"
	"kilntrace/internal/model"
	"kilntrace/internal/model/wire"
)

// MaxLineSize is the size limit of a line of profile.jsonl, in bytes.
const MaxLineSize = 1 << 20

var kindsByName = map[string]wire.Kind{"call": wire.KindCall, "reply": wire.KindReply, "event": wire.KindEvent, "timer": wire.KindTimer}

// record is a line of profile.jsonl. A json.RawMessage distinguishes null from an absent key.
type record struct {
	ID        json.RawMessage            `json:"id"`
	Parent    json.RawMessage            `json:"parent"`
	Kind      string                     `json:"kind"`
	Type      string                     `json:"type"`
	From      string                     `json:"from"`
	FromClass string                     `json:"from_class"`
	FromHost  string                     `json:"from_host"`
	To        string                     `json:"to"`
	ToClass   string                     `json:"to_class"`
	ToHost    string                     `json:"to_host"`
	ToRelease json.RawMessage            `json:"to_release"`
	Send      json.RawMessage            `json:"send_ns"`
	Receive   json.RawMessage            `json:"receive_ns"`
	Fields    map[string]json.RawMessage `json:"fields"`
	Aborted   json.RawMessage            `json:"aborted_ns"`
	Failure   bool                       `json:"failure"`
}

// batchSize is the number of bytes of lines that are decoded concurrently before they are registered.
const batchSize = 4 << 20

// parsedLine is a line of a batch.
type parsedLine struct {
	location Location
	text     []byte
	message  *Message
	fields   map[string]string
	err      error
}

func (l *loader) readLines(path string, reader io.Reader) (messages []*Message, err error) {
	scanner := bufio.NewScanner(reader)
	scanner.Buffer(make([]byte, 64<<10), MaxLineSize)
	location := Location{path, 1}
	for batch := scanBatch(scanner, &location); len(batch) > 0; batch = scanBatch(scanner, &location) {
		parseBatch(batch)
		for _, line := range batch {
			if line.err == nil {
				line.message.Location = line.location
				line.err = l.registerMessage(line.message, line.fields)
			}
			if line.err != nil {
				return nil, input.Errorf("%v: %w", line.location, line.err)
			}
			messages = append(messages, line.message)
		}
	}
	if err := scanner.Err(); errors.Is(err, bufio.ErrTooLong) {
		return nil, input.Errorf("%v: line exceeds the limit of %d bytes", location, MaxLineSize)
	} else if err != nil {
		return nil, input.Errorf("%v: %w", location, err)
	}
	return messages, nil
}

// scanBatch returns the next lines that are not blank. location is that of the next line.
func scanBatch(scanner *bufio.Scanner, location *Location) (batch []parsedLine) {
	for size := 0; size < batchSize && scanner.Err() == nil && scanner.Scan(); location.Line++ {
		if text := bytes.TrimSpace(scanner.Bytes()); len(text) > 0 {
			batch = append(batch, parsedLine{location: *location, text: bytes.Clone(text)})
			size += len(text)
		}
	}
	return batch
}

func parseBatch(batch []parsedLine) {
	var group sync.WaitGroup
	for lines := range slices.Chunk(batch, len(batch)/runtime.GOMAXPROCS(0)+1) {
		group.Go(func() {
			for index := range lines {
				line := &lines[index]
				line.message, line.fields, line.err = parseLine(line.text)
			}
		})
	}
	group.Wait()
}

// decodeRecord accepts additional keys only beside all documented ones, so a misspelt key is an error.
func decodeRecord(line []byte) (*record, error) {
	r := &record{}
	if err := decodeJSON(line, r); err != nil {
		return nil, err
	}
	var absent error
	for _, key := range [...]struct{ name, value string }{
		{"id", formatScalar(r.ID)}, {"kind", r.Kind}, {"type", r.Type}, {"send_ns", formatScalar(r.Send)},
		{"from", r.From}, {"from_class", r.FromClass}, {"from_host", r.FromHost},
		{"to", r.To}, {"to_class", r.ToClass}, {"to_host", r.ToHost},
	} {
		if key.value == "" && absent == nil {
			absent = fmt.Errorf("key %q is absent or empty", key.name)
		}
	}
	if absent != nil || r.Parent == nil || r.Receive == nil || r.Fields == nil {
		decoder := json.NewDecoder(bytes.NewReader(line))
		decoder.DisallowUnknownFields()
		if err := decoder.Decode(&record{}); err != nil {
			return nil, err
		}
	}
	return r, absent
}

// formatScalar returns the content of a JSON string, the literal of another value, or "" for null.
func formatScalar(raw json.RawMessage) string {
	switch {
	case len(raw) == 0 || string(raw) == "null":
		return ""
	case raw[0] != '"':
		return string(raw)
	case bytes.IndexByte(raw, '\\') < 0:
		return string(raw[1 : len(raw)-1])
	}
	var text string
	_ = json.Unmarshal(raw, &text) // the decoder of the enclosing document has validated raw
	return text
}

func parseTime(key, text string) (int64, error) {
	nanoseconds, err := strconv.ParseUint(text, 10, 62)
	if err != nil {
		return 0, fmt.Errorf("%s %q is not a time in integer Unix nanoseconds", key, text)
	}
	return int64(nanoseconds), nil
}

func parseLine(line []byte) (message *Message, fields map[string]string, err error) {
	r, err := decodeRecord(line)
	if err != nil {
		return nil, nil, err
	}
	fields = make(map[string]string, len(r.Fields))
	for name, raw := range r.Fields {
		if string(raw) != "null" {
			fields[name] = formatScalar(raw)
		}
	}
	message, err = r.convertToMessage()
	return message, fields, err
}

func (r *record) convertToMessage() (message *Message, err error) {
	message = &Message{
		id: formatScalar(r.ID), parentID: formatScalar(r.Parent),
		Kind: kindsByName[strings.ToLower(r.Kind)], Type: r.Type, Failure: r.Failure, Release: formatScalar(r.ToRelease),
		From: &Endpoint{r.From, r.FromClass, r.FromHost}, To: &Endpoint{r.To, r.ToClass, r.ToHost},
	}
	if message.Kind == wire.UnknownKind {
		return nil, fmt.Errorf("kind %q is not call, reply, event or timer", r.Kind)
	}
	if (message.Kind == wire.KindTimer) != strings.HasPrefix(r.Type, model.TimerPrefix) {
		return nil, fmt.Errorf("type %q has kind %q; exactly the types of timers start with %q", r.Type, r.Kind, model.TimerPrefix)
	}
	if message.SendTime, err = parseTime("send_ns", formatScalar(r.Send)); err != nil {
		return nil, err
	}
	if text := formatScalar(r.Receive); text != "" {
		message.Received = true
		if message.ReceiveTime, err = parseTime("receive_ns", text); err != nil {
			return nil, err
		}
	} else if message.Kind == wire.KindTimer {
		message.Received, message.ReceiveTime = true, message.SendTime
	}
	if text := formatScalar(r.Aborted); text != "" {
		message.AbandonReason = Aborted
		if message.AbandonTime, err = parseTime("aborted_ns", text); err != nil {
			return nil, err
		}
		if message.Kind != wire.KindCall || message.AbandonTime < message.SendTime {
			return nil, fmt.Errorf("aborted_ns %s is not on a call, or precedes send_ns %d", text, message.SendTime)
		}
	}
	return message, nil
}
