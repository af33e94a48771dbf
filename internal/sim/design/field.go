package design

import (
	"math/rand/v2"
	"time"

	"kilntrace/internal/sim/app"
)

const (
	// slowestElement is the median service time of the slowest field element.
	slowestElement = 2 * time.Second
	// linkAllowance is the part of a timeout that covers one round trip over field links.
	linkAllowance = 750 * time.Millisecond
)

// AdaptToField makes devices take up to seconds, and extends each timeout to cover them and the round trips over field links.
// It is a trait like those of traits.go.
func AdaptToField(system *app.System, _ *rand.Rand) {
	var longestService time.Duration
	system.WalkSteps(func(_ *app.Handler, step *app.Step) { longestService = max(longestService, step.Service) })
	factor := slowestElement.Seconds() / longestService.Seconds()
	scaleWait := func(wait time.Duration, roundTrips int) time.Duration {
		serviceWait := time.Duration(float64(max(wait-MinSlowTimeout, 0)) * factor)
		return serviceWait.Round(time.Millisecond) + time.Duration(roundTrips)*linkAllowance
	}
	system.WalkSteps(func(_ *app.Handler, step *app.Step) {
		step.Service = time.Duration(float64(step.Service) * factor)
		if step.Stall > 0 {
			step.Stall = scaleWait(step.Stall, 2)
		}
		if step.Timeout > 0 {
			step.Timeout = scaleWait(step.Timeout, measureCallDepth(system, step))
		}
	})
}

// measureCallDepth returns the length of the longest chain of nested calls that starts with call.
func measureCallDepth(system *app.System, call *app.Step) (depth int) {
	app.WalkSteps(system.FindHandler(call.To, call.Message).Steps, func(step *app.Step) {
		if step.Operation == app.Call {
			depth = max(depth, measureCallDepth(system, step))
		}
	})
	return depth + 1
}

// HasDevice reports whether a handler of class waits for a device.
func HasDevice(system *app.System, class string) bool {
	for _, handler := range system.Handlers {
		if handler.Class == class && isDevice(handler) {
			return true
		}
	}
	return false
}
