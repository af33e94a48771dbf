package collector_test

import (
	"testing"
	"time"

	"kilntrace/internal/collector/collectortest"
	"kilntrace/internal/input"
	"kilntrace/internal/model"
)

func TestModelsApplyFromTheirTimeAfterARestart(t *testing.T) {
	f := startFixture(t, 3, collectortest.Options{})
	var versions []string
	for i, from := range []time.Time{{}, time.Unix(0, baseTime)} {
		loaded, err := model.Load("../model/testdata/site.model")
		requireSuccess(t, err)
		loaded.Parameters.MaxActivation += int64(i)
		data, err := loaded.Marshal()
		requireSuccess(t, err)
		info, err := f.Client(i).PublishModel(t.Context(), data, from)
		requireSuccess(t, err)
		versions = append(versions, info.Version)
	}
	if _, err := f.Client(0).PublishModel(t.Context(), []byte("{}"), time.Time{}); !input.IsError(err) || versions[0] == versions[1] {
		t.Fatalf("an invalid model returned %v; versions = %v", err, versions)
	}
	f.Stop(0, 1, 2)
	f.Restart(0, 1, 2)
	f.WaitUntilReady()
	for _, test := range []struct {
		version  string
		at       int64
		expected string
	}{{"", baseTime - 1, versions[0]}, {"", baseTime, versions[1]}, {versions[0], baseTime, versions[0]}} {
		if found, err := f.Nodes[2].FindModel(test.version, test.at); err != nil || found.Version() != test.expected {
			t.Errorf("%+v: wrong model or error %v", test, err)
		}
	}
	if _, err := f.Client(2).FetchModel(t.Context(), "absent"); !input.IsError(err) {
		t.Errorf("an unknown version returned %v", err)
	}
}
