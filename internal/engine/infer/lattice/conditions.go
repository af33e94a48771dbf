package lattice

import "kilntrace/internal/engine/infer/delay"

// A queue fills and drains within milliseconds, so conditions are kept per interval of 8.4 ms, for
// about half a second on both sides of the window's origin.
const (
	intervalShift = 15
	// IntervalCount is the length of ComponentConditions.
	IntervalCount = 128
)

// ComponentConditions holds the condition of one component by FindInterval.
type ComponentConditions [IntervalCount]delay.Condition

// Conditions is indexed like Window.Host.Components.
type Conditions []ComponentConditions

// FindInterval returns the interval of a time.
func FindInterval(time delay.Ticks) int {
	return min(max(int(time>>intervalShift)+IntervalCount/2, 0), IntervalCount-1)
}

// At returns the condition of the delays that start at time.
func (c *ComponentConditions) At(time delay.Ticks) delay.Condition { return c[FindInterval(time)] }

// Fill sets every interval of every component.
func (c Conditions) Fill(condition delay.Condition) {
	for component := range c {
		for interval := range c[component] {
			c[component][interval] = condition
		}
	}
}
