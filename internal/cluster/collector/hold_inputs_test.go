package collector_test

import (
	"net/http"
	"reflect"
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/packets/capture/capturetest"
	"kilntrace/internal/packets/segment"
	"kilntrace/internal/sim/journeytest"
)

// importSite publishes the model of site, and imports span in segments of 10 s.
func (f *fixture) importSite(site *journeytest.Site, span timeline.Range) {
	data, err := site.Model.Marshal()
	requireSuccess(f.t, err)
	_, err = f.Client(0).PublishModel(f.t.Context(), data, time.Time{})
	requireSuccess(f.t, err)
	for _, host := range site.Model.Deployment.Hosts {
		var segments [][]byte
		for start := span.Start; start < span.End; start += int64(10 * time.Second) {
			header := segment.Header{Host: host.Name, Epoch: 1, Range: timeline.Range{Start: start, End: start + int64(10*time.Second)}}
			window, err := site.ReadWindow(f.t.Context(), host.Name, header.Range)
			requireSuccess(f.t, err)
			segments = append(segments, encodeSegment(f.t, header, capturetest.ReadFrames(f.t, window.Frames)))
		}
		f.uploadSegments(api.Epoch{Host: host.Name, ID: 1, Start: span.Start, End: span.End}, segments...)
	}
}

// The hold has only the replies of a successful trace that began 5 minutes earlier.
func TestHoldKeepsTheInputsOfItsAnswers(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 2, collectortest.Options{})
		site := journeytest.NewSite(t, journeytest.BinaryTCP, time.Millisecond, 40*time.Minute)
		site.Model.Parameters.MaxActivation = int64(6 * time.Minute)
		journeytest.AddJourneys(site.Connect(19*time.Minute, journeytest.Gateway), site.Connect(19*time.Minute, journeytest.Timetable),
			journeytest.Journey{Time: 20 * time.Minute, ServiceTime: 5 * time.Minute, Train: 1})
		site.NewEngine() // must precede ReadWindow
		captured, window := journeytest.NewRange(0, 40*time.Minute), journeytest.NewRange(25*time.Minute, 25*time.Minute+time.Second)
		f.importSite(site, captured)
		explainAfterExpiry := func(expires bool) *trace.Answer {
			for index, node := range f.Nodes {
				if requireSuccess(t, node.SyncCatalog(t.Context())); expires {
					f.expirePartitions(index)
				}
			}
			engine, err := query.NewEngine(site.Model, f.Nodes[1], query.Options{})
			requireSuccess(t, err)
			answer, err := engine.Explain(t.Context(), trace.Query{Start: trace.Time(window.Start), End: trace.Time(window.End)})
			requireSuccess(t, err)
			return answer
		}
		expected := explainAfterExpiry(false)
		if expected.Status != trace.Complete || len(expected.Traces) == 0 {
			t.Fatalf("the answer is %+v, expected a complete one with a trace", expected)
		}
		_, err := f.Client(0).AddHold(t.Context(), api.Hold{Start: time.Unix(0, window.Start), End: time.Unix(0, window.End), Inputs: &api.HoldInputs{}})
		requireSuccess(t, err)
		for _, isRecorded := range []bool{false, true} {
			if answer := explainAfterExpiry(true); !reflect.DeepEqual(answer, expected) {
				t.Fatalf("with recorded inputs: %t, the answer has changed, and lacks %v", isRecorded, answer.Missing)
			}
			state := f.Nodes[1].GetCluster().GetState()
			if hasExpired := slices.ContainsFunc(state.ListHostNames(), func(name string) bool { return len(state.Hosts[name].Expired) > 0 }); hasExpired != isRecorded {
				t.Fatalf("time has expired under the inputs %v: %t, expected %t", state.Holds[0].Inputs, hasExpired, isRecorded)
			}
			for _, node := range f.Nodes {
				node.RecordHoldInputs(t.Context())
			}
		}
	})
}

func TestHoldWithoutInputsKeepsItsRangeAndItsExtension(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 2, collectortest.Options{})
		f.publishModel(0, time.Time{})
		hold := api.Hold{Start: time.Unix(2000, 0), End: time.Unix(3000, 0)}
		const extension = "?" + api.ExtendedStartParameter + "=1970-01-01T00:16:40Z"
		if err := f.Client(0).CallJSON(t.Context(), http.MethodPost, api.HoldsPath+extension, hold, new(api.Hold)); !api.IsPermanent(err) {
			t.Errorf("the extension of an absent hold gives the error %v, expected a refusal", err)
		}
		for _, request := range []struct {
			query         string
			expectedStart int64
		}{{"", 2000}, {extension, 1000}, {"", 1000}} {
			requireSuccess(t, f.Client(0).CallJSON(t.Context(), http.MethodPost, api.HoldsPath+request.query, hold, new(api.CreatedHold)))
			holds, err := f.Client(1).ListHolds(t.Context())
			requireSuccess(t, err)
			expected := []timeline.Range{{Start: request.expectedStart * int64(time.Second), End: hold.End.UnixNano()}}
			if len(holds) != 1 || !slices.Equal(holds[0].ListHeld("host"), expected) {
				t.Errorf("after the query %q the holds are %+v, expected one of %v", request.query, holds, expected)
			}
		}
	})
}
