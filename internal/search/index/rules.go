package index

import (
	"cmp"
	"math"
	"slices"
	"time"

	"kilntrace/internal/engine/ledger"
	"kilntrace/internal/engine/verdict"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// maxPeriod is the longest period of a message whose absence the index detects.
const maxPeriod = int64(5 * time.Second)

// expectation is what the model expects of one message type from one class.
type expectation struct {
	period          int64 // of a regular timer that always sends the message; else 0
	isSent          bool
	timeout         int64  // the longest wait of a call; 0 if it is never called
	shortestTimeout int64  // of a call; 0 if it has none
	receiverClass   string // of a periodic message that goes to one instance at a time
}

// Rules holds the timeouts and periods of a model. It is immutable.
type Rules struct {
	Model *model.Model
	// LongestPeriod is that of the periodic messages, or 0.
	LongestPeriod   int64
	expectations    [][]expectation // by sending component, then by type
	timeouts        *verdict.Timeouts
	usualDurations  []int64 // by type; see usualPercentile
	medianDurations []int64 // by type
	// outerTimeouts has, by type, the shortest timeout of the calls that can wait for a call of that type, or else math.MaxInt64.
	outerTimeouts []int64
	programs      map[string]*program
	classCalls    map[string]profiledCalls
	// hasUnansweredTriggers marks the components that also run without a captured reply: for a timer, an event or a hidden call.
	hasUnansweredTriggers []bool
}

// NewRules derives the rules of m.
func NewRules(m *model.Model) *Rules {
	rules := &Rules{Model: m, timeouts: verdict.NewTimeouts(m), usualDurations: ledger.MeasureDurations(m, usualPercentile),
		medianDurations: ledger.MeasureDurations(m, 50)}
	byProgram := map[string][]expectation{}
	for index := range m.Rules {
		rule := &m.Rules[index]
		if byProgram[rule.GetProgram()] == nil {
			byProgram[rule.GetProgram()] = make([]expectation, len(m.Types))
		}
		for step := range model.WalkSteps(rule.Steps) {
			if typeIndex, found := m.FindType(step.Message); found {
				byProgram[rule.GetProgram()][typeIndex].addStep(rule, step)
				rules.LongestPeriod = max(rules.LongestPeriod, byProgram[rule.GetProgram()][typeIndex].period)
			}
		}
	}
	for _, component := range m.Deployment.Components {
		rules.expectations = append(rules.expectations, byProgram[component.GetProgram()])
	}
	rules.describePrograms()
	rules.outerTimeouts = computeOuterTimeouts(m)
	return rules
}

// computeOuterTimeouts returns Rules.outerTimeouts. The timeout of a call bounds all calls that its handler makes, at any depth.
func computeOuterTimeouts(m *model.Model) []int64 {
	outer := slices.Repeat([]int64{math.MaxInt64}, len(m.Types))
	bounds := slices.Clone(outer) // also by their own timeouts
	for isChanged := true; isChanged; {
		isChanged = false
		for index := range m.Rules {
			inherited := int64(math.MaxInt64)
			if trigger, found := m.FindType(m.Rules[index].Trigger); found {
				inherited = bounds[trigger]
			}
			for step := range model.WalkSteps(m.Rules[index].Steps) {
				if call, found := m.FindType(step.Message); found && step.Operation == model.Call {
					outer[call] = min(outer[call], inherited)
					if bound := min(inherited, cmp.Or(step.Timeout, math.MaxInt64)); bound < bounds[call] {
						bounds[call], isChanged = bound, true
					}
				}
			}
		}
	}
	return outer
}

// mayExceedOuterTimeout reports whether a received call has taken most of the timeout of a call that can wait for it. The attribution
// of that call then continues at what this one has waited for.
func (r *Rules) mayExceedOuterTimeout(call, reply *wire.Event) bool {
	return !call.Outbound && call.Type != wire.UnknownType && reply.Time-call.Time > r.outerTimeouts[call.Type]/2
}

func (e *expectation) addStep(rule *model.Rule, step *model.Step) {
	if e.isSent = true; step.Operation == model.Call {
		e.timeout = max(e.timeout, cmp.Or(step.Timeout, math.MaxInt64), step.LongestWait)
		e.shortestTimeout = min(cmp.Or(e.shortestTimeout, step.Timeout), cmp.Or(step.Timeout, math.MaxInt64))
	}
	if rule.Period.Total() == 0 || step.Count*100 < rule.Count*99 {
		return
	}
	if period := rule.Period.Percentile(50); period <= maxPeriod && rule.Period.Percentile(90) <= 2*rule.Period.Percentile(10) {
		e.period = max(e.period, period)
		if !step.FanoutAll {
			e.receiverClass = step.To
		}
	}
}

func (e expectation) getTimeout() int64 { return cmp.Or(e.timeout, math.MaxInt64) }

func (r *Rules) hasTap(host deployment.HostIndex) bool {
	return host != deployment.UnknownHost && r.Model.Deployment.Hosts[host].IsCaptured()
}

func (r *Rules) getExpectation(sender deployment.ComponentIndex, typeIndex wire.TypeIndex) expectation {
	if sender < 0 || typeIndex < 0 || int(typeIndex) >= len(r.expectations[sender]) {
		return expectation{}
	}
	return r.expectations[sender][typeIndex]
}

// listPeriodicReceivers returns the peers among which the sender of record chooses for that periodic message.
func (r *Rules) listPeriodicReceivers(record *Record) (peers []deployment.ComponentIndex) {
	site, class := r.Model.Deployment, r.getExpectation(record.From, record.Type).receiverClass
	for _, peer := range site.ListClassComponents(class) {
		if peer != record.From && site.HasPeer(record.From, peer) {
			peers = append(peers, peer)
		}
	}
	return peers
}

// countPeriodicReceivers returns among how many peers the sender of record chooses for that periodic message, and how many of
// them are on its own host.
func (r *Rules) countPeriodicReceivers(record *Record) (localCount, peerCount int) {
	host, _ := record.GetHosts()
	for _, peer := range r.listPeriodicReceivers(record) {
		if peerCount++; r.Model.Deployment.GetComponentHost(peer) == host {
			localCount++
		}
	}
	return localCount, max(peerCount, localCount+1) // the receiver of record may have moved away
}

// messageExpectation is what the model expects of one message, over all components that can have sent it.
type messageExpectation struct {
	period     int64                     // the greatest expectation.period
	soleSender deployment.ComponentIndex // or deployment.UnknownComponent
}

// expectMessage returns the expectation of an event of host. Packets can leave its sender open, as HTTP does.
func (r *Rules) expectMessage(host deployment.HostIndex, event *wire.Event) messageExpectation {
	if event.From != deployment.UnknownComponent {
		return messageExpectation{r.getExpectation(event.From, event.Type).period, event.From}
	}
	merged := messageExpectation{soleSender: deployment.UnknownComponent}
	if !event.Outbound {
		host = event.Peer
	}
	if host < 0 {
		return merged
	}
	site, senderCount := r.Model.Deployment, 0
	for _, senders := range [...][]deployment.ComponentIndex{site.ListHostComponents(host), site.ListStandbyComponents(host)} {
		for _, sender := range senders {
			expected := r.getExpectation(sender, event.Type)
			if !expected.isSent || event.To != deployment.UnknownComponent && !site.HasPeer(sender, event.To) {
				continue
			}
			merged = messageExpectation{max(merged.period, expected.period), sender}
			senderCount++
		}
	}
	if senderCount != 1 {
		merged.soleSender = deployment.UnknownComponent
	}
	return merged
}
