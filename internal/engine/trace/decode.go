package trace

import (
	"encoding/json"
	"fmt"
	"runtime"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/sync/errgroup"
)

// decodeOptions keeps every digit of a field value, which has up to 64 bits.
var decodeOptions = jsonv2.WithUnmarshalers(jsonv2.UnmarshalFromFunc(func(decoder *jsontext.Decoder, value *any) error {
	token, err := decoder.ReadToken()
	switch {
	case err != nil:
		return err
	case token.Kind() == '0':
		*value = json.Number(token.String())
	case token.Kind() == '"':
		*value = token.String()
	default:
		return fmt.Errorf("field value %s is neither a number nor a string", token)
	}
	return nil
}))

// ParseAnswer is the inverse of Answer.WriteJSON. It decodes the traces in parallel.
func ParseAnswer(data []byte) (*Answer, error) {
	var envelope struct {
		Answer
		Traces []jsontext.Value `json:"traces"`
	}
	if err := jsonv2.Unmarshal(data, &envelope, jsontext.AllowDuplicateNames(true)); err != nil {
		return nil, err
	}
	answer := &envelope.Answer
	answer.Traces = make([]Trace, len(envelope.Traces))
	var decoders errgroup.Group
	decoders.SetLimit(runtime.GOMAXPROCS(0))
	for index, encoded := range envelope.Traces {
		decoders.Go(func() error { return jsonv2.Unmarshal(encoded, &answer.Traces[index], decodeOptions) })
	}
	return answer, decoders.Wait()
}
