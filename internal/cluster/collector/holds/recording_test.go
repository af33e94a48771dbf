package holds

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/frontend/export"
	"kilntrace/internal/model"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/sim/journeytest"
)

const siteLength = 16 * time.Minute

// siteNode is the Node of a site without history.
type siteNode struct {
	Node
	site *journeytest.Site
}

func (n siteNode) ReadWindow(ctx context.Context, host string, span timeline.Range) (capture.Window, error) {
	return n.site.ReadWindow(ctx, host, span)
}

func (siteNode) ListUncovered(context.Context, string, timeline.Range) ([]timeline.Missing, error) {
	return nil, nil
}
func (siteNode) CoverageGeneration() uint64                          { return 0 }
func (siteNode) GetCoverageVersion(timeline.Range, ...string) uint64 { return 0 }
func (n siteNode) FindModel(string, int64) (*model.Model, error)     { return n.site.Model, nil }

// addOutage sends a call at start that the network loses for length, and the calls that queue behind it. It returns the time of
// one of their events.
func addOutage(random *rand.Rand, site *journeytest.Site, start, length time.Duration) time.Duration {
	outer, inner := site.Connect(time.Minute, journeytest.Gateway), site.Connect(time.Minute, journeytest.Timetable)
	journeytest.AddJourneys(outer, inner, journeytest.Journey{Time: 2 * time.Minute, ServiceTime: time.Millisecond, Train: 1})
	send := func(connection *journeytest.Connection, at time.Duration, side journeytest.Side, name string, train int) {
		connection.Send(at, side, journeytest.Message{Type: name, CallID: train, Train: train}, journeytest.Taps(random.IntN(8)/3))
	}
	events := []time.Duration{start, start + length/2, start + length, start + 2*length}
	send(outer, start, journeytest.Client, "PlanJourney", 2)
	for delay := 200 * time.Millisecond; delay < length; delay += min(delay, 2*time.Minute) {
		inner.Transmit(start+delay-199*time.Millisecond, journeytest.Client, journeytest.Message{Type: "GetTrain", CallID: 2, Train: 2}, journeytest.SenderTap)
	}
	send(outer, events[1], journeytest.Client, "PlanJourney", 3)
	for train := 2; train <= 3 && random.IntN(4) > 0; train++ {
		send(inner, events[2]+time.Duration(train)*time.Millisecond, journeytest.Client, "GetTrain", train)
	}
	for train := 2; train <= 3 && random.IntN(4) > 0; train++ {
		at := events[3] + time.Duration(train)*time.Millisecond
		send(inner, at, journeytest.Server, "Ok", train)
		send(outer, at+journeytest.GatewayDelay, journeytest.Server, "Ok", train)
	}
	return events[random.IntN(len(events))]
}

// The answers of a blocked flow depend on retransmissions, on late replies and on the tap of its peer, minutes from their window.
func TestRecordedInputsReproduceTheAnswersOfAnOutage(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			site := journeytest.NewSite(t, journeytest.BinaryTCP, time.Millisecond, siteLength)
			if seed%2 == 0 {
				site.Model.Parameters.MaxActivation = int64(6 * time.Minute)
			}
			event := addOutage(random, site, 6*time.Minute, time.Duration(10+random.IntN(170))*time.Second)
			start, end := event-time.Second, event+time.Second
			explainAll := func() (encoded []byte) {
				for _, filters := range []trace.Query{{}, {Failures: true}} {
					encoded = site.Explain(start, end, filters).AppendJSON(encoded)
					encoded = site.Explain(event, end, filters).AppendJSON(encoded)
				}
				return encoded
			}
			expected, window := explainAll(), journeytest.NewRange(start, end)
			hold := api.Hold{Start: time.Unix(0, window.Start), End: time.Unix(0, window.End)}
			recorded := newRecording(siteNode{site: site}, hold, []string{"model"})
			testutil.NoError(t, recorded.runQueries(t.Context(), nil, time.Now().Add(time.Hour)))
			hold.Inputs = &api.HoldInputs{Ranges: recorded.listInputs()}
			for _, host := range site.Model.Deployment.Hosts {
				for _, expired := range timeline.SubtractRanges([]timeline.Range{journeytest.NewRange(0, siteLength)}, hold.ListHeld(host.Name)) {
					site.Missing = append(site.Missing, timeline.Missing{Host: host.Name, Range: expired, Reason: timeline.Expired})
				}
			}
			if actual := explainAll(); len(site.Missing) == 0 || !slices.Equal(actual, expected) {
				t.Errorf("after the expiry of %v the answers are\n%s\nexpected\n%s", site.Missing, actual, expected)
			}
			checkBundle(t, site, trace.Query{Start: trace.Time(window.Start), End: trace.Time(window.End)})
		})
	}
}

// checkBundle checks that a bundle of the answer to request has all its inputs.
func checkBundle(t *testing.T, site *journeytest.Site, request trace.Query) {
	answer, err := site.NewEngine().Explain(t.Context(), request)
	testutil.NoError(t, err)
	var bundle bytes.Buffer
	subject := &export.Subject{Model: site.Model, Source: site, Queries: []trace.Query{request}, Answers: []*trace.Answer{answer}}
	testutil.NoError(t, export.Formats[0].Write(t.Context(), &bundle, subject))
	verified, err := export.Verify(t.Context(), bundle.Bytes(), "")
	testutil.NoError(t, err)
	if actual, expected := verified.Answers[0].AppendJSON(nil), answer.AppendJSON(nil); !slices.Equal(actual, expected) {
		t.Errorf("the bundle gives\n%s\nexpected\n%s", actual, expected)
	}
}
