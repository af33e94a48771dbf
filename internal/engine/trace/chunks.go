package trace

import (
	"io"
	"runtime"
	"sync"

	"kilntrace/internal/base/panics"
)

// chunkSteps is the number of steps that one goroutine formats at a time. Their JSON fits a core's L2 cache.
const chunkSteps = 512

// chunk is the output for a range of traces.
type chunk struct {
	data []byte
	done chan error
}

var chunkPool = sync.Pool{New: func() any { return &chunk{done: make(chan error, 1)} }}

// ChunkFunc appends the output for the traces with indexes in [start, end) to buffer.
type ChunkFunc func(buffer []byte, start, end int) []byte

func (c *chunk) formatRange(appendChunk ChunkFunc, start, end int) (err error) {
	defer panics.Recover(&err)
	c.data = appendChunk(c.data[:0], start, end)
	return nil
}

// WriteChunks writes the output of appendChunk for consecutive ranges of traces, or for one empty range if there
// is no trace. It formats the chunks in parallel, and holds only a few of them in memory.
func WriteChunks(output io.Writer, traces []Trace, appendChunk ChunkFunc) error {
	var pending []*chunk
	startedCount := 0 // of traces
	startChunk := func() {
		next := chunkPool.Get().(*chunk)
		start := startedCount
		end := startedCount + countChunkTraces(traces[startedCount:])
		pending = append(pending, next)
		startedCount = end
		go func() { next.done <- next.formatRange(appendChunk, start, end) }()
	}
	for startChunk(); len(pending) > 0; pending = pending[1:] {
		for startedCount < len(traces) && len(pending) < 2*runtime.GOMAXPROCS(0) {
			startChunk()
		}
		if err := <-pending[0].done; err != nil {
			return err
		}
		if _, err := output.Write(pending[0].data); err != nil {
			return err
		}
		chunkPool.Put(pending[0])
	}
	return nil
}

func countChunkTraces(traces []Trace) (count int) {
	for stepCount := 0; count < len(traces) && stepCount < chunkSteps; count++ {
		stepCount += len(traces[count].Steps)
	}
	return count
}
