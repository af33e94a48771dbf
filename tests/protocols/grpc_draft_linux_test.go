package protocols

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/testutil"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/frontend/draft"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/learn"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/capture/capturetest"
)

// openGRPCTaps returns the captures of the example's hosts under condition.
func openGRPCTaps(t *testing.T, described *model.Model, condition tapCondition) *capture.Directory {
	directory, _ := condition.writeTaps(t, described, readCapture(t, filepath.Join(*grpcDirectory, "loopback.pcapng.gz")))
	captures, err := capture.OpenDirectory(directory)
	testutil.NoError(t, err)
	t.Cleanup(func() { captures.Close() })
	return captures
}

func TestUneditedDraftOfTheGRPCExampleGivesItsCauses(t *testing.T) {
	t.Parallel()
	described, profiles := buildGRPCModel(t), []string{filepath.Join(*grpcDirectory, "spans.pb.gz")}
	for _, condition := range []tapCondition{wholeCapture, lossyCapture} {
		proto := draft.ProtoSources{Files: []string{grpcExample + "routes.proto"}, OutputDirectory: t.TempDir()}
		drafted, err := draft.Build(t.Context(), openGRPCTaps(t, described, condition), profiles, nil, proto)
		testutil.NoError(t, err)
		t.Logf("%s:\n%s%s", condition.name, drafted.Protocol, drafted.Deployment)
		built, _, err := learn.BuildFromFiles(learn.Files{
			Protocol:   capturetest.WriteFile(t, filepath.Join(proto.OutputDirectory, "protocol.yaml"), []byte(drafted.Protocol)),
			Deployment: capturetest.WriteFile(t, filepath.Join(proto.OutputDirectory, "deployment.yaml"), []byte(drafted.Deployment)),
			Profiles:   profiles,
		}, model.Parameters{})
		testutil.NoError(t, err)
		if actual, expected := listComponents(built), listComponents(described); !slices.Equal(actual, expected) {
			t.Errorf("%s: the draft has the components %q, expected %q", condition.name, actual, expected)
		}
		answer, start := explainGRPCRecording(t, built, condition, trace.Query{})
		checkGRPCCauses(t, condition, answer, start)
	}
}

// listComponents returns the address and the name of each component, sorted.
func listComponents(built *model.Model) (components []string) {
	for index, host := range built.Deployment.Hosts {
		for _, component := range built.Deployment.ListHostComponents(deployment.HostIndex(index)) {
			components = append(components, fmt.Sprint(host.Addresses, " ", built.Deployment.Components[component].Name))
		}
	}
	return slices.Sorted(slices.Values(components))
}

func TestDraftNamesWhatItsProtoFilesLack(t *testing.T) {
	t.Parallel()
	captures := openGRPCTaps(t, buildGRPCModel(t), lossyCapture)
	malformed := capturetest.WriteFile(t, filepath.Join(t.TempDir(), "malformed.proto"), []byte("syntax = \"proto3\";\nservice {"))
	for expected, files := range map[string][]string{
		"the ports 9000, 9001, 9002, 9004 carry HTTP/2": nil, "malformed.proto:2:": {malformed}, "absent.proto": {"absent.proto"},
	} {
		_, err := draft.Build(t.Context(), captures, nil, nil, draft.ProtoSources{Files: files, OutputDirectory: "."})
		if !input.IsError(err) || !strings.Contains(err.Error(), expected) || strings.Contains(err.Error(), "drafted-protocol") {
			t.Errorf("the files %q give the error %v, expected an input error with %q and without a temporary file", files, err, expected)
		}
	}
}
