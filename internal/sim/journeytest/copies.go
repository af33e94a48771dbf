package journeytest

import "time"

// DuplicateFrames makes every tap hold each of its present frames again after delay, as on a bridge.
func (s *Site) DuplicateFrames(delay time.Duration) {
	for host, frames := range s.frames {
		for _, frame := range frames {
			frame.Time += int64(delay)
			s.frames[host] = append(s.frames[host], frame)
		}
	}
}
