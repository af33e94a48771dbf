package coordinator

import (
	"context"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/sim/journeytest"
)

// firstJourneyTime is when the traffic of newJourneySite begins.
const firstJourneyTime = 5 * time.Second

// newJourneySite returns captures with count traces of four steps, one in each interval.
func newJourneySite(t *testing.T, count int, interval time.Duration) *journeytest.Site {
	site := journeytest.NewSite(t, journeytest.BinaryTCP, time.Millisecond, time.Duration(count)*interval+time.Minute)
	journeys := make([]journeytest.Journey, count)
	for index := range journeys {
		journeys[index] = journeytest.Journey{
			Time: firstJourneyTime + time.Duration(index)*interval, ServiceTime: time.Millisecond, Train: index + 1,
		}
	}
	journeytest.AddJourneys(site.Connect(time.Second, journeytest.Gateway), site.Connect(time.Second, journeytest.Timetable), journeys...)
	site.NewEngine() // must precede ReadWindow
	return site
}

// newJourneyQuery returns a query of the given length that starts offset after firstJourneyTime.
func newJourneyQuery(offset, length time.Duration) trace.Query {
	span := journeytest.NewRange(firstJourneyTime+offset, firstJourneyTime+offset+length)
	return trace.Query{Start: trace.Time(span.Start), End: trace.Time(span.End)}
}

// stubbedNode is a collector whose packets come from readWindow, and whose watermarks are those of pending.
type stubbedNode struct {
	Node
	readWindow func(ctx context.Context, host string, span timeline.Range) (capture.Window, error)
	pending    []api.PendingRange
}

func (n stubbedNode) ReadWindow(ctx context.Context, host string, span timeline.Range) (capture.Window, error) {
	return n.readWindow(ctx, host, span)
}

func (n stubbedNode) ListUncovered(context.Context, string, timeline.Range) ([]timeline.Missing, error) {
	return nil, nil
}

func (n stubbedNode) ListPending(context.Context, time.Duration) ([]api.PendingRange, error) {
	return n.pending, nil
}

// startCoordinator starts a cluster of one collector, and returns the Coordinator of stub on it. It sets stub.Node.
func startCoordinator(t *testing.T, stub stubbedNode) (attached *Coordinator, client *api.Client) {
	cluster := collectortest.Start(t, 1, collectortest.Options{Attach: func(_ context.Context, node *collector.Node) (err error) {
		stub.Node = node
		attached, err = Attach(stub, Options{CacheSize: 64 << 20})
		return err
	}})
	return attached, cluster.Client(0)
}

// publishModel publishes published with the default start time, and returns its version.
func publishModel(t *testing.T, client *api.Client, published *model.Model) string {
	t.Helper()
	data, err := published.Marshal()
	testutil.NoError(t, err)
	info, err := client.PublishModel(t.Context(), data, time.Time{})
	testutil.NoError(t, err)
	return info.Version
}
