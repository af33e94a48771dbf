package api

import (
	"bytes"
	"io"

	"github.com/klauspost/compress/zstd"

	"kilntrace/internal/engine/trace"
)

// Response is an answer on its way to a client.
type Response struct {
	// Answer is nil in a result of ParseRelayed, which is sent on without being decoded.
	Answer *trace.Answer

	status     trace.Status
	compressed []byte
}

// EncodeForRelay returns the status of answer, a zero byte, and its compressed JSON.
func EncodeForRelay(answer *trace.Answer) ([]byte, error) {
	encoded := bytes.NewBufferString(string(answer.Status) + "\x00")
	err := writeCompressedAnswer(encoded, answer)
	return encoded.Bytes(), err
}

// ParseRelayed returns the Response in a result of EncodeForRelay.
func ParseRelayed(data []byte) Response {
	status, compressed, _ := bytes.Cut(data, []byte{0})
	return Response{status: trace.Status(status), compressed: compressed}
}

// GetStatus returns the status of the answer.
func (r Response) GetStatus() trace.Status {
	if r.Answer != nil {
		return r.Answer.Status
	}
	return r.status
}

func (r Response) writeBody(output io.Writer, isCompressed bool) error {
	switch {
	case r.Answer != nil && isCompressed:
		return writeCompressedAnswer(output, r.Answer)
	case r.Answer != nil:
		return r.Answer.WriteJSON(output)
	case isCompressed:
		_, err := output.Write(r.compressed)
		return err
	}
	decoder := answerDecompressors.Get().(*zstd.Decoder)
	defer answerDecompressors.Put(decoder)
	if err := decoder.Reset(bytes.NewReader(r.compressed)); err != nil {
		return err
	}
	_, err := decoder.WriteTo(output)
	return err
}
