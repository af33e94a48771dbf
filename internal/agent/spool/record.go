package spool

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"kilntrace/internal/packets/segment"
)

// The spool of a mirror port holds bundles in place of segments. A bundle is bundleMagic, a segment without packets under the name
// of the tap, and the segments of all its hosts for that range, with the same epoch and sequence number. Each has its length as a
// uvarint, so that the search for an intact record in a damaged file never takes one of them for a record.

const bundleMagic = "KTBN"

// EncodeBundle returns the bundle of hostSegments, whose ranges divide that of header.
func EncodeBundle(header segment.Header, hostSegments [][]byte) ([]byte, error) {
	first, err := segment.Encode(header, nil)
	size := len(bundleMagic) + binary.MaxVarintLen32 + len(first)
	for _, encoded := range hostSegments {
		size += binary.MaxVarintLen32 + len(encoded)
	}
	bundle := append(make([]byte, 0, size), bundleMagic...)
	for _, encoded := range append([][]byte{first}, hostSegments...) {
		bundle = append(binary.AppendUvarint(bundle, uint64(len(encoded))), encoded...)
	}
	return bundle, err
}

// HostSegment is one segment of a bundle.
type HostSegment struct {
	Host    string
	Encoded []byte
}

// ParseRecord verifies a segment or a bundle. It returns its header and, for a bundle, the segments of the hosts, which alias record.
func ParseRecord(record []byte) (header segment.Header, hostSegments []HostSegment, err error) {
	rest, isBundle := bytes.CutPrefix(record, []byte(bundleMagic))
	if !isBundle {
		header, err = segment.ParseHeader(record)
		return header, nil, err
	}
	for len(rest) > 0 || len(hostSegments) == 0 {
		size, prefixSize := binary.Uvarint(rest)
		if prefixSize <= 0 || size > uint64(len(rest)-prefixSize) {
			return header, nil, fmt.Errorf("%w: a bundle is truncated after %d segments", segment.ErrMalformed, len(hostSegments))
		}
		encoded := rest[prefixSize:][:size:size]
		next, err := segment.ParseHeader(encoded)
		if rest = rest[prefixSize+len(encoded):]; err != nil {
			return header, nil, err
		} else if header.Host == "" {
			header = next
		} else {
			hostSegments = append(hostSegments, HostSegment{next.Host, encoded})
		}
	}
	return header, hostSegments, nil
}

// ReplaceEpoch is segment.ReplaceEpoch for a segment or a bundle.
func ReplaceEpoch(record []byte, epoch uint64) ([]byte, error) {
	header, hostSegments, err := ParseRecord(record)
	if hostSegments == nil {
		return segment.ReplaceEpoch(record, epoch)
	}
	replaced := make([][]byte, len(hostSegments))
	for index := 0; index < len(replaced) && err == nil; index++ {
		replaced[index], err = segment.ReplaceEpoch(hostSegments[index].Encoded, epoch)
	}
	if header.Epoch = epoch; err != nil {
		return nil, err
	}
	return EncodeBundle(header, replaced)
}

// listHosts returns the hosts of a bundle, each of whose segments are adjacent.
func listHosts(hostSegments []HostSegment) (hosts []string) {
	for _, next := range hostSegments {
		if len(hosts) == 0 || hosts[len(hosts)-1] != next.Host {
			hosts = append(hosts, next.Host)
		}
	}
	return hosts
}
