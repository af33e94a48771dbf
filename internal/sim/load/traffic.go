package load

import (
	"context"
	"fmt"
	"slices"
	"time"

	"kilntrace/internal/sim/app"
	"kilntrace/internal/sim/hostlog"
)

// clockSampleCount is the number of requests, of which the fastest gives a host's clock offset.
const clockSampleCount = 4

// Traffic is the load that the hosts really offered.
type Traffic struct {
	HostCount   int           `json:"host_count"` // captured ones
	MessageRate float64       `json:"messages_per_second"`
	PacketRate  float64       `json:"packets_per_second"` // passed to the agents
	HiddenShare float64       `json:"hidden_share"`
	TapLoss     float64       `json:"tap_loss"`
	Skew        time.Duration `json:"skew_ns"` // between the earliest and the latest tap clock
	BusiestHost string        `json:"-"`       // by packets
}

func (t Traffic) String() string {
	return fmt.Sprintf("%.0f messages/s on %d hosts, %.1f%% hidden; %.0f packets/s, tap loss %.2f%%, skew %v",
		t.MessageRate, t.HostCount, 100*t.HiddenShare, t.PacketRate, 100*t.TapLoss, t.Skew.Round(100*time.Microsecond))
}

// computeWindowLength returns the nanoseconds in which about windowMessageCount messages pass either of
// their taps. The times at the two taps differ by a third of the skew on average.
func (t Traffic) computeWindowLength() int64 {
	length := min(int64(time.Second), int64(windowMessageCount*1e9/max(1, t.MessageRate*(1-t.HiddenShare))))
	return max(length/2, length-int64(t.Skew/3))
}

type reading struct {
	hostlog.Status
	time time.Time
}

// meter measures traffic since its start.
type meter struct {
	logs    *hostlog.Client
	system  *app.System
	initial []reading
}

func startMeter(ctx context.Context, logs *hostlog.Client, system *app.System) (started *meter, err error) {
	started = &meter{logs: logs, system: system}
	started.initial, err = started.readHosts(ctx)
	return started, err
}

func (m *meter) readHosts(ctx context.Context) ([]reading, error) {
	readings := make([]reading, len(m.system.Hosts))
	return readings, m.logs.VisitHosts(func(host int) error {
		shortest := time.Hour
		for range clockSampleCount {
			start := time.Now()
			status, err := m.logs.GetStatus(ctx, host)
			if err != nil {
				return err
			}
			if roundTrip := time.Since(start); roundTrip < shortest {
				shortest = roundTrip
				readings[host] = reading{status, start.Add(roundTrip / 2)}
			}
		}
		return nil
	})
}

func (m *meter) measureTraffic(ctx context.Context) (Traffic, error) {
	readings, err := m.readHosts(ctx)
	if err != nil {
		return Traffic{}, err
	}
	var messages, hidden, packets, drops float64
	var offsets []int64
	busiest := 0
	for host, final := range readings {
		initial := m.initial[host]
		seconds := final.time.Sub(initial.time).Seconds()
		messages += float64(final.Messages-initial.Messages) / seconds
		hidden += float64(final.HiddenMessages-initial.HiddenMessages) / seconds
		packets += float64(final.TapPackets-initial.TapPackets) / seconds
		drops += float64(final.TapDrops-initial.TapDrops) / seconds
		if final.TapPackets > readings[busiest].TapPackets {
			busiest = host
		}
		if m.system.Hosts[host].Captured {
			offsets = append(offsets, final.RawTime-final.time.UnixNano())
		}
	}
	return Traffic{
		HostCount: len(offsets), MessageRate: messages, PacketRate: packets - drops, HiddenShare: hidden / max(messages, 1),
		TapLoss: drops / max(packets, 1), Skew: time.Duration(slices.Max(offsets) - slices.Min(offsets)),
		BusiestHost: m.system.Hosts[busiest].Name,
	}, nil
}
