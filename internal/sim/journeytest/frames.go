package journeytest

import "kilntrace/internal/packets/packet"

// AddFrames adds frames to the tap of host.
func (s *Site) AddFrames(host Host, frames ...packet.Frame) {
	s.frames[host] = append(s.frames[host], frames...)
}
