// Package loop stores one period of simulated traffic, and repeats it without end.
//
// The simulation starts and ends with no message in flight. Each packet lists the counters that it carries:
// TCP sequence and acknowledgement numbers, UDP sequence fields and call ids. Iteration N adds N times its
// stride to each, so every counter continues as if the application had kept running.
package loop

import (
	"encoding/json"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"kilntrace/internal/base/input"
)

const (
	manifestFile  = "loop.json"
	fileExtension = ".packets"
)

// Manifest describes the files of a loop directory.
type Manifest struct {
	Hosts        []string      `json:"hosts"`
	Start        int64         `json:"start_ns"` // of iteration 0, on a clock without skew
	Period       time.Duration `json:"period_ns"`
	MessageCount int           `json:"message_count"` // in one period, hidden ones included
	// Strides holds, by Field.Counter, how far the counter advances in one period.
	Strides []uint32 `json:"strides"`
}

// LoadManifest reads the manifest of directory.
func LoadManifest(directory string) (*Manifest, error) {
	path := filepath.Join(directory, manifestFile)
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, input.Errorf("%w; write the workload with kilnsim simulate --loop", err)
	}
	manifest := &Manifest{}
	if err := json.Unmarshal(encoded, manifest); err != nil {
		return nil, input.Errorf("%s: %w", path, err)
	}
	if manifest.Period <= 0 {
		return nil, input.Errorf("%s: period %v is not positive", path, manifest.Period)
	}
	return manifest, nil
}

// Save writes m to directory.
func (m *Manifest) Save(directory string) error {
	encoded, err := json.Marshal(m)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(directory, manifestFile), encoded, 0o644)
}

// GetMessageRate returns the mean messages per second.
func (m *Manifest) GetMessageRate() float64 { return float64(m.MessageCount) / m.Period.Seconds() }

// ComputeTimeShift returns what a replay that starts at start adds to the times of an iteration.
func (m *Manifest) ComputeTimeShift(start time.Time, iteration int) time.Duration {
	return start.Sub(time.Unix(0, m.Start)) + time.Duration(iteration)*m.Period
}

// SelectHosts returns count of hosts, which must not exceed their number. Every process selects the same ones.
func SelectHosts(hosts []string, count int) (selected []string) {
	for _, index := range rand.New(rand.NewPCG(1, 1)).Perm(len(hosts))[:count] {
		selected = append(selected, hosts[index])
	}
	return selected
}

// LocateFile returns the path of the packets of host.
func LocateFile(directory, host string) string { return filepath.Join(directory, host+fileExtension) }
