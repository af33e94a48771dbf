package collector_test

import (
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"kilntrace/internal/base/input"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/model"
)

func TestModelsApplyFromTheirTimeAfterARestart(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 3, collectortest.Options{})
		var versions []string
		for i, from := range []time.Time{{}, time.Unix(0, baseTime)} {
			versions = append(versions, f.publishModel(int64(i), from).Version)
		}
		_, err := f.Client(0).PublishModel(t.Context(), []byte("{}"), time.Time{})
		if !input.IsError(err) || versions[0] == versions[1] {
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
	})
}

func TestModelOfAnEarlierSolverRevisionIsFoundByEveryVersion(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 3, collectortest.Options{})
		loaded, err := model.Load("../../model/testdata/site.model")
		requireSuccess(t, err)
		data, err := loaded.Marshal()
		requireSuccess(t, err)
		published := &catalog.Model{
			ModelInfo: api.ModelInfo{Version: loaded.ComputeVersion(1)}, Compressed: zstd.EncodeTo(nil, data),
		}
		_, err = f.Nodes[0].GetCluster().ProposeCommand(t.Context(), catalog.Command{Publish: published})
		requireSuccess(t, err)
		for _, version := range []string{loaded.Version(), published.Version} {
			if _, err := f.Client(1).FetchModel(t.Context(), version); err != nil {
				t.Errorf("FetchModel(%q): %v", version, err)
			}
		}
		for _, version := range []string{loaded.Version(), loaded.ComputeVersion(model.SolverRevision - 1), published.Version, ""} {
			if found, err := f.Nodes[1].FindModel(version, baseTime); err != nil || found.Version() != loaded.Version() {
				t.Errorf("FindModel(%q): wrong model or error %v", version, err)
			}
		}
	})
}

// publishModel publishes the test model in one of its variants.
func (f *fixture) publishModel(variant int64, from time.Time) api.ModelInfo {
	f.t.Helper()
	loaded, err := model.Load("../../model/testdata/site.model")
	requireSuccess(f.t, err)
	loaded.Parameters.MaxActivation += variant
	data, err := loaded.Marshal()
	requireSuccess(f.t, err)
	info, err := f.Client(0).PublishModel(f.t.Context(), data, from)
	requireSuccess(f.t, err)
	return info
}

func TestLaterModelLeavesThePastAloneByDefault(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 2, collectortest.Options{})
		checkVersion := func(at int64, expected string) {
			t.Helper()
			description, err := f.uploader.DescribeHost(t.Context(), "h", at)
			if err != nil || description.ModelVersion != expected || description.IsKnown != (expected != "") ||
				description.IsKnown != (len(description.Addresses) > 0) {
				t.Errorf("description %+v and error %v, expected the version %q", description, err, expected)
			}
		}
		checkVersion(baseTime, "")
		first, second := f.publishModel(0, time.Time{}), f.publishModel(1, time.Time{})
		checkVersion(baseTime, first.Version)
		checkVersion(time.Now().Add(time.Minute).UnixNano(), second.Version)
		if repeated := f.publishModel(1, time.Time{}); !repeated.From.Equal(second.From) {
			t.Errorf("a repeated publication applies from %v, expected %v", repeated.From, second.From)
		}
		f.publishModel(1, api.AllTime)
		checkVersion(baseTime, second.Version)
	})
}
