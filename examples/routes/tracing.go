package main

import (
	"context"
	"encoding/binary"
	"os"

	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace"
	"go.opentelemetry.io/otel/propagation"
	"go.opentelemetry.io/otel/sdk/resource"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"
)

// withComponent names the component on a span, since all components of a process share its resource.
func withComponent(name string) trace.SpanStartOption {
	return trace.WithAttributes(attribute.String("kilntrace.component", name))
}

func convertFields(values fields) (attributes []attribute.KeyValue) {
	for name, value := range values {
		attributes = append(attributes, attribute.Int(name, value))
	}
	return attributes
}

// startTracing installs one tracer provider for the process. Without config.spanPath it installs nothing,
// so no request carries a traceparent header.
func startTracing(config processConfig) (stop func(context.Context) error, err error) {
	if config.spanPath == "" {
		return func(context.Context) error { return nil }, nil
	}
	exporter, err := otlptrace.New(context.Background(), &fileClient{path: config.spanPath})
	if err != nil {
		return nil, err
	}
	provider := sdktrace.NewTracerProvider(
		sdktrace.WithBatcher(exporter, sdktrace.WithBlocking()),
		sdktrace.WithResource(resource.NewSchemaless(attribute.String("service.name", config.role),
			attribute.String("host.name", config.host))))
	otel.SetTracerProvider(provider)
	otel.SetTextMapPropagator(propagation.TraceContext{})
	return provider.Shutdown, nil
}

// fileClient is an otlptrace.Client that writes the protobuf format of the Collector's file exporter.
type fileClient struct {
	path string
	file *os.File
}

func (c *fileClient) Start(context.Context) (err error) {
	c.file, err = os.Create(c.path)
	return err
}

func (c *fileClient) Stop(context.Context) error { return c.file.Close() }

func (c *fileClient) UploadTraces(_ context.Context, spans []*tracepb.ResourceSpans) error {
	encoded, err := proto.Marshal(&tracepb.TracesData{ResourceSpans: spans})
	if err != nil {
		return err
	}
	size := binary.BigEndian.AppendUint32(nil, uint32(len(encoded)))
	_, err = c.file.Write(append(size, encoded...))
	return err
}
