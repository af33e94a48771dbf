package trace

import (
	"bytes"
	"encoding/json"
	"io"
	"runtime"
)

// chunkSteps is the number of steps that one goroutine encodes at a time.
const chunkSteps = 512

// WriteJSON writes a as one line, with the bytes that encoding/json gives. It encodes chunks of traces in
// parallel, and holds only a few of them in memory.
func (a *Answer) WriteJSON(output io.Writer) error {
	const suffix = "]}" // closes Traces, the last field
	header := *a
	header.Traces = []Trace{}
	prefix, err := json.Marshal(header)
	if err != nil {
		return err
	}
	_, err = output.Write(prefix[:len(prefix)-len(suffix)])
	var pending []<-chan encodedChunk
	for next := 0; err == nil && (next < len(a.Traces) || len(pending) > 0); pending = pending[1:] {
		for next < len(a.Traces) && len(pending) < 2*runtime.GOMAXPROCS(0) {
			count := countChunkTraces(a.Traces[next:])
			pending, next = append(pending, startEncoding(a.Traces[next:next+count], next == 0)), next+count
		}
		chunk := <-pending[0]
		if err = chunk.err; err == nil {
			_, err = output.Write(chunk.data)
		}
	}
	if err == nil {
		_, err = io.WriteString(output, suffix+"\n")
	}
	return err
}

// AppendJSON appends the output of WriteJSON, without the newline, to buffer. a must have passed the checker.
func (a *Answer) AppendJSON(buffer []byte) []byte {
	output := bytes.NewBuffer(buffer)
	_ = a.WriteJSON(output) // a checked answer has no value that JSON cannot represent
	return bytes.TrimSuffix(output.Bytes(), []byte("\n"))
}

func countChunkTraces(traces []Trace) (count int) {
	for stepCount := 0; count < len(traces) && stepCount < chunkSteps; count++ {
		stepCount += len(traces[count].Steps)
	}
	return count
}

type encodedChunk struct {
	data []byte
	err  error
}

// startEncoding encodes traces as elements of an array, with a leading comma unless they are the first.
func startEncoding(traces []Trace, isFirst bool) <-chan encodedChunk {
	result := make(chan encodedChunk, 1)
	go func() {
		array, err := json.Marshal(traces)
		if err == nil {
			array[0], array = ',', array[:len(array)-1]
			if isFirst {
				array = array[1:]
			}
		}
		result <- encodedChunk{array, err}
	}()
	return result
}
