package ledger

import (
	"cmp"
	"time"

	"kilntrace/internal/model"
	"kilntrace/internal/model/wire"
)

const (
	// PromptDelay is how long after any call a loss is a more probable reason for the lack of its reply than a stall.
	PromptDelay = int64(500 * time.Millisecond)
	// SettleDelay is how long after a loss, and after the duration of its type, the captured reply to a call is still searched.
	SettleDelay = 3 * PromptDelay
	// EarlyTimerDivisor gives the share of a timeout that can have passed before its call reaches the wire.
	EarlyTimerDivisor = 10
)

// Limits holds how long the calls of a model take. It is immutable.
type Limits struct {
	model               *model.Model
	durations, timeouts []int64 // by type
}

// NewLimits derives the limits of m.
func NewLimits(m *model.Model) *Limits {
	limits := &Limits{model: m, durations: MeasureDurations(m, 100), timeouts: make([]int64, len(m.Types))}
	for index := range m.Rules {
		for step := range model.WalkSteps(m.Rules[index].Steps) {
			if typeIndex, found := m.FindType(step.Message); found && step.Operation == model.Call {
				limits.timeouts[typeIndex] = max(limits.timeouts[typeIndex], step.Timeout)
			}
		}
	}
	return limits
}

// MeasureDurations returns, by type, how long a call takes if each delay of its handlers is at the given percentile of the profile. It is 0
// for a type without a handler.
func MeasureDurations(m *model.Model, percentile int) (durations []int64) {
	meter := durationMeter{m.Parameters.MaxActivation, percentile, map[string][]*model.Rule{}, map[*model.Rule]int64{}}
	for index := range m.Rules {
		rule := &m.Rules[index]
		meter.handlers[rule.Trigger] = append(meter.handlers[rule.Trigger], rule)
	}
	for index := range m.Types {
		durations = append(durations, meter.measureCall(m.Types[index].Name, ""))
	}
	return durations
}

// getDuration returns the longest time that the profile gives a call of its type, or 0 if it has no handler for that.
func (l *Limits) getDuration(call *wire.Event) int64 {
	if call.Type == wire.UnknownType {
		return 0
	}
	return l.durations[call.Type]
}

// getTimeout returns the longest timeout that the model has for a call of its type, or 0.
func (l *Limits) getTimeout(call *wire.Event) int64 {
	if call.Type == wire.UnknownType {
		return 0
	}
	return l.timeouts[call.Type]
}

// getDeadline returns from when a packet of the callee shows that it has sent no reply to call in time.
func (l *Limits) getDeadline(call *wire.Event) int64 {
	switch timeout := l.getTimeout(call); {
	case call.IsConnectionAttempt():
		return call.Time + 1
	case timeout > 0:
		return call.Time + timeout - timeout/EarlyTimerDivisor
	}
	return call.GetLatestReadTime() + max(l.getDuration(call), PromptDelay)
}

// durationMeter adds up a percentile of the profiled delays on the longest path through each rule.
type durationMeter struct {
	maxDuration int64
	percentile  int
	handlers    map[string][]*model.Rule // by trigger
	durations   map[*model.Rule]int64
}

// measureCall returns the duration of the handlers of message in class, or in any class if that is empty.
func (m *durationMeter) measureCall(message, class string) (longest int64) {
	for _, rule := range m.handlers[message] {
		if class != "" && rule.Class != class {
			continue
		}
		if _, isKnown := m.durations[rule]; !isKnown {
			m.durations[rule] = 0 // for a recursive call
			m.durations[rule] = m.measureSteps(rule.Steps)
		}
		longest = max(longest, m.durations[rule])
	}
	return longest
}

func (m *durationMeter) measureSteps(steps []model.Step) (total int64) {
	for index := range steps {
		step := &steps[index]
		total += step.Delay.Percentile(m.percentile) + step.Spread.Percentile(m.percentile)
		if step.Operation == model.Call {
			total += min(m.measureCall(step.Message, step.To), cmp.Or(max(step.Timeout, step.LongestWait), m.maxDuration))
		}
		var longestBranch int64
		for _, branch := range step.ListSequences() {
			longestBranch = max(longestBranch, m.measureSteps(*branch))
		}
		iterationCount := min(int64(max(step.MaxIterations, 1)), m.maxDuration/max(longestBranch, 1)+1)
		total = min(total+longestBranch*iterationCount, m.maxDuration)
	}
	return total
}
