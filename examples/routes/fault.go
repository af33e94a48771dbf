package main

import (
	"fmt"
	"time"
)

// fault makes a component slow by about delay or, if that is 0, hang. Times are Unix nanoseconds.
type fault struct {
	component  string
	start, end int64
	delay      time.Duration
}

func (c *processConfig) addFault(text string) error {
	var added fault
	_, err := fmt.Sscan(text, &added.component, &added.start, &added.end, &added.delay)
	c.faults = append(c.faults, added)
	return err
}

// applyFaults holds up an activation that starts during a fault of its component.
func (a *activation) applyFaults() {
	for _, active := range a.faults {
		switch now := getTime(); {
		case active.component != a.component || now < active.start || now >= active.end:
		case active.delay > 0:
			time.Sleep(a.sampleDelay(active.delay))
		default:
			time.Sleep(time.Duration(active.end - now))
		}
	}
}
