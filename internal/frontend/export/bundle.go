package export

import (
	"archive/zip"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/url"
	"slices"
	"strings"

	"github.com/klauspost/compress/flate"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model"
	"kilntrace/internal/packets/capture"
)

// A bundle is a ZIP archive; docs/web.md describes its members.
const (
	bundleFormat = "kilntrace-bundle/1"
	manifestName = "manifest.json"
	modelName    = "model.json"
	queriesName  = "queries.jsonl"
	answersName  = "answers.jsonl"
	prefaceName  = "incident.txt"

	// The archive's comment, which ends the file, is digestPrefix and the SHA-256 of all preceding bytes.
	digestPrefix = bundleFormat + " sha256:"
	digestLength = 2 * sha256.Size
)

type manifest struct {
	ModelVersion   string                  `json:"model_version"`
	SolverRevision int                     `json:"solver_revision"`
	Coverage       map[string]hostCoverage `json:"coverage"`
	Hashes         map[string]string       `json:"sha256"` // of every other member
}

// hostCoverage is what a capture source reported beside the packets.
type hostCoverage struct {
	Ranges  []coverageRange `json:"ranges"` // those that were read
	Missing []coverageRange `json:"missing,omitempty"`
	Drops   []coverageRange `json:"drops,omitempty"`
	Omitted []omittedFrames `json:"omitted,omitempty"`
}

type coverageRange struct {
	Start  trace.Time      `json:"start"`
	End    trace.Time      `json:"end"`
	Reason timeline.Reason `json:"reason,omitempty"`
	Detail string          `json:"detail,omitempty"`
	Count  uint64          `json:"count,omitempty"`
}

func (r coverageRange) getRange() timeline.Range {
	return timeline.Range{Start: int64(r.Start), End: int64(r.End)}
}

func describeCoverage(captured *hostCapture) (coverage hostCoverage) {
	for _, span := range captured.ranges {
		coverage.Ranges = append(coverage.Ranges, coverageRange{Start: trace.Time(span.Start), End: trace.Time(span.End)})
	}
	for _, missing := range captured.Missing {
		coverage.Missing = append(coverage.Missing, coverageRange{
			Start:  trace.Time(missing.Start),
			End:    trace.Time(missing.End),
			Reason: missing.Reason,
			Detail: missing.Detail,
		})
	}
	for _, drop := range captured.Drops {
		coverage.Drops = append(coverage.Drops, coverageRange{Start: trace.Time(drop.Start), End: trace.Time(drop.End), Count: drop.Count})
	}
	coverage.Omitted = captured.omitted
	return coverage
}

// restoreCapture reverses describeCoverage.
func (c hostCoverage) restoreCapture(host string) *hostCapture {
	captured := &hostCapture{omitted: c.Omitted}
	for _, span := range c.Ranges {
		captured.ranges = append(captured.ranges, span.getRange())
	}
	for _, missing := range c.Missing {
		captured.Missing = append(captured.Missing, timeline.Missing{
			Host:   host,
			Range:  missing.getRange(),
			Reason: missing.Reason,
			Detail: missing.Detail,
		})
	}
	for _, drop := range c.Drops {
		captured.Drops = append(captured.Drops, capture.Drop{Range: drop.getRange(), Count: drop.Count})
	}
	return captured
}

func getCaptureName(host string) string { return "captures/" + url.PathEscape(host) + ".pcapng" }

// explainQueries answers queries with a new engine, so that every packet they depend on is read from source.
func explainQueries(ctx context.Context, m *model.Model, source capture.Source, queries []trace.Query) ([]*trace.Answer, error) {
	engine, err := query.NewEngine(m, source, query.Options{ReproducibleReads: true})
	if err != nil {
		return nil, err
	}
	answers := make([]*trace.Answer, len(queries))
	for index, current := range queries {
		if answers[index], err = engine.Explain(ctx, current); err != nil {
			return nil, err
		} else if answers[index].Status == trace.Refused {
			return nil, query.Refusef("query %d was refused: %s", index+1, answers[index].Reason)
		}
	}
	return answers, nil
}

// writeBundle recomputes the answers while it records the captures. A partial answer may have gained
// coverage meanwhile, so it replaces subject.Answers by those in the bundle.
func writeBundle(ctx context.Context, output io.Writer, subject *Subject) error {
	source := newRecorder(ctx, subject.Source)
	answers, err := explainQueries(ctx, subject.Model, source, subject.Queries)
	if err != nil {
		return err
	}
	for index, original := range subject.Answers {
		if err := checkRecomputation(original, answers[index]); err != nil {
			return fmt.Errorf("query %d: %w", index+1, err)
		}
	}
	captures, err := source.takeSnapshot()
	if err != nil {
		return err
	}
	if captures, err = redactCaptures(ctx, subject, captures, answers); err != nil {
		return err
	}
	subject.Answers = answers
	return writeArchive(output, subject, captures)
}

// checkRecomputation requires that a complete answer is unchanged, and that one which lacks a range permanently stays partial.
func checkRecomputation(original, recomputed *trace.Answer) error {
	if original.Status == trace.Complete && original.ModelVersion != recomputed.ModelVersion { // of one model, so the revisions differ
		return fmt.Errorf("the collector's release has another solver revision than this command (%d), so a bundle cannot reproduce its answer; "+
			"export with the kilntrace of the collector's release, or in another format", model.SolverRevision)
	}
	for _, missing := range recomputed.Missing {
		if original.Status == trace.Complete && missing.Reason == string(timeline.Unavailable) {
			return query.Refusef("the bundle needs %s to %s of host %q, which is unavailable (%s); export again later, or in another format",
				missing.Start, missing.End, missing.Host, missing.Detail)
		}
	}
	if original.Status == trace.Complete && !bytes.Equal(original.AppendJSON(nil), recomputed.AppendJSON(nil)) {
		return fmt.Errorf("the complete answer differs from its recomputation, which is %s", recomputed.Status)
	}
	for _, missing := range original.Missing {
		if recomputed.Status == trace.Complete && timeline.Reason(missing.Reason).IsFinal() {
			return fmt.Errorf("the answer lacks %s to %s of host %q (%s), but its recomputation is complete; "+
				"if a capture was just imported, export again",
				missing.Start, missing.End, missing.Host, missing.Reason)
		}
	}
	return nil
}

func writeArchive(output io.Writer, subject *Subject, captures snapshot) error {
	modelData, err := subject.Model.Marshal()
	if err != nil {
		return err
	}
	var queries, answers bytes.Buffer
	for index, current := range subject.Queries {
		if err := json.NewEncoder(&queries).Encode(current); err != nil {
			return err
		}
		answers.Write(append(subject.Answers[index].AppendJSON(answers.AvailableBuffer()), '\n'))
	}
	archive := newArchiveWriter()
	archive.addMember(modelName, modelData)
	archive.addMember(queriesName, queries.Bytes())
	archive.addMember(answersName, answers.Bytes())
	if subject.Preface != "" {
		archive.addMember(prefaceName, []byte(subject.Preface))
	}
	description := manifest{
		ModelVersion:   subject.Model.Version(),
		SolverRevision: model.SolverRevision,
		Coverage:       map[string]hostCoverage{},
		Hashes:         archive.hashes,
	}
	for _, host := range slices.Sorted(maps.Keys(captures)) {
		description.Coverage[host] = describeCoverage(captures[host])
		data, err := encodeCapture(host, captures[host])
		if err != nil {
			return err
		}
		archive.addMember(getCaptureName(host), data)
	}
	manifestData, err := json.MarshalIndent(description, "", "  ")
	if err != nil {
		return err
	}
	archive.addMember(manifestName, manifestData)
	return archive.sealTo(output)
}

// encodeCapture returns a pcapng file whose statistics blocks declare the captured ranges.
func encodeCapture(host string, captured *hostCapture) ([]byte, error) {
	var buffer bytes.Buffer
	writer := capture.NewWriter(&buffer) // Flush returns the first error of any write
	for _, packet := range captured.frames {
		_ = writer.WritePacket(host, packet, "")
	}
	var missing []timeline.Range
	for _, entry := range captured.Missing {
		missing = append(missing, entry.Range)
	}
	for _, covered := range timeline.SubtractRanges(captured.ranges, missing) {
		_ = writer.WriteStatistics(host, covered, 0)
	}
	err := writer.Flush()
	return buffer.Bytes(), err
}

// archiveWriter builds a ZIP archive in memory. It keeps the first error for sealTo.
type archiveWriter struct {
	buffer bytes.Buffer
	writer *zip.Writer
	hashes map[string]string
	err    error
}

func newArchiveWriter() *archiveWriter {
	archive := &archiveWriter{hashes: map[string]string{}}
	archive.writer = zip.NewWriter(&archive.buffer)
	archive.writer.RegisterCompressor(zip.Deflate, func(output io.Writer) (io.WriteCloser, error) {
		return flate.NewWriter(output, flate.BestSpeed)
	})
	return archive
}

// addMember records no modification time, so that equal content gives an equal file.
func (a *archiveWriter) addMember(name string, data []byte) {
	member, err := a.writer.Create(name)
	if err == nil {
		_, err = member.Write(data)
	}
	a.hashes[name] = computeDigest(data)
	a.err = cmp.Or(a.err, err)
}

// sealTo ends the archive with its digest, and writes it to output.
func (a *archiveWriter) sealTo(output io.Writer) error {
	if err := cmp.Or(a.err, a.writer.SetComment(digestPrefix+strings.Repeat("0", digestLength)), a.writer.Close()); err != nil {
		return err
	}
	a.buffer.Truncate(a.buffer.Len() - digestLength)
	a.buffer.WriteString(computeDigest(a.buffer.Bytes()))
	_, err := a.buffer.WriteTo(output)
	return err
}

func computeDigest(data []byte) string {
	hash := sha256.Sum256(data)
	return hex.EncodeToString(hash[:])
}
