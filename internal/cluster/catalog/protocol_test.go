package catalog

import (
	"cmp"
	"net/http"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/cluster/api"
)

// visitFields calls visit with the JSON path of each field below value, while only that field is set.
func visitFields(value reflect.Value, path string, visit func(path string)) {
	defer value.SetZero()
	switch kind := value.Kind(); {
	case kind == reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		visitFields(value.Elem(), path, visit)
	case kind == reflect.Slice:
		value.Set(reflect.MakeSlice(value.Type(), 1, 1))
		visitFields(value.Index(0), path, visit)
	case kind == reflect.Map:
		visitFields(reflect.New(value.Type().Elem()).Elem(), path, visit)
	case kind == reflect.Struct && value.Type().PkgPath() != "time":
		for index := range value.NumField() {
			field := value.Type().Field(index)
			if name, _, _ := strings.Cut(field.Tag.Get("json"), ","); field.IsExported() && name != "-" {
				visitFields(value.Field(index), path+"."+cmp.Or(name, field.Name), visit)
			}
		}
	case kind == reflect.Bool:
		value.SetBool(true)
		visit(path)
	case kind == reflect.String:
		value.SetString("text")
		visit(path)
	case value.CanInt():
		value.SetInt(1)
		fallthrough
	default:
		visit(path)
	}
}

// The file lists the fields of a Command of protocol 3, whose replicas ignore any other.
func TestEachFieldThatProtocol3LacksIsRefusedUntilTheUpgrade(t *testing.T) {
	t.Parallel()
	listed, err := os.ReadFile("testdata/protocol3_fields.txt")
	testutil.NoError(t, err)
	var command Command
	visitFields(reflect.ValueOf(&command).Elem(), "", func(path string) {
		isKnown := slices.Contains(strings.Fields(string(listed)), path) || command.Upgrade != nil // which follows the last old member
		if err := (&State{Protocol: 3}).checkProtocol(command); (err == nil) != isKnown {
			t.Errorf("under protocol 3 the field %s gives the error %v; known to that protocol: %t", path, err, isKnown)
		}
	})
}

func TestRevocationsAndAuthorsAreRefusedUnderProtocol4(t *testing.T) {
	t.Parallel()
	for _, command := range []Command{{Revoke: &api.Revocation{}}, {AddHold: &api.Hold{Author: "alice"}}} {
		if (&State{Protocol: 4}).checkProtocol(command) == nil {
			t.Errorf("protocol 4 accepts the command %+v", command)
		}
		testutil.NoError(t, (&State{Protocol: 5}).checkProtocol(command))
	}
}

func TestNewCommandsAreCommittedOnlyAfterTheUpgrade(t *testing.T) {
	t.Parallel()
	leader := startReplica(t)
	state, err := leader.Propose(t.Context(), Command{}) // waits for the election
	testutil.NoError(t, err)
	mixed := *state
	mixed.Protocol = 0 // a new cluster starts with the current one
	leader.machine.state.Store(&mixed)
	for _, protocol := range []int{3, api.ProtocolVersion} {
		_, err := leader.Propose(t.Context(), Command{Upgrade: &Upgrade{Protocol: protocol, RosterVersion: mixed.Roster.Version}})
		testutil.NoError(t, err)
		for _, command := range []Command{
			{Dispute: &DisputeUpdate{}}, {Prefer: &Preference{}}, {UpdateHold: &HoldUpdate{}}, {AddHold: &api.Hold{Inputs: &api.HoldInputs{}}},
		} {
			expected := map[int]int{3: http.StatusServiceUnavailable}[protocol]
			if _, err := leader.Propose(t.Context(), command); api.GetStatusCode(err) != expected || expected == 0 && err != nil {
				t.Errorf("under protocol %d the command %+v gives the error %v, expected the status %d", protocol, command, err, expected)
			}
		}
	}
}
