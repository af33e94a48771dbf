package flow

// A tile is usually no longer in the processor's cache when it is decoded. Decoding jumps between connections, and would
// wait for each cache line in turn. The functions of this file first load the lines in address order, so that the
// loads overlap. Each returns a sum of what it read, which the caller must store so that the loads are not optimized away.

const cacheLineSize = 64

// PrefetchConnections loads the connections of p, without their segments.
func (p *Packets) PrefetchConnections() (sum int) {
	for i := range p.Connections {
		c := &p.Connections[i]
		sum += int(c.Flow.Transport) + len(c.Rejections) + int(c.Summary.segmentCount) + c.payloadSize
	}
	return sum
}

// PrefetchSegments loads the segments of p and their payloads.
func (p *Packets) PrefetchSegments() (sum int) {
	const maxSize, segmentsPerLine = 256 << 10, 2
	var loaded *byte
	for i := range p.Connections {
		connection := &p.Connections[i]
		for _, segments := range connection.Segments {
			for j := 0; j < len(segments); j += segmentsPerLine {
				sum += int(segments[j].Length)
			}
		}
		payloads := connection.payloads
		// With large payloads, most bytes are opaque. A few selected connections need only their own.
		if len(payloads) == 0 || len(payloads) > maxSize || &payloads[0] == loaded ||
			len(payloads) > 4*len(p.Connections)*connection.payloadSize {
			continue
		}
		if len(payloads) > connection.payloadSize {
			loaded = &payloads[0]
		}
		for offset := 0; offset < len(payloads); offset += cacheLineSize {
			sum += int(payloads[offset])
		}
	}
	return sum
}
