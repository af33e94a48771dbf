package health

// A loss score is the log-likelihood ratio of a link that loses one packet in five to one that loses one in a hundred, over the
// transmissions since it was last 0 (a CUSUM test).
const (
	// RetransmissionScore is what one retransmission adds.
	RetransmissionScore = 3.0
	deliveryScore       = -0.21 // for each packet that needed none
	// maxLossScore bounds the time until a repaired link is trusted again.
	maxLossScore = 6 * RetransmissionScore
)

// RecordTransmission takes an exchange of packetCount packets with peer.
func (t *Table[Peer]) RecordTransmission(peer Peer, packetCount int, isRetransmitted bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.links == nil {
		t.links = map[Peer]float64{}
	}
	if isRetransmitted {
		t.links[peer] = min(t.links[peer]+RetransmissionScore, maxLossScore)
	} else {
		t.links[peer] = max(t.links[peer]+deliveryScore*float64(packetCount), 0)
	}
}

// GetLossScore returns the evidence that the link to peer loses packets, or 0.
func (t *Table[Peer]) GetLossScore(peer Peer) float64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.links[peer]
}
