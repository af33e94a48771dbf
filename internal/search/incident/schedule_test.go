package incident

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/stitch"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/search/index"
)

// schedule describes the calls of two hosts to one component, and a fault that they meet.
type schedule struct {
	host, component string
	kind            Kind // empty for none
	fault           timeline.Range
	// If period is not 0, the fault lasts for only the first quarter of each.
	period int64
	// getRate returns the calls a second. Outside the fault, refusalShare are refused and timeoutShare are late.
	getRate                    func(time int64) float64
	refusalShare, timeoutShare float64
	sparedShare                float64 // of the calls during the fault, which do not meet it
	skew                       int64   // of the second caller's clock
}

// generateSymptoms adds the work of s in the window of site, and returns its symptoms and the number of calls that met the fault.
func (s *schedule) generateSymptoms(random *rand.Rand, site *testSite) (symptoms []*Symptom, failedCount int64) {
	const timeout = second / 5
	type symptomKey struct {
		sign     index.Sign
		witness  string
		interval int64
	}
	byKey := map[symptomKey]*Symptom{}
	for sent := origin; sent < site.Window.End; sent += 1 + int64(random.ExpFloat64()/s.getRate(sent)*float64(second)) {
		witness, skew := "a", int64(0)
		if random.IntN(2) == 0 {
			witness, skew = "b", s.skew
		}
		isFaulty := s.kind != "" && s.fault.Contains(sent) && (s.period == 0 || (sent-s.fault.Start)%s.period < s.period/4) &&
			(s.sparedShare == 0 || random.Float64() >= s.sparedShare)
		sign, component, start, end, isAnswered := index.NoSign, s.component, sent, sent, true
		switch draw := random.Float64(); {
		case !isFaulty && draw < s.refusalShare, isFaulty && s.kind == Failing:
			sign, witness, skew = index.Refusal, "", 0
		case !isFaulty && draw < s.refusalShare+s.timeoutShare, isFaulty && s.kind == Slow:
			sign, end = index.NoReply, sent+2*timeout
		case !isFaulty:
		case s.kind == Refusing:
			sign, isAnswered = index.Abort, false
		case s.kind == Stalled:
			sign, end = index.NoReply, s.fault.End
		default: // the callers give up their connections without a packet, so the block stays open
			sign, component, start, end, isAnswered = index.Unacknowledged, "", s.fault.Start, wire.OpenEnd, false
		}
		if isAnswered {
			site.addWork(s.host, s.component, end+skew, 1, map[bool]int64{true: 1}[sign == index.Refusal])
			site.addWork(s.host, "", end+skew, 1, 0)
		}
		found := sent + skew
		if sign == index.NoSign || !site.Window.Contains(found) {
			continue
		}
		key := symptomKey{sign, witness, getInterval(found)}
		if byKey[key] == nil {
			byKey[key] = &Symptom{
				Symptom:  &index.Symptom{Suspect: index.Suspect{Sign: sign}, Start: start + skew, FirstTime: found, Example: stitch.Locator{Time: found}},
				HostName: s.host, WitnessName: witness, ComponentName: component, ClassName: "class",
			}
			symptoms = append(symptoms, byKey[key])
		}
		symptom := byKey[key]
		symptom.RequestCount, symptom.LastStart, symptom.LastTime = symptom.RequestCount+1, start+skew, found
		if end == wire.OpenEnd {
			symptom.OpenCount++
		} else {
			symptom.End = max(symptom.End, end+skew)
		}
		if isFaulty {
			failedCount++
		}
	}
	return symptoms, failedCount
}

func drawBetween(random *rand.Rand, low, high float64) int64 {
	return int64((low + random.Float64()*(high-low)) * float64(second))
}

func TestRateWindowAndSkewChangeNoIncident(t *testing.T) {
	kinds := []Kind{HostUnreachable, LinkInterrupted, Refusing, Stalled, Slow, Failing}
	for seed := range uint64(1200) {
		random := rand.New(rand.NewPCG(seed, 0))
		s := schedule{host: "h", component: "c0", kind: kinds[seed%6], refusalShare: 0.05, timeoutShare: 0.001, skew: drawBetween(random, -2, 2)}
		rate := math.Pow(10, 2.7*random.Float64()-0.2) // 0.6 to 300 calls a second
		if s.kind == HostUnreachable {
			s.host = "dead"
		} else if s.kind == Slow || s.kind == Failing {
			rate += 3 // a slow component and a stalled one need some calls to differ, and the index omits rare refusals
		} else if s.kind == Refusing && seed%12 < 6 {
			s.period, rate = 3*second, rate+20
		}
		s.checkIncident(t, seed, random, rate)
	}
}

func TestFaultOfAShareOfTheCallsIsOneIncident(t *testing.T) {
	kinds := []Kind{Failing, Failing, Failing, LinkInterrupted, Refusing, Slow}
	for seed := range uint64(600) {
		random := rand.New(rand.NewPCG(seed, 1))
		s := schedule{host: "h", component: "c0", kind: kinds[seed%6], skew: drawBetween(random, -2, 2), sparedShare: 0.2 + 0.6*random.Float64()}
		failureRate := 13 + 30*random.Float64() // fewer than 10 refusals a second are ordinary
		if seed%6 == 0 {
			s.refusalShare = 0.005
		}
		s.checkIncident(t, seed, random, failureRate/(1-s.sparedShare))
	}
}

// checkIncident draws the fault of s and a window, and checks that their symptoms are exactly that incident.
func (s *schedule) checkIncident(t *testing.T, seed uint64, random *rand.Rand, rate float64) {
	s.getRate = func(int64) float64 { return rate }
	s.fault.Start = origin + drawBetween(random, 30, 40)
	s.fault.End = s.fault.Start + drawBetween(random, 90, 120)
	window := timeline.Range{Start: origin + drawBetween(random, 2, 15), End: s.fault.End + 30*second}
	startsInFault, endsInFault := random.IntN(3) == 0, random.IntN(3) == 0
	if startsInFault {
		window.Start = s.fault.Start + drawBetween(random, 5, 30)
	}
	if endsInFault {
		window.End = s.fault.End - drawBetween(random, 3, 10)
	}
	site := newTestSite(window)
	site.GetProfiledShares = func(string) index.ProfiledShares { return index.ProfiledShares{Refusal: s.refusalShare} }
	if startsInFault && endsInFault && s.sparedShare > 0 { // without healthy time, only other instances show that a minority is unusual
		for instance := 1; instance < classSize; instance++ {
			site.addWork("peer", fmt.Sprint("c", instance), window.Start, 1000, int64(1000*s.refusalShare))
		}
	}
	symptoms, failedCount := s.generateSymptoms(random, site)
	incidents := site.groupSymptoms(symptoms)
	name := fmt.Sprintf("seed %d, %.1f calls a second, a share of %.2f, %s with %d failed requests", seed, rate, 1-s.sparedShare, s.kind, failedCount)
	if len(incidents) != 1 || incidents[0].Kind != s.kind || incidents[0].Host != s.host {
		t.Errorf("%s: the incidents are %+v", name, incidents)
		return
	}
	found, tolerance := incidents[0], wire.MaxSkew+second+s.period+int64(8/rate/(1-s.sparedShare)*float64(second))
	isNear := func(actual, expected int64) bool { return max(actual-expected, expected-actual) <= tolerance }
	if found.MayStartEarlier != startsInFault || !startsInFault && !isNear(int64(found.Start), s.fault.Start) {
		t.Errorf("%s: the start is %v late, with MayStartEarlier %t", name, time.Duration(int64(found.Start)-s.fault.Start), found.MayStartEarlier)
	}
	if (found.End == nil) != endsInFault || !endsInFault && !isNear(int64(*found.End), s.fault.End) {
		t.Errorf("%s: the end is %v, expected %d with the window's at %d", name, found.End, s.fault.End, window.End)
	}
	if math.Abs(float64(found.FailedRequests-failedCount)) > 0.05*float64(failedCount)+2 {
		t.Errorf("%s: FailedRequests is %d", name, found.FailedRequests)
	}
}

func TestHourOfUnevenHealthyTrafficHasNoIncident(t *testing.T) {
	site := newTestSite(timeline.Range{Start: origin, End: origin + 3600*second})
	var symptoms []*Symptom
	for instance := range classSize {
		base := math.Pow(2.2, float64(instance)) // 1 to 250 calls a second, with peaks of 20 times that up to 500
		s := schedule{host: fmt.Sprint("h", instance), component: fmt.Sprint("c", instance), refusalShare: 0.05, timeoutShare: 0.005, getRate: func(time int64) float64 {
			if (time-origin)%(600*second) < 40*second {
				return min(20*base, 500)
			}
			return base
		}}
		own, _ := s.generateSymptoms(rand.New(rand.NewPCG(uint64(instance), 1)), site)
		symptoms = append(symptoms, own...)
	}
	if incidents := site.groupSymptoms(symptoms); len(incidents) > 0 {
		t.Errorf("the incidents are %+v, expected none", incidents)
	}
}

func describeIncidents(incidents []Incident) (lines []string) {
	for _, found := range incidents {
		lines = append(lines, fmt.Sprintf("%s %s at %d: %d, follows %d, confident %t", found.Kind, found.Host, getInterval(int64(found.Start)-origin),
			found.FailedRequests, len(found.MayFollow), found.Confidence > 0.9))
	}
	return lines
}

func TestRelatedFaults(t *testing.T) {
	hang := makeSeries(index.NoReply, "h", "a", "c", 10, 22, 30)
	for _, symptom := range hang {
		symptom.End = origin + 22*second
	}
	blocked := makeSeries(index.Unacknowledged, "x", "a", "", 10, 20, 30)
	for _, symptom := range blocked {
		symptom.CallerNames[0] = "caller"
	}
	lateAtCallee := makeSeries(index.NoReply, "b", "x", "d", 15, 20, 20)
	for _, symptom := range lateAtCallee {
		symptom.IsLateAtCallee = true
	}
	skewedQueue := makeSeries(index.NoReply, "a", "b", "caller", 10, 20, 30)
	for _, symptom := range skewedQueue {
		symptom.ClockOffset = 2 * second
	}
	for name, c := range map[string]struct {
		symptoms []*Symptom
		expected []string
	}{
		"a hang before a restart": {
			slices.Concat(hang, makeSeries(index.Abort, "h", "a", "c", 22, 24, 30)),
			[]string{"stalled h at 10: 360, follows 0, confident true", "refusing h at 22: 60, follows 0, confident true"},
		},
		"a relay without a capture": {
			slices.Concat(hang, makeSeries(index.Refusal, "dead", "", "relay", 10, 22, 25)),
			[]string{"stalled h at 10: 360, follows 0, confident true", "failing dead at 10: 300, follows 1, confident false"},
		},
		"a waiting caller without a capture": {
			slices.Concat(blocked, makeSeries(index.NoReply, "dead", "b", "d", 10, 20, 20)),
			[]string{"link_interrupted x at 10: 300, follows 0, confident true", "slow dead at 10: 200, follows 1, confident false"},
		},
		"a backlog that arrives through a waiting caller": {
			slices.Concat(blocked, makeSeries(index.NoReply, "a", "b", "caller", 11, 20, 30), makeSeries(index.NoReply, "b", "e", "d", 20, 22, 20)),
			[]string{"link_interrupted x at 10: 570, follows 0, confident true", "slow b at 20: 40, follows 1, confident false"},
		},
		"a queue behind a stalled component is no dissent": {
			slices.Concat(setCaller(makeSeries(index.NoReply, "h", "a", "c", 10, 20, 30), "caller"), makeSeries(index.NoReply, "a", "b", "caller", 11, 20, 30)),
			[]string{"slow h at 10: 570, follows 0, confident true"},
		},
		"a queue before one worker": {
			slices.Concat(setCaller(makeSeries(index.NoReply, "h", "a", "c", 10, 20, 5), "caller"), makeSeries(index.NoReply, "a", "b", "caller", 10, 20, 100)),
			[]string{"slow h at 10: 1050, follows 0, confident true"},
		},
		"a hang between a few calls into another fault": {
			slices.Concat(makeSeries(index.NoReply, "h", "e", "c", 10, 20, 30), setCaller(makeSeries(index.NoReply, "h", "a", "c", 10, 11, 5), "caller"),
				setCaller(makeSeries(index.NoReply, "h", "a", "c", 19, 20, 5), "caller"), makeSeries(index.NoReply, "a", "b", "caller", 10, 20, 100)),
			[]string{"slow a at 10: 1000, follows 0, confident true", "slow h at 10: 310, follows 0, confident true"},
		},
		"a queue on a host whose clock is ahead": {
			slices.Concat(setCaller(makeSeries(index.NoReply, "h", "a", "c", 12, 22, 30), "caller"), skewedQueue),
			[]string{"slow h at 12: 600, follows 0, confident true"},
		},
		"a hang whose backlog meets another fault": {
			slices.Concat(blocked[:1], makeSeries(index.Unacknowledged, "x", "a", "", 11, 17, 30), blocked[7:], makeSeries(index.NoReply, "b", "e", "caller", 11, 20, 30)),
			[]string{"link_interrupted x at 10: 300, follows 0, confident true", "slow b at 11: 270, follows 1, confident false"},
		},
		"a slow caller that recovers while its calls still meet another fault": {
			slices.Concat(blocked, makeSeries(index.NoReply, "b", "e", "caller", 11, 14, 30)),
			[]string{"link_interrupted x at 10: 300, follows 0, confident true", "slow b at 11: 90, follows 1, confident false"},
		},
		"timeouts of a host whose link is interrupted": {
			slices.Concat(blocked, makeSeries(index.NoReply, "b", "x", "d", 15, 20, 20)), []string{"link_interrupted x at 10: 400, follows 0, confident true"},
		},
		"the same, if the callee's tap shows late replies": {
			slices.Concat(blocked, lateAtCallee),
			[]string{"link_interrupted x at 10: 300, follows 0, confident true", "slow b at 15: 100, follows 1, confident false"},
		},
		"a dead host and a link that fail together": {
			slices.Concat(blocked, makeSeries(index.Unacknowledged, "dead", "a", "", 10, 20, 20)),
			[]string{"link_interrupted x at 10: 300, follows 0, confident true", "host_unreachable dead at 10: 200, follows 0, confident true"},
		},
		"a skewed capture continues": {
			makeSeries(index.Unacknowledged, "skewed", "a", "", 10, 20, 30), []string{"link_interrupted skewed at 10: 300, follows 0, confident true"},
		},
	} {
		if actual := describeIncidents(groupMinute(c.symptoms)); !slices.Equal(actual, c.expected) {
			t.Errorf("%s: the incidents are %q, expected %q", name, actual, c.expected)
		}
	}
}

func setCaller(symptoms []*Symptom, caller string) []*Symptom {
	for _, symptom := range symptoms {
		symptom.CallerNames[0] = caller
	}
	return symptoms
}

// A grouping that is cubic in stallCount would take days, and so exceed the timeout of the test.
func TestManyStallsWithWaitingCallers(t *testing.T) {
	const stallCount, period = 20_000, 120 // 28 days
	site := newTestSite(timeline.Range{Start: origin, End: origin + stallCount*period*second})
	var symptoms []*Symptom
	for start := int64(0); start < stallCount*period; start += period {
		symptoms = append(symptoms, setCaller(makeSeries(index.NoReply, "h", "a", "c", start, start+2, 6), "caller")...)
		symptoms = append(symptoms, makeSeries(index.NoReply, "a", "b", "caller", start, start+2, 6)...)
		site.addWork("h", "c", origin+(start+2)*second, 12, 0)
		site.addWork("a", "caller", origin+(start+2)*second, 12, 0)
	}
	if incidents := site.groupSymptoms(symptoms); len(incidents) != stallCount || incidents[0].WaitingComponents == nil {
		t.Errorf("%d incidents, expected %d with a waiting component", len(incidents), stallCount)
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := Group(ctx, symptoms, &site.Site); err != context.Canceled {
		t.Errorf("a canceled grouping gives the error %v", err)
	}
}

func TestTimeoutsAtTheShareOfTheProfileAreNoIncident(t *testing.T) {
	for profiledShare, expected := range map[float64]int{0: 1, 0.08: 0} {
		site := newTestSite(timeline.Range{Start: origin, End: origin + 600*second})
		site.GetProfiledShares = func(string) index.ProfiledShares { return index.ProfiledShares{Refusal: 0.05, NoReply: profiledShare} }
		s := schedule{host: "h", component: "c0", refusalShare: 0.05, timeoutShare: 0.08, getRate: func(int64) float64 { return 100 }}
		symptoms, _ := s.generateSymptoms(rand.New(rand.NewPCG(1, 1)), site)
		if incidents := site.groupSymptoms(symptoms); len(incidents) != expected {
			t.Errorf("with a share of %v in the profile the incidents are %q, expected %d", profiledShare, describeIncidents(incidents), expected)
		}
	}
}

func TestBlockedFlowsOfOneSenderNameIt(t *testing.T) {
	block := func(host, witness string, requestCount int64) []*Symptom {
		return makeSeries(index.Unacknowledged, host, witness, "", 10, 20, requestCount)
	}
	stray := makeSeries(index.Unacknowledged, "y", "server", "", 12, 13, 1)
	stray[0].End += 5 * second
	for name, c := range map[string]struct {
		symptoms []*Symptom
		expected string
	}{
		"two receivers":                  {slices.Concat(block("x", "server", 15), block("y", "server", 15)), "server"},
		"three rare receivers":           {slices.Concat(block("x", "server", 1), block("y", "server", 1), block("z", "server", 1)), "server"},
		"one receiver and a lost packet": {slices.Concat(block("x", "server", 15), stray), "x"},
		"two senders":                    {slices.Concat(block("x", "server", 15), block("x", "y", 15)), "x"},
	} {
		site := newTestSite(timeline.Range{Start: origin, End: origin + 60*second})
		for _, host := range []string{"server", "x", "y", "z"} {
			for interval := range int64(60) {
				site.addWork(host, "", origin+interval*second, 30, 0)
			}
		}
		if incidents := site.groupSymptoms(c.symptoms); len(incidents) != 1 || incidents[0].Host != c.expected {
			t.Errorf("%s: the incidents are %+v, expected one of %s", name, incidents, c.expected)
		}
	}
}

func TestFailuresThatARelayWithoutRunsPassesOnAreUsual(t *testing.T) {
	for refusalCount, expected := range map[int64]int{20: 0, 150: 1} {
		symptoms := makeSeries(index.Refusal, "dead", "", "relay", 40, 60, refusalCount)
		site := newMinuteSite(symptoms)
		site.GetProfiledShares = func(string) index.ProfiledShares { return index.ProfiledShares{Failure: 0.05} }
		for _, symptom := range symptoms {
			work := site.findWork("dead", "relay", symptom.FirstTime)
			work.UnresolvedCount = work.ReplyCount
		}
		if incidents := site.groupSymptoms(symptoms); len(incidents) != expected {
			t.Errorf("%d failures of 200 replies a second give the incidents %q, expected %d", refusalCount, describeIncidents(incidents), expected)
		}
	}
}

func TestPendingHandshakesOfASlowComponentAreNoFaultOfItsPath(t *testing.T) {
	for caller, expected := range map[string]Kind{"caller": Slow, "other": LinkInterrupted} {
		site := newTestSite(timeline.Range{Start: origin, End: origin + 60*second})
		for interval := range int64(60) {
			site.addWork("h", "c", origin+interval*second, 10, 0)
			site.addWork("h", "", origin+interval*second, 30, 0)
		}
		incidents := site.groupSymptoms(slices.Concat(setCaller(makeSeries(index.NoReply, "h", "a", "c", 10, 20, 20), "caller"),
			setCaller(makeSeries(index.PendingHandshake, "h", "a", "", 11, 19, 2), caller)))
		if len(incidents) != 1 || incidents[0].Kind != expected || incidents[0].FailedRequests != 216 {
			t.Errorf("the handshakes of %s give the incidents %q, expected one that is %s", caller, describeIncidents(incidents), expected)
		}
	}
}

func TestRecurringBriefStallsAreAnIncidentOnlyAboveTheOrdinaryShare(t *testing.T) {
	for requestCount, expected := range map[int64]int{25: 0, 100: 1} {
		site := newTestSite(timeline.Range{Start: origin, End: origin + 60*second})
		var symptoms []*Symptom
		for interval := range int64(60) {
			if site.addWork("h", "c", origin+interval*second, 550, 0); interval%4 == 0 {
				stall := makeSeries(index.NoReply, "h", "a", "c", interval, interval+1, requestCount)[0]
				end := stall.Start + second/20
				stall.End, stall.LastStart, stall.LastTime, symptoms = end, end, end, append(symptoms, stall)
			}
		}
		if incidents := site.groupSymptoms(symptoms); len(incidents) != expected {
			t.Errorf("%d timeouts in 2,200 calls give the incidents %q, expected %d", requestCount, describeIncidents(incidents), expected)
		}
	}
}

func TestBlockedHandshakesOfOneCallerAreNotDoubted(t *testing.T) {
	site := newTestSite(timeline.Range{Start: origin, End: origin + 60*second})
	for interval := range int64(60) {
		site.addWork("h", "", origin+interval*second, 4, 0)
	}
	actual := describeIncidents(site.groupSymptoms(makeSeries(index.PendingHandshake, "h", "a", "", 10, 20, 15)))
	if expected := []string{"link_interrupted h at 10: 150, follows 0, confident true"}; !slices.Equal(actual, expected) {
		t.Errorf("the incidents are %q, expected %q", actual, expected)
	}
}
