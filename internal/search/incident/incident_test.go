package incident

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/stitch"
	"kilntrace/internal/search/index"
)

const (
	second    = int64(time.Second)
	origin    = 1_800_000_000 * second
	classSize = 8
)

// makeSeries returns requestCount requests in each second of [first, end), which name component, or else host.
func makeSeries(sign index.Sign, host, witness, component string, first, end, requestCount int64) (symptoms []*Symptom) {
	for start := origin + first*second; start < origin+end*second; start += second {
		last := start + second - 1
		symptoms = append(symptoms, &Symptom{
			Symptom: &index.Symptom{
				Suspect: index.Suspect{Sign: sign}, RequestCount: requestCount,
				Start: start, End: last, LastStart: last, FirstTime: start, LastTime: last,
				Example: stitch.Locator{Time: start}, Values: []index.FieldCount{{FieldValue: index.FieldValue{Name: "route", Value: "7"}, Count: requestCount - 1}},
			},
			HostName: host, WitnessName: witness, ComponentName: component, ClassName: "class",
		})
	}
	return symptoms
}

func groupMinute(symptoms []*Symptom) []Incident {
	return newMinuteSite(symptoms).groupSymptoms(symptoms)
}

// newMinuteSite has 200 calls a second for each host and component, except while that has a symptom other than a refusal.
func newMinuteSite(symptoms []*Symptom) *testSite {
	const callCount = 200
	site := newTestSite(timeline.Range{Start: origin, End: origin + 60*second})
	for _, symptom := range symptoms {
		if !site.hasWork(symptom.HostName, symptom.ComponentName) {
			for interval := range int64(60) {
				site.addWork(symptom.HostName, symptom.ComponentName, origin+interval*second, callCount, 0)
			}
		}
	}
	for _, symptom := range symptoms {
		for time := symptom.FirstTime; time <= symptom.LastTime; time += second {
			if work := site.findWork(symptom.HostName, symptom.ComponentName, time); symptom.Sign == index.Refusal {
				work.ReplyCount, work.RefusalCount = max(work.ReplyCount, symptom.RequestCount), symptom.RequestCount
			} else {
				*work = index.Work{}
			}
		}
	}
	return site
}

func TestGroup(t *testing.T) {
	var usual []*Symptom
	for instance := range int64(classSize) {
		usual = append(usual, makeSeries(index.Refusal, "h", "", fmt.Sprint("c", instance), 0, 60, 5+4*instance)...)
	}
	waiting := makeSeries(index.Unacknowledged, "dead", "a", "", 10, 20, 30)
	for position := range waiting {
		waiting[position].CallerNames[0] = "caller"
	}
	block := func(host string, requestCount int64, starts ...int64) (symptoms []*Symptom) {
		for _, start := range starts {
			for _, witness := range []string{"a", "b"} {
				symptom := makeSeries(index.Unacknowledged, host, witness, "", start, start+1, requestCount)[0]
				symptom.LastStart = symptom.Start
				symptoms = append(symptoms, symptom)
			}
		}
		return symptoms
	}
	lateCalls := makeSeries(index.Unacknowledged, "dead", "a", "", 10, 30, 30)
	lateCalls[9].CallerNames[0], lateCalls[9].FirstTime = "hung", lateCalls[9].LastTime-second/100
	lateCalls[9].LastTime += second
	for name, c := range map[string]struct {
		symptoms []*Symptom
		expected []string
	}{
		"usual refusals":       {usual, nil},
		"one slow reply":       {makeSeries(index.NoReply, "h", "a", "c", 5, 7, 3), nil},
		"a rise of refusals":   {slices.Concat(usual, makeSeries(index.Refusal, "g", "", "x", 20, 30, 50)), []string{"failing [g] [x] 20 500"}},
		"refusals from before": {slices.Concat(usual, makeSeries(index.Refusal, "g", "", "x", 0, 60, 400)), []string{"failing [g] [x] 0 24000 open"}},
		"a dead host, blamed on a peer by some": {
			slices.Concat(waiting, makeSeries(index.Disconnected, "b", "dead", "", 10, 20, 5), makeSeries(index.NoReply, "dead", "b", "dead-1", 10, 12, 5)),
			[]string{"host_unreachable [dead] [dead-1] 10 360"},
		},
		"a queue behind a dead host": {
			slices.Concat(waiting, makeSeries(index.NoReply, "a", "b", "caller", 11, 20, 50)), []string{"host_unreachable [dead] [dead-1] 10 750 waiting [caller]"},
		},
		"a hung component that calls into a fault as it resumes": {
			slices.Concat(lateCalls, makeSeries(index.NoReply, "a", "b", "hung", 10, 20, 5)),
			[]string{"host_unreachable [dead] [dead-1] 10 600", "slow [a] [hung] 10 50"},
		},
		"an overload after a recovery": {
			slices.Concat(waiting, makeSeries(index.NoReply, "a", "b", "c", 20, 22, 50)),
			[]string{"host_unreachable [dead] [dead-1] 10 300", "slow [a] [c] 20 100 may follow"},
		},
		"a flapping switch whose first interruption one host does not show, and a link that first fails with it": {
			slices.Concat(block("x", 40, 10, 13, 16), block("y", 40, 13, 16), block("w", 40, 10, 12, 15)),
			[]string{"link_interrupted [x y] [x-1 y-1] 10 400", "link_interrupted [w] [w-1] 10 240"},
		},
		"a switch, and a later link": {
			slices.Concat(makeSeries(index.Unacknowledged, "x", "a", "", 10, 20, 30), makeSeries(index.Unacknowledged, "y", "a", "", 10, 20, 30),
				makeSeries(index.Unacknowledged, "z", "a", "", 12, 20, 30)),
			[]string{"link_interrupted [x y] [x-1 y-1] 10 600", "link_interrupted [z] [z-1] 12 240"},
		},
		"a flapping link": {
			slices.Concat(makeSeries(index.Unacknowledged, "x", "a", "", 10, 12, 30), makeSeries(index.Unacknowledged, "x", "a", "", 15, 17, 30)),
			[]string{"link_interrupted [x] [x-1] 10 120"},
		},
	} {
		incidents := groupMinute(slices.Clone(c.symptoms))
		var actual []string
		for _, found := range incidents {
			line := fmt.Sprint(found.Kind, " ", found.ListHosts(), " ", found.Components, " ", (int64(found.Start)-origin)/second, " ", found.FailedRequests)
			if found.End == nil {
				line += " open"
			}
			if found.WaitingComponents != nil {
				line += fmt.Sprint(" waiting ", found.WaitingComponents)
			}
			if found.MayFollow != nil && found.Confidence <= 0.5 {
				line += " may follow"
			}
			if actual = append(actual, line); len(found.Shared) != 1 || found.Shared[0].Count >= found.FailedRequests {
				t.Errorf("%s: shared values are %v, expected the route of most of %d requests", name, found.Shared, found.FailedRequests)
			}
		}
		if !slices.Equal(actual, c.expected) {
			t.Errorf("%s: incidents are %q, expected %q", name, actual, c.expected)
		}
		shuffled := slices.Clone(c.symptoms)
		rand.New(rand.NewPCG(1, 2)).Shuffle(len(shuffled), reflect.Swapper(shuffled))
		if again := groupMinute(shuffled); !reflect.DeepEqual(again, incidents) {
			t.Errorf("%s: another order of the symptoms gives %+v, expected %+v", name, again, incidents)
		}
	}
}

// BenchmarkGroupOfAStorm has 240 dead hosts for five minutes, each with eight callers whose queues overflow.
func BenchmarkGroupOfAStorm(b *testing.B) {
	var symptoms []*Symptom
	for host := range 240 {
		for peer := range 8 {
			witness := fmt.Sprint("w", (host+peer)%360)
			blocked := makeSeries(index.Unacknowledged, fmt.Sprint("h", host), witness, "", int64(host%30), 300, 30)
			for block := range slices.Chunk(blocked, int(index.BlockLength/second)) { // as a scan joins them
				first := block[0]
				first.CallerNames[0], first.RequestCount = witness+"-1", countRequests(block)
				first.Start, first.LastStart, first.End, first.LastTime = blocked[0].Start, blocked[0].Start, 0, block[len(block)-1].LastTime
				first.OpenCount, symptoms = first.RequestCount, append(symptoms, first)
			}
		}
		symptoms = append(symptoms, makeSeries(index.NoReply, fmt.Sprint("w", host), "desk", fmt.Sprint("w", host, "-1"), 30, 300, 20)...)
	}
	for b.Loop() {
		groupMinute(slices.Clone(symptoms))
	}
}

func TestSilenceOfAHostWhoseCaptureIsMissingIsUncertain(t *testing.T) {
	for host, isUncertain := range map[string]bool{"dead": true, "x": false, "database": false} {
		incidents := groupMinute(makeSeries(index.NoReply, host, "a", "c", 10, 20, 30))
		if len(incidents) != 1 || incidents[0].Confidence <= 0.5 != isUncertain {
			t.Errorf("host %s has the incidents %+v, expected one with isUncertain %t", host, incidents, isUncertain)
		}
	}
}
