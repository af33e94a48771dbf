package index

import (
	"math"
	"time"

	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// maxPeriod is the longest period of a message whose absence the index detects.
const maxPeriod = int64(5 * time.Second)

// noTimeout is the timeout of a call that some handler of the class awaits without limit.
const noTimeout = math.MaxInt64

// expectation is what the model expects of one message type from one class.
type expectation struct {
	timeout int64 // the longest with which the class makes the call; 0 if it never does
	period  int64 // of a regular timer that always sends the message; else 0
}

// Rules holds the timeouts and periods of a model. It is immutable.
type Rules struct {
	Model        *model.Model
	expectations [][]expectation // by sending component, then by type
}

// NewRules derives the rules of m.
func NewRules(m *model.Model) *Rules {
	rules := &Rules{Model: m}
	byClass := map[string][]expectation{}
	for index := range m.Rules {
		rule := &m.Rules[index]
		if byClass[rule.Class] == nil {
			byClass[rule.Class] = make([]expectation, len(m.Types))
		}
		for step := range model.WalkSteps(rule.Steps) {
			if typeIndex, found := m.FindType(step.Message); found {
				byClass[rule.Class][typeIndex].addStep(rule, step)
			}
		}
	}
	for _, component := range m.Deployment.Components {
		rules.expectations = append(rules.expectations, byClass[component.Class])
	}
	return rules
}

func (e *expectation) addStep(rule *model.Rule, step *model.Step) {
	if step.Operation == model.Call {
		e.timeout = max(e.timeout, step.Timeout)
		if step.Timeout == 0 {
			e.timeout = noTimeout
		}
	}
	if rule.Period.Total() == 0 || step.Count*100 < rule.Count*99 {
		return
	}
	if period := rule.Period.Percentile(50); period <= maxPeriod && rule.Period.Percentile(90) <= 2*rule.Period.Percentile(10) {
		e.period = max(e.period, period)
	}
}

func (r *Rules) getExpectation(sender deployment.ComponentIndex, typeIndex wire.TypeIndex) expectation {
	if sender < 0 || typeIndex < 0 || int(typeIndex) >= len(r.expectations[sender]) {
		return expectation{}
	}
	return r.expectations[sender][typeIndex]
}

// exceedsTimeout reports whether the sender of call had stopped waiting after latency.
func (r *Rules) exceedsTimeout(call *wire.Event, latency int64) bool {
	timeout := r.getExpectation(call.From, call.Type).timeout
	return timeout > 0 && latency > timeout
}
