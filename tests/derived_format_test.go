package tests

import (
	"archive/zip"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"hash"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/search/index"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload/workloadtest"
)

// derivedDigestsPath holds the SHA-256 of the derived data of each workload, by "workload kind input variant".
const derivedDigestsPath = "testdata/derived-digests.json"

// TestDerivedDataChangesOnlyWithItsVariant guards the keys under which collectors store and exchange derived data. Its
// encodings are too dense to be validated, so another build's bytes under the same variant give wrong answers.
func TestDerivedDataChangesOnlyWithItsVariant(t *testing.T) {
	var expected map[string]string
	data, err := os.ReadFile(derivedDigestsPath)
	testutil.NoError(t, err)
	testutil.NoError(t, json.Unmarshal(data, &expected))
	actual := map[string]string{}
	for name := range goldenWorkloads {
		bundleModel, directory := extractGoldenBundle(t, name)
		maps.Copy(actual, digestDerivedData(t, name, bundleModel, directory))
	}
	// The bundles have too few hosts for a failure index.
	w := workloadtest.Simulate(t, scenario.Options{HostCount: 8, HostRate: 200, Seed: 1, ProfileMessages: 10_000})
	maps.Copy(actual, digestDerivedData(t, "simulated", w.Model, w.Directory))
	for key, digest := range actual {
		if recorded, found := expected[key]; found && recorded != digest {
			t.Errorf("the bytes of %q changed under the same variant; increase observe.deltaRevision, query.recordFormat, "+
				"query.decisionsFormat or index.formatVersion", key)
		} else if !found && !*createsGolden {
			t.Errorf("%s lacks %q; run go test ./tests -create-golden", derivedDigestsPath, key)
		}
	}
	if *createsGolden && !t.Failed() {
		data, err := json.MarshalIndent(actual, "", "  ")
		testutil.NoError(t, err)
		testutil.NoError(t, os.WriteFile(derivedDigestsPath, append(data, '\n'), 0o644))
	}
}

// hashingRecords is a query.RecordStore that also hashes what is stored, by variant.
type hashingRecords struct {
	digests map[uint64]hash.Hash
	records map[string][]byte
}

func (h hashingRecords) Put(host string, span timeline.Range, variant uint64, data []byte) {
	h.records[fmt.Sprint(host, span, variant)] = data
	h.hashData(variant, data)
}

func (h hashingRecords) Get(host string, span timeline.Range, variant uint64) ([]byte, bool) {
	data, found := h.records[fmt.Sprint(host, span, variant)]
	return data, found
}

func (h hashingRecords) hashData(variant uint64, data []byte) {
	if h.digests[variant] == nil {
		h.digests[variant] = sha256.New()
	}
	fmt.Fprintf(h.digests[variant], "%x\n", data)
}

// digestDerivedData returns the entries of derivedDigestsPath for the captures below directory.
func digestDerivedData(t *testing.T, name string, siteModel *model.Model, directory string) map[string]string {
	captures, inputDigest := openCaptures(t, filepath.Join(directory, "captures"))
	records := hashingRecords{map[uint64]hash.Hash{}, map[string][]byte{}}
	engine, err := query.NewEngine(siteModel, captures, query.Options{Records: records})
	testutil.NoError(t, err)
	session := engine.NewSession(query.SessionOptions{})
	entries := index.NewStore("", index.NewRules(siteModel))
	extents, err := captures.ReadExtents(t.Context(), captures.Hosts())
	testutil.NoError(t, err)
	var hull timeline.Range
	for _, hostName := range captures.Hosts() {
		host, _ := siteModel.Deployment.FindHost(hostName)
		span := extents[hostName]
		hull = hull.Hull(span)
		for slot := timeline.SlotAt(span.Start); slot.Range().Start < span.End; slot++ {
			storeColumns(t, session, host, slot)
			records.hashData(engine.GetVariant(query.Deltas), encodeExchange(t, session, host, slot))
			records.hashData(entries.GetEntryVariant(), encodeEntry(t, session, entries.Rules, host, slot))
		}
	}
	for slot := timeline.SlotAt(hull.Start); slot.Range().Start < hull.End; slot++ {
		_, err := session.StoreFailureIndex(t.Context(), slot)
		testutil.NoError(t, err)
	}
	kinds := map[uint64]string{entries.GetEntryVariant(): "search_entries"}
	for column := range query.LockIndex + 1 {
		kinds[engine.GetVariant(column)] = column.String()
	}
	digests := map[string]string{}
	for variant, digest := range records.digests {
		digests[fmt.Sprintf("%s %s %.4x %016x", name, kinds[variant], inputDigest, variant)] = fmt.Sprintf("%.8x", digest.Sum(nil))
	}
	return digests
}

// extractGoldenBundle returns the model of a golden bundle, and a directory with its files.
func extractGoldenBundle(t *testing.T, name string) (*model.Model, string) {
	archive, err := zip.OpenReader(filepath.Join("testdata", fmt.Sprint("solver-revision-", model.SolverRevision), name+".zip"))
	testutil.NoError(t, err)
	defer archive.Close()
	directory := t.TempDir()
	testutil.NoError(t, os.CopyFS(directory, archive))
	bundleModel, err := model.Load(filepath.Join(directory, "model.json"))
	testutil.NoError(t, err)
	return bundleModel, directory
}

// openCaptures also returns a digest of the files in directory.
func openCaptures(t *testing.T, directory string) (*capture.Directory, []byte) {
	paths, err := filepath.Glob(filepath.Join(directory, "*"))
	testutil.NoError(t, err)
	digest := sha256.New()
	for _, path := range paths {
		data, err := os.ReadFile(path)
		testutil.NoError(t, err)
		digest.Write(data)
	}
	captures, err := capture.OpenDirectory(directory)
	testutil.NoError(t, err)
	t.Cleanup(func() { captures.Close() })
	return captures, digest.Sum(nil)
}

func storeColumns(t *testing.T, session *query.Session, host deployment.HostIndex, slot timeline.Slot) {
	for column := range query.ColumnCount {
		testutil.NoError(t, session.StoreSlot(t.Context(), host, slot, column))
	}
	testutil.NoError(t, session.StoreLockIndex(t.Context(), host, slot))
}

// encodeExchange returns the exchange of host with the first or second host in the last tile of slot.
func encodeExchange(t *testing.T, session *query.Session, host deployment.HostIndex, slot timeline.Slot) []byte {
	task := query.Task{Kind: query.ExchangeTask, Host: host, Peer: 1 - min(host, 1), Tile: timeline.TileAt(slot.Range().End - 1)}
	data, err := session.ServeTask(t.Context(), task)
	testutil.NoError(t, err)
	return data
}

// encodeEntry returns the search entry of slot, followed by the file of a block that holds only its content.
func encodeEntry(t *testing.T, session *query.Session, rules *index.Rules, host deployment.HostIndex, slot timeline.Slot) []byte {
	var entry *index.Entry
	_, err := session.Derive(t.Context(), host, slot, func(ctx context.Context, source query.Derivation) (err error) {
		entry, err = index.BuildEntry(ctx, rules, source, host, slot.Range())
		return err
	})
	testutil.NoError(t, err)
	root := t.TempDir()
	content := &index.Content{
		Block: index.BlockAt(slot.Range().Start), Dependencies: index.Dependencies{Missing: entry.Missing},
		Traffic: []index.Traffic{entry.Traffic}, Findings: entry.TapFindings,
	}
	testutil.NoError(t, index.NewStore(root, rules).WriteBlock(content))
	paths, err := filepath.Glob(filepath.Join(root, "*", "blocks", "*", "*"))
	if err != nil || len(paths) != 1 {
		t.Fatalf("the block has the files %q with error %v, expected one", paths, err)
	}
	block, err := os.ReadFile(paths[0])
	testutil.NoError(t, err)
	return append(index.EncodeEntry(entry, slot), block...)
}
