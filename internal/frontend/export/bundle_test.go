package export

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/engine/trace/tracetest"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/packet"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload"
	"kilntrace/internal/sim/workload/workloadtest"
)

const syslogPort = 514

// simulateSubject returns some complete answers, and a partial one at the start of the captures.
func simulateSubject(t testing.TB) *Subject {
	w := workloadtest.Simulate(t, scenario.Options{
		Scenario:        "loss",
		HostCount:       6,
		HostRate:        400,
		Seed:            6,
		QueryCount:      3,
		ProfileMessages: 10_000,
	})
	subject := &Subject{Model: w.Model, Source: w.Captures, Queries: w.ReadQueries(t, workload.QueriesFile)}
	subject.Queries = append(subject.Queries, trace.Query{Start: tracetest.Start - 1e9, End: tracetest.Start + 5e7})
	engine := w.NewEngine(t, w.Captures, query.Options{})
	for _, current := range subject.Queries {
		subject.Answers = append(subject.Answers, workloadtest.Explain(t, engine, current))
	}
	return subject
}

func exportBytes(t testing.TB, formatName string, subject *Subject) []byte {
	t.Helper()
	var output bytes.Buffer
	format, err := FindFormat(formatName, "")
	if err == nil {
		err = format.Write(t.Context(), &output, subject)
	}
	if err != nil {
		t.Fatal(err)
	}
	return output.Bytes()
}

// resealBundle edits the content of a bundle, and gives the result valid hashes.
func resealBundle(t *testing.T, bundle []byte, edit func(*bundleContent)) []byte {
	content := &bundleContent{members: map[string][]byte{}}
	if err := errors.Join(content.extractMembers(bundle), content.parseManifest()); err != nil {
		t.Fatal(err)
	}
	delete(content.members, manifestName)
	edit(content)
	archive := newArchiveWriter()
	for _, name := range slices.Sorted(maps.Keys(content.members)) {
		archive.addMember(name, content.members[name])
	}
	content.manifest.Hashes = archive.hashes
	manifestData, err := json.Marshal(content.manifest)
	archive.addMember(manifestName, manifestData)
	var output bytes.Buffer
	if err := errors.Join(err, archive.sealTo(&output)); err != nil {
		t.Fatal(err)
	}
	return output.Bytes()
}

func TestBundle(t *testing.T) {
	subject := simulateSubject(t)
	expected := MergeAnswers(subject.Answers)
	bundle := exportBytes(t, "bundle", subject)

	t.Run("reproduces the answers", func(t *testing.T) {
		result, err := Verify(t.Context(), bundle, computeDigest(bundle))
		if err != nil || expected.Status != trace.Partial ||
			!bytes.Equal(MergeAnswers(result.Answers).AppendJSON(nil), expected.AppendJSON(nil)) {
			t.Fatalf("the %s answers do not reproduce: %v", expected.Status, err)
		}
		if !bytes.Equal(exportBytes(t, "bundle", subject), bundle) {
			t.Error("a second export has other bytes")
		}
	})
	t.Run("omits undescribed ports", func(t *testing.T) {
		content, err := parseBundle(bundle)
		testutil.NoError(t, err)
		countUnrelated := func(source capture.Source) (count int) {
			for host, captured := range content.captures {
				frames, err := capture.ReadFrames(t.Context(), source, host, captured.ranges[0])
				testutil.NoError(t, err)
				for _, frame := range frames {
					var parsed packet.Packet
					if new(packet.Parser).Parse(&frame, &parsed) && parsed.Destination.Port() == syslogPort {
						count++
					}
				}
			}
			return count
		}
		if inSource, inBundle := countUnrelated(subject.Source), countUnrelated(content.captures); inSource == 0 || inBundle > 0 {
			t.Errorf("the bundle holds %d of %d syslog packets, expected none of several", inBundle, inSource)
		}
	})
	t.Run("never keeps the other ports of an unnamed host", func(t *testing.T) {
		content, err := parseBundle(bundle)
		testutil.NoError(t, err)
		answers := slices.Clone(subject.Answers)
		answers[0] = new(*answers[0])
		answers[0].Missing = []trace.Missing{{Host: expected.Traces[0].Clocks[0].Host, Reason: string(timeline.NotUnderstood), Detail: "filter"}}
		if _, err := redactCaptures(t.Context(), subject, content.captures, answers); err == nil {
			t.Error("an answer that the redacted captures do not give is exported")
		}
	})
	t.Run("does not complete a partial answer", func(t *testing.T) {
		partial := *subject.Answers[0]
		partial.Status = trace.Partial
		partial.Missing = []trace.Missing{{Host: "a", End: 1, Reason: string(timeline.NotCaptured)}}
		changed := &Subject{Model: subject.Model, Source: subject.Source, Queries: subject.Queries[:1], Answers: []*trace.Answer{&partial}}
		err := writeBundle(t.Context(), io.Discard, changed)
		if err == nil || !strings.Contains(err.Error(), "its recomputation is complete") {
			t.Errorf("error is %v, expected one that names the lost range", err)
		}
	})
	t.Run("names the unavailable range that a complete answer needs", func(t *testing.T) {
		host := expected.Traces[0].Clocks[0].Host
		source := workloadtest.MaskedSource{
			Source: subject.Source, Masked: timeline.Missing{Host: host, Range: timeline.Range{End: timeline.MaxTime}, Reason: timeline.Unavailable},
		}
		err := writeBundle(t.Context(), io.Discard, &Subject{Model: subject.Model, Source: source, Queries: subject.Queries[:1], Answers: subject.Answers[:1]})
		if err == nil || !strings.Contains(err.Error(), host+`", which is unavailable`) {
			t.Errorf("error is %v, expected one that names host %s", err, host)
		}
	})
	t.Run("detects changed bytes", func(t *testing.T) {
		variants := [][]byte{nil, bundle[1:], bundle[:len(bundle)-1], append(slices.Clone(bundle), 0)}
		for distance := 1; distance <= len(bundle); distance += 1 + distance/16 {
			variants = append(variants, slices.Clone(bundle))
			variants[len(variants)-1][len(bundle)-distance] ^= 0x20
		}
		for index, variant := range variants {
			if _, err := Verify(t.Context(), variant, ""); err == nil {
				t.Errorf("variant %d verifies", index)
			}
		}
	})
	t.Run("detects edits with rewritten hashes", func(t *testing.T) {
		host := expected.Traces[0].Clocks[0].Host
		for name, edit := range map[string]func(*bundleContent){
			"answer": func(c *bundleContent) {
				c.members[answersName] = bytes.Replace(c.members[answersName], []byte("inferred"), []byte("observed"), 1)
			},
			"queries":  func(c *bundleContent) { c.members[queriesName] = nil },
			"captures": func(c *bundleContent) { c.members[getCaptureName(host)], _ = encodeCapture(host, &hostCapture{}) },
			"coverage": func(c *bundleContent) { delete(c.manifest.Coverage, host) },
			"version":  func(c *bundleContent) { c.manifest.ModelVersion = "0" },
		} {
			if _, err := Verify(t.Context(), resealBundle(t, bundle, edit), ""); !errors.Is(err, ErrMismatch) {
				t.Errorf("edited %s: error is %v, expected a mismatch", name, err)
			}
		}
		repacked := resealBundle(t, bundle, func(*bundleContent) {})
		if _, err := Verify(t.Context(), repacked, computeDigest(bundle)); !errors.Is(err, ErrMismatch) {
			t.Errorf("repacked bundle: error is %v, expected a mismatch with the recorded digest", err)
		}
	})
	t.Run("keeps another file", func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "incident.zip")
		if err := os.WriteFile(path, []byte("earlier evidence"), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := Formats[0].WriteFile(t.Context(), path, subject, false); !input.IsError(err) {
			t.Errorf("error is %v, expected an input error", err)
		}
		digest, writeErr := Formats[0].WriteFile(t.Context(), path, subject, true)
		if _, err := VerifyFile(t.Context(), path, digest); writeErr != nil || err != nil {
			t.Errorf("replacing the file: %v, %v", writeErr, err)
		}
	})
}

// The release with solver revision 2 exported this bundle.
func TestBundleOfAnotherSolverRevision(t *testing.T) {
	bundle, err := os.ReadFile("testdata/solver-revision-2.zip")
	testutil.NoError(t, err)
	result, err := Verify(t.Context(), bundle, computeDigest(bundle))
	testutil.NoError(t, err)
	if result.SolverRevision != 2 || len(MergeAnswers(result.Answers).Traces) == 0 {
		t.Errorf("revision %d with %d answers, expected revision 2 with a trace", result.SolverRevision, len(result.Answers))
	}
	damaged := slices.Clone(bundle)
	damaged[len(damaged)/2] ^= 1
	variants := map[string][]byte{
		"damaged": damaged,
		"version": resealBundle(t, bundle, func(c *bundleContent) { c.manifest.ModelVersion = "0" }),
	}
	for original, edited := range map[string]string{
		`"route":`:                `"route":9`,
		`"sequence":`:             `"sequence":1`,
		`"type":"SetRoute"`:       `"type":"RouteSet"`,
		`"label":"inferred"`:      `"label":"observed"`,
		`"capture_time":"2027`:    `"capture_time":"2028`,
		`"to":"route-manager-01"`: `"to":"interlocking-01"`,
	} {
		variants[edited] = resealBundle(t, bundle, func(c *bundleContent) {
			c.members[answersName] = bytes.Replace(c.members[answersName], []byte(original), []byte(edited), 1)
		})
	}
	for name, variant := range variants {
		if _, err := Verify(t.Context(), variant, ""); !errors.Is(err, ErrMismatch) {
			t.Errorf("bundle with %s: error is %v, expected a mismatch", name, err)
		}
	}
}

// FuzzParseBundle seals arbitrary bytes, so that they reach the archive and manifest parsers.
func FuzzParseBundle(f *testing.F) {
	archive := newArchiveWriter()
	archive.addMember(manifestName, []byte(`{"solver_revision":1,"coverage":{"a":{}}}`))
	var seed bytes.Buffer
	if err := archive.sealTo(&seed); err != nil {
		f.Fatal(err)
	}
	f.Add(seed.Bytes()[:seed.Len()-digestLength])
	released, err := os.ReadFile("testdata/solver-revision-2.zip")
	testutil.NoError(f, err)
	f.Add(released[:len(released)-digestLength])
	f.Fuzz(func(t *testing.T, sealed []byte) {
		if _, err := parseBundle(slices.Concat(sealed, []byte(computeDigest(sealed)))); err != nil &&
			!input.IsError(err) && !errors.Is(err, ErrMismatch) {
			t.Errorf("error is %v, expected an input error or a mismatch", err)
		}
	})
}
