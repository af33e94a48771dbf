package observe_test

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"net/netip"
	"slices"
	"testing"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/observe"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/packet"
	"kilntrace/internal/sim/workload/workloadtest"
)

// The offsets in the simulator's frames, which are Ethernet and IPv4 without options.
const (
	etherTypeOffset   = 12
	protocolOffset    = 23
	sourceOffset      = 26
	destinationOffset = 30
	portsOffset       = 34
)

// editableWorkload is a workload whose model and frames a test may change.
type editableWorkload struct {
	*testing.T
	model    *model.Model
	frames   map[string][]packet.Frame // by host
	coverage timeline.Range
}

func newSite(t *testing.T, w *workloadtest.Workload) *editableWorkload {
	s := &editableWorkload{T: t, model: &model.Model{}, frames: map[string][]packet.Frame{}, coverage: getCoverage(t, w)}
	testutil.NoError(t, json.Unmarshal(requireValue(json.Marshal(w.Model))(t), s.model))
	for _, host := range w.Captures.Hosts() {
		s.frames[host] = slices.Clone(requireValue(capture.ReadFrames(t.Context(), w.Captures, host,
			s.coverage.Widen(timeline.TileLength)))(t))
	}
	return s
}

// changeModel applies change to the model, and rebuilds what derives from its exported fields.
func (s *editableWorkload) changeModel(change func(m *model.Model)) {
	change(s.model)
	changed := &model.Model{}
	testutil.NoError(s, json.Unmarshal(requireValue(json.Marshal(s.model))(s), changed))
	s.model = changed
}

func (s *editableWorkload) getName(host deployment.HostIndex) string {
	return s.model.Deployment.Hosts[host].Name
}

func (s *editableWorkload) getAddress(host deployment.HostIndex) netip.Addr {
	return s.model.Deployment.Hosts[host].Addresses[0]
}

func (s *editableWorkload) listCapturedHosts() (hosts []deployment.HostIndex) {
	for index := range s.model.Deployment.Hosts {
		if s.model.Deployment.Hosts[index].IsCaptured() {
			hosts = append(hosts, deployment.HostIndex(index))
		}
	}
	return hosts
}

// changeFrames applies change to a copy of each frame of hosts, and keeps those for which it returns true.
func (s *editableWorkload) changeFrames(change func(frame *packet.Frame) bool, hosts ...deployment.HostIndex) {
	for _, host := range hosts {
		var kept []packet.Frame
		for _, frame := range s.frames[s.getName(host)] {
			frame.Data = slices.Clone(frame.Data)
			if change(&frame) {
				kept = append(kept, frame)
			}
		}
		capture.SortPackets(kept)
		s.frames[s.getName(host)] = kept
	}
}

// addFrames adds frames to the capture of host.
func (s *editableWorkload) addFrames(host deployment.HostIndex, frames ...packet.Frame) {
	merged := slices.Concat(s.frames[s.getName(host)], frames)
	capture.SortPackets(merged)
	s.frames[s.getName(host)] = merged
}

// ReadWindow implements capture.Source. It reports all time as covered.
func (s *editableWorkload) ReadWindow(_ context.Context, host string, span timeline.Range) (capture.Window, error) {
	findFrame := func(time int64) int {
		index, _ := slices.BinarySearchFunc(s.frames[host], time, func(frame packet.Frame, time int64) int {
			return cmp.Compare(frame.Time, time)
		})
		return index
	}
	return capture.Window{Frames: packet.Frames(s.frames[host][findFrame(span.Start):findFrame(span.End)])}, nil
}

// readObservations returns the observations of host for the tiles that overlap span.
func readObservations(
	t testing.TB, observer *observe.Observer, store observe.Store, host deployment.HostIndex, span timeline.Range,
) (observations []*wire.Observation) {
	for tile := timeline.TileAt(span.Start); tile <= timeline.TileAt(span.End-1); tile++ {
		observations = append(observations, requireValue(observer.ReadObservation(store, host, tile))(t))
	}
	return observations
}

// observeHosts returns, by captured host, the observations for the tiles that overlap span.
func (s *editableWorkload) observeHosts(span timeline.Range) map[deployment.HostIndex][]*wire.Observation {
	observer := observe.NewObserver(s.model)
	store := observe.NewMemoryStore(s.Context(), observer, s)
	observations := map[deployment.HostIndex][]*wire.Observation{}
	for _, host := range s.listCapturedHosts() {
		observations[host] = readObservations(s, observer, store, host, span)
	}
	return observations
}

func readAddress(frame *packet.Frame, offset int) netip.Addr {
	return netip.AddrFrom4([4]byte(frame.Data[offset:]))
}

// replaceAddress replaces old with replacement in the IP header of frame.
func replaceAddress(frame *packet.Frame, old, replacement netip.Addr) {
	for _, offset := range []int{sourceOffset, destinationOffset} {
		if readAddress(frame, offset) == old {
			copy(frame.Data[offset:], replacement.AsSlice())
		}
	}
}

func hasPort(frame *packet.Frame, port uint16) bool {
	return binary.BigEndian.Uint16(frame.Data[portsOffset:]) == port || binary.BigEndian.Uint16(frame.Data[portsOffset+2:]) == port
}
