package api

import (
	"bytes"
	"io"
	"mime"
	"net/http"
	"strconv"
	"strings"
	"sync"

	"github.com/klauspost/compress/zstd"

	"kilntrace/internal/engine/trace"
)

// zstdEncoding is the content coding of a compressed answer, which has a tenth of the size.
const zstdEncoding = "zstd"

// maxZstdWindow is the largest window that the zstd content coding allows, in bytes.
const maxZstdWindow = 8 << 20

var getAnswerCompressor = sync.OnceValue(func() *zstd.Encoder {
	// The options are valid.
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(512<<10))
	return encoder
})

var answerDecompressors = sync.Pool{New: func() any {
	// The options are valid.
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(maxZstdWindow))
	return decoder
}}

// acceptsZstd reports whether the Accept-Encoding of request lists zstdEncoding with a weight above 0.
func acceptsZstd(request *http.Request) bool {
	for element := range strings.SplitSeq(request.Header.Get("Accept-Encoding"), ",") {
		if name, parameters, _ := mime.ParseMediaType(element); name == zstdEncoding {
			weight, err := strconv.ParseFloat(parameters["q"], 64)
			return err != nil || weight > 0
		}
	}
	return false
}

// writeCompressedAnswer writes the JSON of answer with one zstd frame for each chunk, so that the chunks are
// compressed in parallel.
func writeCompressedAnswer(output io.Writer, answer *trace.Answer) error {
	return trace.WriteChunks(output, answer.Traces, func(buffer []byte, start, end int) []byte {
		text := answer.AppendJSONChunk(buffer, start, end)
		withFrame := getAnswerCompressor().EncodeAll(text[len(buffer):], text)
		return append(withFrame[:len(buffer)], withFrame[len(text):]...)
	})
}

// readAnswerBody returns the body of response without its content coding, up to MaxResponseSize bytes of it.
func readAnswerBody(response *http.Response) ([]byte, error) {
	body := response.Body
	if response.Header.Get("Content-Encoding") == zstdEncoding {
		decoder := answerDecompressors.Get().(*zstd.Decoder)
		defer answerDecompressors.Put(decoder)
		if err := decoder.Reset(body); err != nil {
			return nil, err
		}
		body = io.NopCloser(decoder)
	}
	data, err := io.ReadAll(http.MaxBytesReader(nil, body, MaxResponseSize))
	// The decoder ignores a connection that breaks between frames.
	if err == nil && !bytes.HasSuffix(data, []byte("\n")) {
		return nil, io.ErrUnexpectedEOF
	}
	return data, err
}
