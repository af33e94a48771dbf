package decode

import (
	"slices"

	"kilntrace/internal/packets/packet"
)

// A body stops if the server stalls, or if the caller does not read it. The caller's receive window tells the two apart.

// isWindowFull reports whether the caller's last segment up to the tile at offset last advertises less than half of its
// greatest window since the request of the last response. No larger window holds back a sender (RFC 9293, section 3.8.6.2.1).
// isKnown requires that this segment acknowledges the bytes before end, and that an open window is not later than deadline.
func (c *httpConnection) isWindowFull(end uint32, last int, deadline int64) (isFull, isKnown bool) {
	request := c.slots[c.slotOfResponse[len(c.responses)-1]].request
	greatest := c.requestStream.pieces[c.requestStream.findPiece(request.start)].connection.Windows[c.toServer].Greatest
	if greatest == 0 {
		return false, false
	}
	for offset := 0; offset <= last; offset++ {
		connection := c.getConnection(offset)
		window := connection.Windows[c.toServer]
		greatest = max(greatest, window.Greatest)
		for _, segment := range slices.Backward(connection.Segments[c.toServer]) {
			if !segment.Recovered && segment.Flags&(packet.SYN|packet.RST) == 0 {
				isFull = window.Latest < greatest/2
				isKnown = segment.Acknowledges(end) && (isFull || segment.Time <= deadline)
				break
			}
		}
	}
	return isFull, isKnown
}
