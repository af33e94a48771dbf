package export

import (
	"archive/zip"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"

	"kilntrace/internal/base/input"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model"
	"kilntrace/internal/packets/capture"
)

// MaxBundleSize limits the size of a bundle file, in bytes.
const MaxBundleSize = MaxCaptureSize

// ErrMismatch is wrapped by the error for a bundle that has changed, or whose answers do not reproduce.
var ErrMismatch = errors.New("verification failed")

// Verification describes a bundle that has passed Verify.
type Verification struct {
	Digest                 string // SHA-256 of the whole file
	HostCount, PacketCount int
	Answers                []*trace.Answer
	// SolverRevision computed Answers. Unless it is that of this release, only their observed steps were checked.
	SolverRevision int
}

// Verify checks every hash of the bundle in data, recomputes its answers from its own model and captures,
// and compares them byte for byte. Of another solver revision's answers it checks the observed steps.
// If expectedDigest is not empty, it must be the SHA-256 of data.
func Verify(ctx context.Context, data []byte, expectedDigest string) (*Verification, error) {
	result := &Verification{Digest: computeDigest(data)}
	if expectedDigest != "" && !strings.EqualFold(expectedDigest, result.Digest) {
		return nil, fmt.Errorf("%w: the file's SHA-256 is %s, expected %s", ErrMismatch, result.Digest, expectedDigest)
	}
	content, err := parseBundle(data)
	if err != nil {
		return nil, err
	}
	result.HostCount, result.SolverRevision = len(content.captures), content.manifest.SolverRevision
	for _, captured := range content.captures {
		result.PacketCount += len(captured.frames)
	}
	checkAnswers := recomputeAnswers
	if result.SolverRevision != model.SolverRevision {
		checkAnswers = checkObservedSteps
	}
	if result.Answers, err = checkAnswers(ctx, content); err != nil {
		return nil, err
	}
	return result, nil
}

// recomputeAnswers returns the answers that the captures of content give, if they equal the recorded ones.
func recomputeAnswers(ctx context.Context, content *bundleContent) ([]*trace.Answer, error) {
	answers, err := explainQueries(ctx, content.model, content.captures, content.queries)
	if err != nil {
		return nil, err
	}
	recorded := content.members[answersName]
	for index, answer := range answers {
		var matches bool
		recorded, matches = bytes.CutPrefix(recorded, append(answer.AppendJSON(nil), '\n'))
		if !matches {
			return nil, fmt.Errorf("%w: line %d of %s differs from the answer that the captures give", ErrMismatch, index+1, answersName)
		}
	}
	if len(recorded) > 0 {
		return nil, fmt.Errorf("%w: %s has more lines than %s", ErrMismatch, answersName, queriesName)
	}
	return answers, nil
}

// bundleContent is a parsed bundle whose hashes match.
type bundleContent struct {
	budget   sizeBudget
	members  map[string][]byte
	manifest manifest
	model    *model.Model
	queries  []trace.Query
	captures snapshot
}

func parseBundle(data []byte) (*bundleContent, error) {
	sealed := data[:max(0, len(data)-digestLength)]
	if !bytes.HasSuffix(sealed, []byte(digestPrefix)) {
		return nil, input.Errorf("the file is truncated or extended, or is not a bundle of format %s", bundleFormat)
	}
	if computeDigest(sealed) != string(data[len(sealed):]) {
		return nil, fmt.Errorf("%w: the file has changed since it was exported", ErrMismatch)
	}
	content := &bundleContent{members: map[string][]byte{}, captures: snapshot{}}
	if err := content.extractMembers(data); err != nil {
		return nil, &input.Error{Err: err}
	}
	for _, parse := range []func() error{content.parseManifest, content.parseModel, content.parseQueries, content.parseCaptures} {
		if err := parse(); err != nil {
			return nil, err
		}
	}
	return content, nil
}

func (c *bundleContent) extractMembers(data []byte) error {
	archive, err := zip.NewReader(bytes.NewReader(data), int64(len(data)))
	if err != nil {
		return err
	}
	for _, file := range archive.File { // package zip refuses to decompress more than the declared size
		if err := c.budget.consumeBytes(int(min(file.UncompressedSize64, MaxCaptureSize+1))); err != nil {
			return err
		}
	}
	for _, file := range archive.File {
		if _, found := c.members[file.Name]; found {
			return fmt.Errorf("member %q occurs twice", file.Name)
		}
		member, err := file.Open()
		if err == nil {
			c.members[file.Name], err = io.ReadAll(member)
		}
		if err != nil {
			return fmt.Errorf("member %q: %w", file.Name, err)
		}
	}
	return nil
}

func (c *bundleContent) parseManifest() error {
	if err := json.Unmarshal(c.members[manifestName], &c.manifest); err != nil {
		return input.Errorf("%s: %w", manifestName, err)
	}
	for name, data := range c.members {
		if name != manifestName && computeDigest(data) != c.manifest.Hashes[name] {
			return fmt.Errorf("%w: member %q does not have its hash in %s", ErrMismatch, name, manifestName)
		}
	}
	if len(c.manifest.Hashes) != len(c.members)-1 {
		return fmt.Errorf("%w: %s lists %d other members, and there are %d",
			ErrMismatch, manifestName, len(c.manifest.Hashes), len(c.members)-1)
	}
	return nil
}

func (c *bundleContent) parseModel() (err error) {
	c.model, err = model.Parse(c.members[modelName])
	if err != nil && c.manifest.SolverRevision > model.SolverRevision {
		return input.Errorf(
			"the bundle is intact, but solver revision %d wrote it, and this release (revision %d) cannot read its model: %w",
			c.manifest.SolverRevision, model.SolverRevision, err)
	} else if err != nil {
		return fmt.Errorf("%s: %w", modelName, err)
	}
	if version := c.model.ComputeVersion(c.manifest.SolverRevision); version != c.manifest.ModelVersion {
		return fmt.Errorf("%w: %s has version %s, and %s says %q", ErrMismatch, modelName, version, manifestName, c.manifest.ModelVersion)
	}
	return nil
}

func (c *bundleContent) parseQueries() error {
	for line := range bytes.Lines(c.members[queriesName]) {
		var current trace.Query
		if err := json.Unmarshal(line, &current); err != nil {
			return input.Errorf("%s:%d: %w", queriesName, len(c.queries)+1, err)
		}
		c.queries = append(c.queries, current)
	}
	return nil
}

func (c *bundleContent) parseCaptures() error {
	for host, coverage := range c.manifest.Coverage {
		name := getCaptureName(host)
		captured := coverage.restoreCapture(host)
		if err := checkOmitted(captured.omitted, &c.budget); err != nil {
			return input.Errorf("%s: host %q: %w", manifestName, host, err)
		}
		reader, err := capture.NewReader(bytes.NewReader(c.members[name]), name)
		for err == nil {
			var packet capture.Packet
			if packet, err = reader.Next(); err == nil {
				packet.Data = bytes.Clone(packet.Data)
				captured.frames = append(captured.frames, packet)
			}
		}
		if err != io.EOF {
			return err
		}
		capture.SortPackets(captured.frames)
		c.captures[host], c.members[name] = captured, nil
	}
	return nil
}
