package deployment

import (
	"reflect"
	"testing"

	"kilntrace/internal/base/input"
)

// The hosts and components of newFailoverSite.
const (
	primary   HostIndex      = 0
	standby   HostIndex      = 1
	third     HostIndex      = 2
	manager   ComponentIndex = 0
	lockTable ComponentIndex = 1
	driver    ComponentIndex = 2
	recorder  ComponentIndex = 3
)

func newFailoverSite() *Deployment {
	return &Deployment{
		Hosts: []Host{{Name: "primary"}, {Name: "standby"}, {Name: "third"}},
		Components: []Component{
			{ID: 1, Name: "manager", Host: "primary", StandbyHosts: []string{"standby"}, Ports: []uint16{80}},
			{ID: 2, Name: "lock-table", Host: "primary", StandbyHosts: []string{"standby"}},
			{ID: 3, Name: "driver", Host: "primary", Ports: []uint16{81}},
			{ID: 300, Name: "recorder", Host: "standby", Ports: []uint16{82}},
		},
	}
}

func TestSightingsDecideThePlacement(t *testing.T) {
	for name, test := range map[string]struct {
		host      HostIndex
		sightings []Sighting
		expected  Placement
	}{
		"as in the model":           {standby, []Sighting{{manager, primary}, {recorder, standby}}, Placement{}},
		"a move between two others": {third, []Sighting{{manager, standby}}, Placement{}},
		"an unseen component follows to its standby host": {
			standby, []Sighting{{manager, standby}}, Placement{Local: []ComponentIndex{manager, lockTable, recorder}},
		},
		"a seen component does not follow": {
			standby, []Sighting{{manager, standby}, {lockTable, primary}}, Placement{Local: []ComponentIndex{manager, recorder}},
		},
		"a move to a host that is no standby": {
			primary,
			[]Sighting{{driver, third}},
			Placement{Local: []ComponentIndex{manager, lockTable}, Departed: []ComponentIndex{driver}},
		},
		"a move within the range": {
			primary, []Sighting{{manager, primary}, {manager, standby}},
			Placement{Local: []ComponentIndex{manager, lockTable, driver}, Departed: []ComponentIndex{manager, lockTable}},
		},
	} {
		placement, differs := newFailoverSite().FindPlacement(test.host, test.sightings)
		if !reflect.DeepEqual(placement, test.expected) || differs != (test.expected.Local != nil) {
			t.Errorf("%s: the placement is %+v (differs: %v), expected %+v", name, placement, differs, test.expected)
		}
	}
}

func TestListenerIsPrimaryThenStandbyThenUnique(t *testing.T) {
	for port, expected := range map[uint16]ComponentIndex{82: recorder, 80: manager, 81: driver, 83: UnknownComponent} {
		if listener := newFailoverSite().FindListener(standby, port); listener != expected {
			t.Errorf("port %d belongs to component %d, expected %d", port, listener, expected)
		}
	}
}

func TestIDMustFitTheHeader(t *testing.T) {
	site := newFailoverSite()
	if err := site.CheckIDSize(1, false); !input.IsError(err) {
		t.Errorf("id 300 in one byte gives the error %v", err)
	}
	if site.CheckIDSize(2, false) != nil || site.CheckIDSize(1, true) != nil {
		t.Error("id 300 is refused in two bytes, or for a component that another codec identifies by its port")
	}
}
