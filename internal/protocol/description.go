// Package protocol parses protocol.yaml and decodes application messages from payload bytes.
package protocol

// Description is the content of protocol.yaml. It survives a JSON round trip.
type Description struct{}
