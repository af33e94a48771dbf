package mine

import (
	"cmp"
	"math"
	"slices"

	"kilntrace/internal/model"
	"kilntrace/internal/model/learn/profile"
)

// maxMaskedChance is the highest probability that the slowest calls are those of failed activations by chance.
const maxMaskedChance = 0.002

// longestTrip is the longest round trip of one signature in an activation whose calls all succeeded.
type longestTrip struct {
	duration int64
	isFailed bool // the activation failed nevertheless
}

// inferMaskedTimeouts returns the timeouts whose expiry no send shows, because a slower parallel branch outlasts
// the late reply. Their sign is that the activation fails whenever the round trip exceeds a threshold.
func inferMaskedTimeouts(triggers []*profile.Message) Timeouts {
	trips := map[signature][]longestTrip{}
	for _, trigger := range triggers {
		longest := map[signature]int64{}
		isClean := trigger.Reply != nil
		for _, call := range trigger.Children {
			if key := computeSignature(call); key.operation == model.Call && isClean {
				isClean = call.IsAnswered() && !call.Reply.Failure
				longest[key] = max(longest[key], call.FindEndTime()-call.GetSentCall().SendTime)
			}
		}
		for key, duration := range longest {
			if isClean {
				trips[key] = append(trips[key], longestTrip{duration, trigger.Reply.Failure})
			}
		}
	}
	timeouts := Timeouts{}
	for key := range trips {
		timeouts[key] = findFailureThreshold(trips[key])
	}
	return timeouts
}

// findFailureThreshold returns the roundest timeout between the longest trip of a successful activation and the
// longer ones, or 0 if those may have failed by chance.
func findFailureThreshold(trips []longestTrip) int64 {
	slices.SortStableFunc(trips, func(a, b longestTrip) int { return cmp.Compare(b.duration, a.duration) })
	slowCount := slices.IndexFunc(trips, func(trip longestTrip) bool { return !trip.isFailed })
	if slowCount < 1 {
		return 0
	}
	failedCount := len(slices.DeleteFunc(slices.Clone(trips), func(trip longestTrip) bool { return !trip.isFailed }))
	if math.Pow(float64(failedCount+1)/float64(len(trips)), float64(slowCount)) > maxMaskedChance {
		return 0
	}
	lowest, highest := trips[slowCount].duration, trips[slowCount-1].duration
	for _, milliseconds := range []int64{10_000, 1000, 500, 100, 50, 10, 5, 1} {
		unit := milliseconds * timeoutResolution
		if timeout := (lowest/unit + 1) * unit; timeout < highest {
			return timeout
		}
	}
	return 0
}
