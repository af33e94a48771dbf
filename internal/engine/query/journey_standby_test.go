package query_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/engine/trace"
	. "kilntrace/internal/sim/journeytest"
)

func TestMulticastToASilentComponentStatesItsStandbyAsPossible(t *testing.T) {
	const destinationOffset = 30
	site := NewEditedSite(t, BinaryUDP, 2*millisecond, 100*second, strings.NewReplacer(
		"components:", "  - {name: app-3, addresses: [\"198.51.100.4\"]}\ncomponents:", "host: app-2", "host: app-3, standby_hosts: [app-2]"))
	site.Alter = func(_ Host, _ time.Duration, frame []byte) { copy(frame[destinationOffset:], []byte{233, 252, 0, 1}) }
	site.Connect(45*second, Timetable).Send(50600*millisecond, Client, Message{Type: "Alarm"}, BothTaps)
	answer := explainFailuresFromSource(t, site, floodedSource{site})
	checkStatus(t, answer, "complete")
	expected := []trace.Placement{{Component: "timetable", Host: Timetable.String(), PrimaryHost: "app-3", Declared: true, Possible: true}}
	if placements := answer.Traces[0].Placements; !slices.Equal(placements, expected) {
		t.Errorf("the placements are %+v, expected %+v", placements, expected)
	}
}

func TestMulticastToAComponentThatSendsFromItsPrimaryHasNoPossiblePlacement(t *testing.T) {
	const destinationOffset, multicastTime = 30, 50600 * millisecond
	site := NewEditedSite(t, BinaryUDP, 2*millisecond, 100*second, strings.NewReplacer("host: app-2", "host: app-2, standby_hosts: [office]"))
	connection := site.Connect(45*second, Timetable)
	for at := 46 * second; at < 55*second; at += 2 * second {
		connection.Send(at+1500*millisecond, Server, Message{Type: "Alarm"}, BothTaps)
	}
	site.Alter = func(_ Host, _ time.Duration, frame []byte) { copy(frame[destinationOffset:], []byte{233, 252, 0, 1}) }
	connection.Send(multicastTime, Client, Message{Type: "Alarm"}, BothTaps)
	if traces := explainFailuresFromSource(t, site, site).Traces; len(traces) != 1 || len(traces[0].Placements) > 0 {
		t.Errorf("the traces are %+v, expected one without placements", traces)
	}
}
