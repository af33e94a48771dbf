package trace

import (
	"bytes"
	"encoding/json"
	"fmt"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"
)

// Only a trace has an array under stepsKey, and it begins at the last traceStart before that. Neither can occur
// in a string, where quotes are escaped.
const (
	traceStart = `{"id":`
	stepsKey   = `,"steps":`
	answerEnd  = "]}"
)

// ParseAnswer is the inverse of Answer.WriteJSON. It decodes the traces in parallel.
func ParseAnswer(data []byte) (*Answer, error) {
	envelope, traces := splitTraces(bytes.TrimSpace(data))
	var answer Answer
	if err := decodeValue(envelope, &answer); err != nil || len(traces) == 0 {
		return &answer, err
	}
	answer.Traces = make([]Trace, len(traces))
	var decoders errgroup.Group
	decoders.SetLimit(runtime.GOMAXPROCS(0))
	for index, encoded := range traces {
		decoders.Go(func() error { return decodeValue(encoded, &answer.Traces[index]) })
	}
	return &answer, decoders.Wait()
}

// splitTraces returns the JSON of an answer without its traces, and that of each trace.
func splitTraces(data []byte) (envelope []byte, traces [][]byte) {
	rest, isWhole := bytes.CutSuffix(data, []byte(answerEnd))
	starts := listTraceStarts(rest)
	if !isWhole || len(starts) == 0 {
		return data, nil
	}
	traces = make([][]byte, len(starts))
	for index, start := range slices.Backward(starts) {
		traces[index], rest = bytes.TrimSuffix(rest[start:], []byte(",")), rest[:start]
	}
	return slices.Concat(rest, []byte(answerEnd)), traces
}

func listTraceStarts(data []byte) (starts []int) {
	for offset := 0; ; offset += len(stepsKey) {
		distance := bytes.Index(data[offset:], []byte(stepsKey+"["))
		if distance < 0 {
			return starts
		}
		starts = append(starts, offset+max(bytes.LastIndex(data[offset:offset+distance], []byte(traceStart)), 0))
		offset += distance
	}
}

func decodeValue(data []byte, target any) error {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.UseNumber() // field values have up to 64 bits
	if err := decoder.Decode(target); err != nil {
		return err
	}
	if extraSize := int64(len(data)) - decoder.InputOffset(); extraSize > 0 {
		return fmt.Errorf("%d unexpected bytes follow a JSON value", extraSize)
	}
	return nil
}
