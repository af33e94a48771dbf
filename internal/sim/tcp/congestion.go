package tcp

import "math"

const initialWindow = 10

// congestionControl holds the congestion window. As in Linux it counts segments, however small they are. It shrinks by
// CUBIC's factor, and grows as Reno's does.
type congestionControl struct {
	window, threshold int
	acknowledgedCount int // since the window last grew in congestion avoidance
	peakFlight        int // the most segments in flight since none was
}

func newCongestionControl() congestionControl {
	return congestionControl{window: initialWindow, threshold: math.MaxInt}
}

// growWindow counts one acknowledged segment. A window that the application does not use does not grow.
func (c *congestionControl) growWindow() {
	switch {
	case c.window < c.threshold && c.window < 2*c.peakFlight:
		c.window++
	case c.window <= c.peakFlight:
		c.acknowledgedCount++
		if c.acknowledgedCount >= c.window {
			c.window, c.acknowledgedCount = c.window+1, 0
		}
	}
}

func (c *congestionControl) reduceWindow() {
	c.threshold = max(c.window*7/10, 2)
	c.window, c.acknowledgedCount = c.threshold, 0
}
