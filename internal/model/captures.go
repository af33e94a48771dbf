package model

import (
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/packet"
)

// OpenCaptures opens the capture directory at path with the hosts, taps and ports of m.
func (m *Model) OpenCaptures(path string) (*capture.Directory, error) {
	captures, err := m.Deployment.OpenCaptures(path)
	if err != nil {
		return nil, err
	}
	tcpPorts, udpPorts := m.Protocol.ListPortRanges()
	captures.SetDescribedPorts(packet.PortRanges{TCP: tcpPorts, UDP: udpPorts})
	return captures, nil
}
