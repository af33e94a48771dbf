package protocol

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/model/wire"
)

// loadFiles writes files, by path, and loads site/protocol.yaml.
func loadFiles(t *testing.T, files map[string]string) (*Description, error) {
	directory := t.TempDir()
	for name, text := range files {
		path := filepath.Join(directory, name)
		testutil.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		testutil.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	}
	return Load(filepath.Join(directory, "site", "protocol.yaml"))
}

func TestEveryListedProtoFileIsReadOnce(t *testing.T) {
	const syntax = `syntax = "proto3"; `
	files := map[string]string{
		"fleet/service.proto":     syntax + `import "types.proto"; service Fleet { rpc GetVehicle(Vehicle) returns (Vehicle); }`,
		"fleet/types.proto":       syntax + `message Vehicle { int32 vehicle = 1; }`,
		"rail/service.proto":      syntax + `import "types.proto"; service Rail { rpc GetTrain(Train) returns (Train); }`,
		"rail/types.proto":        syntax + `message Train { int32 train = 1; }`,
		"site/protos/depot.proto": syntax + `import "types.proto"; service Depots { rpc GetDepot(Depot) returns (Depot); }`,
		"site/protos/types.proto": syntax + `message Depot { int32 depot = 1; } service Keys { rpc GetKey(Depot) returns (Depot); }`,
		"other/service.proto":     syntax + `message Train { string name = 1; } service Other { rpc Find(Train) returns (Train); }`,
		"copy/service.proto":      syntax + `message Train { int32 train = 1; } service Rail { rpc Find(Train) returns (Train); }`,
	}
	for keys, expected := range map[string]string{
		"[../fleet/service.proto, ../rail/service.proto]":                                    "GetVehicle GetTrain",
		"[../rail/service.proto], import_paths: [../fleet, ../rail]":                         "unknown request type Train", // the first import path wins
		"[../fleet/service.proto, ../copy/service.proto], import_paths: [../fleet, ../copy]": "GetVehicle Find",
		"[protos/depot.proto, protos/types.proto, ../site/protos/types.proto]":               "GetDepot GetKey",
		"[../rail/service.proto, ../other/service.proto]":                                    `message "Train" is already defined`,
		"[../rail/service.proto, ../copy/service.proto]":                                     `service "Rail" is already defined`,
	} {
		files["site/protocol.yaml"] = "protocols: [{name: services, codec: grpc, transport: tcp, ports: [9000], proto_files: " + keys + "}]"
		description, err := loadFiles(t, files)
		if err != nil {
			if !strings.Contains(err.Error(), expected) {
				t.Errorf("%s: the error is %v, expected %s", keys, err, expected)
			}
			continue
		}
		var calls []string
		for _, described := range description.Types() {
			if described.Kind == wire.KindCall {
				calls = append(calls, described.Name)
			}
		}
		if actual := strings.Join(calls, " "); actual != expected {
			t.Errorf("%s: the calls are %s, expected %s", keys, actual, expected)
		}
	}
}

func TestSharedImportIsCompiledOnce(t *testing.T) {
	const syntax = `syntax = "proto3"; `
	directory := t.TempDir()
	for name, text := range map[string]string{
		"common.proto": syntax + `import "google/protobuf/timestamp.proto"; import "key.proto"; message Item { google.protobuf.Timestamp time = 1; Key key = 2; }`,
		"key.proto":    syntax + `message Key { int32 id = 1; }`,
		"a.proto":      syntax + `import "common.proto"; service A { rpc Get(Item) returns (Item); }`,
		"b.proto":      syntax + `import "google/protobuf/timestamp.proto"; import "key.proto"; import "common.proto"; service B { rpc Put(Item) returns (Key); }`,
	} {
		testutil.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(text), 0o600))
	}
	methods, err := compileMethods(&Protocol{ProtoFiles: []string{"a.proto", "b.proto"}}, directory)
	testutil.NoError(t, err)
	if methods[0].Input() != methods[1].Input() {
		t.Error("the methods have two descriptors of Item, expected one")
	}
}

func TestYAMLBooleanIsAFailureValueOfJSON(t *testing.T) {
	for spelling, expected := range map[string]string{"False": "false", "FALSE": "false", "no": "false", "True": "true", "false": "false"} {
		description, err := loadFiles(t, map[string]string{"site/protocol.yaml": "protocols: [{name: web, codec: http1, transport: tcp, ports: [80], " +
			"messages: [{name: Done, kind: reply, status: [200], fields: [{name: result, json: /result, failure_values: [" + spelling + "]}]}]}]"})
		testutil.NoError(t, err)
		checkSelfContained(t, description)
		for _, text := range []string{spelling, expected} {
			if !slices.Contains(description.Types()[0].Fields[0].FailureValues, wire.NewTextValue(text).Number) {
				t.Errorf("failure_values [%s] does not match %s", spelling, text)
			}
		}
	}
}
