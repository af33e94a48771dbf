package model

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"

	"kilntrace/internal/base/input"
)

// FormatVersion identifies the layout of a model file.
const FormatVersion = 1

// MaxFileSize is the size limit of a model file, in bytes.
const MaxFileSize = 64 << 20

// document is the JSON layout of a model file.
type document struct {
	FormatVersion int `json:"kilntrace_model"`
	*Model
}

// Load reads and validates the model file at path.
func Load(path string) (*Model, error) {
	data, err := input.ReadText(path, MaxFileSize)
	if err != nil {
		return nil, err
	}
	m, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return m, nil
}

// Parse decodes and validates the output of Marshal. Every error is an input.Error.
func Parse(data []byte) (*Model, error) {
	if len(data) > MaxFileSize {
		return nil, input.Errorf("model exceeds the limit of %d bytes", MaxFileSize)
	}
	var header struct {
		FormatVersion int `json:"kilntrace_model"`
	}
	if err := json.Unmarshal(data, &header); err != nil {
		return nil, input.Errorf("not a file from 'kilntrace model build': %w", err)
	}
	if header.FormatVersion != FormatVersion {
		return nil, input.Errorf("model format is %d, expected %d; run 'kilntrace model build' again", header.FormatVersion, FormatVersion)
	}
	if err := checkDecodedSize(data); err != nil {
		return nil, input.Errorf("invalid model: %w", err)
	}
	m := &Model{}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&document{Model: m}); err != nil {
		return nil, input.Errorf("invalid model: %w", err)
	}
	if err := m.Validate(); err != nil {
		return nil, input.Errorf("invalid model: %w", err)
	}
	return m, nil
}

// Marshal returns the canonical encoding of m: equal models have equal bytes.
func (m *Model) Marshal() ([]byte, error) {
	data, err := json.Marshal(document{FormatVersion, m})
	if err != nil {
		return nil, fmt.Errorf("encode model: %w", err)
	}
	return append(data, '\n'), nil
}

// Version returns 16 hexadecimal digits of the hash of SolverRevision and the canonical encoding.
// The first call computes it, so m must not change afterwards.
func (m *Model) Version() string {
	m.versionOnce.Do(func() { m.version = m.ComputeVersion(SolverRevision) })
	return m.version
}

// ComputeVersion returns the Version that m has in a release with the given solver revision.
// Catalogs and bundles store such versions, so a new field of Model must be omitted when it is empty.
func (m *Model) ComputeVersion(solverRevision int) string {
	data, err := m.Marshal()
	if err != nil {
		panic(err) // every field of a Model has a JSON encoding
	}
	hash := sha256.Sum256(fmt.Appendf(data, "solver revision %d\n", solverRevision))
	return hex.EncodeToString(hash[:8])
}
