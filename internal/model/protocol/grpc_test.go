package protocol

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/testutil"
)

const grpcText = `protocols:
  - name: services
    codec: grpc
    transport: tcp
    ports: [9000]
    proto_files: [api/a.proto, api/b.proto]
`

const (
	firstProto = "\ufeffsyntax = \"proto3\";\r\npackage site;\r\nimport \"google/protobuf/empty.proto\";\r\n" +
		"message Key { uint32 id = 1; Key parent = 2; repeated int32 sizes = 3; }\r\nmessage Name { string id = 1; }\r\n" +
		"service Routes { rpc Get(Key) returns (Key); rpc Watch(google.protobuf.Empty) returns (stream Name); }\r\n"
	secondProto = `syntax = "proto3"; package site; import "api/a.proto";
service Trains { rpc Get(Name) returns (Name); rpc NotFound(stream Name) returns (Name); }`
)

func loadProtoText(t *testing.T, description, first string) (*Description, error) {
	directory := t.TempDir()
	testutil.NoError(t, os.Mkdir(filepath.Join(directory, "api"), 0o700))
	for name, text := range map[string]string{"protocol.yaml": description, "api/a.proto": first, "api/b.proto": secondProto} {
		testutil.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(text), 0o600))
	}
	return Load(filepath.Join(directory, "protocol.yaml"))
}

// checkSelfContained checks that the JSON of description gives its types without any file.
func checkSelfContained(t *testing.T, description *Description) {
	encoded, _ := json.Marshal(description)
	var decoded Description
	if err := json.Unmarshal(encoded, &decoded); err != nil || !reflect.DeepEqual(decoded.Types(), description.Types()) {
		t.Errorf("%s decodes to the types %+v with error %v", encoded, decoded.Types(), err)
	}
}

func TestProtoFilesGiveTypesAndFields(t *testing.T) {
	description, err := loadProtoText(t, grpcText, firstProto)
	testutil.NoError(t, err)
	checkSelfContained(t, description)
	var actual []string
	for _, described := range description.Types() {
		var fields []string
		for _, field := range described.Fields {
			fields = append(fields, field.Name)
		}
		if !described.Failure {
			actual = append(actual, fmt.Sprint(described.Kind, " ", described.Name, fields))
		}
	}
	expected := []string{
		"reply OK[id parent.id parent.parent.id Trains.Get.id Trains.NotFound.id]", "call Routes.Get[id parent.id parent.parent.id]", "call Watch[]",
		"event Watch.Response[id]", "call Trains.Get[id]", "call Trains.NotFound[]", "event Trains.NotFound.Request[id]",
	}
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("the types are\n%q, expected\n%q", actual, expected)
	}
}

func TestInvalidProtoFileGivesAnInputErrorWithItsLine(t *testing.T) {
	for _, test := range []struct{ description, proto, expected string }{
		{grpcText, strings.Replace(firstProto, "uint32 id = 1", "uint32 id", 1), "protocol.yaml:6: api/a.proto:4:"},
		{grpcText, strings.Replace(firstProto, "protobuf/empty", "api/annotations", 1), "import_paths"},
		{grpcText, firstProto + strings.Repeat(" ", MaxProtoFileSize), "exceeds the limit"},
		{grpcText, firstProto + strings.Repeat("message A {", 20000) + strings.Repeat("}", 20000), "nesting depth"},
		{strings.Replace(grpcText, "b.proto", "c.proto", 1), firstProto, "c.proto"},
		{strings.Replace(grpcText, ", api/b.proto", "", 1), `syntax = "proto3";`, "define no rpc"},
		{grpcText + "    messages: [{name: A, kind: call}]\n", firstProto, "takes its messages from proto_files"},
	} {
		if _, err := loadProtoText(t, test.description, test.proto); !input.IsError(err) || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("the error is %.300v, expected an input error with %q", err, test.expected)
		}
	}
}

func FuzzProtoFile(f *testing.F) {
	f.Add(firstProto)
	f.Add(`syntax = "proto2"; enum E { A = 1; a = 2; } message M { optional group G = 1 { required E e = 2; } map<string, M> m = 3; optional E e = 4; }
		service S { rpc OK(M) returns (M); }`)
	f.Fuzz(func(t *testing.T, text string) {
		if description, err := loadProtoText(t, strings.Replace(grpcText, ", api/b.proto", "", 1), text); err == nil {
			checkSelfContained(t, description)
		} else if !input.IsError(err) {
			t.Errorf("%v is no input error", err)
		}
	})
}
