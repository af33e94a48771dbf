// Package live runs hosts of an app.System in real time, over TCP and UDP sockets, on Linux.
//
// A captured host's tap copies its packets to a virtual interface of its own, on which an unmodified
// agent captures. The tap injects burst loss and clock error, and logs what it passed on.
package live

import (
	"bufio"
	"encoding/json"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"kilntrace/internal/base/input"
	"kilntrace/internal/sim/app"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/simulate"
	"kilntrace/internal/sim/workload"
)

const (
	// SiteFile is the name of a Site's file in a directory of model inputs.
	SiteFile = "site.json"
	// DefaultLogPort is the TCP port on which each host serves its truth log.
	DefaultLogPort = 7300
)

// Site is what all processes of a live run share.
type Site struct {
	Options    scenario.Options
	System     *app.System
	Conditions simulate.Conditions // only tap loss, skew and drift apply
	Origin     int64               // the Unix nanosecond from which burst loss and drift are computed
	LogPort    uint16
}

func canRunLive(c simulate.Conditions) bool {
	return !c.Wrap && c.ClockStep == 0 && c.CrashCount == 0 && c.UDPLoss == 0
}

// NewSite returns the site of plan, or an input error if its conditions cannot be produced live.
func NewSite(plan *scenario.Plan) (*Site, error) {
	if !canRunLive(plan.Conditions) {
		return nil, input.Errorf("scenario %s can only be simulated", plan.Scenario)
	}
	if len(plan.Production.Faults) > 0 {
		return nil, input.Errorf("scenario %s needs the network of kilnsim record or kilnsim simulate", plan.Scenario)
	}
	return &Site{
		Options:    plan.Options,
		System:     plan.Production,
		Conditions: plan.Conditions,
		Origin:     time.Now().UnixNano(),
		LogPort:    DefaultLogPort,
	}, nil
}

// ReadAddresses gives the hosts, in order, the IPv4 addresses in the file at path, one a line.
func (s *Site) ReadAddresses(path string) error {
	file, err := input.OpenText(path)
	if err != nil {
		return err
	}
	defer file.Close()
	hosts, used := s.System.Hosts, map[netip.Addr]bool{}
	scanner := bufio.NewScanner(file)
	for lineNumber := 1; len(used) < len(hosts) && scanner.Scan(); lineNumber++ {
		if line := strings.TrimSpace(scanner.Text()); line != "" {
			address, err := netip.ParseAddr(line)
			if err != nil || !address.Is4() || used[address] {
				return input.Errorf("%s:%d: %q is not a distinct IPv4 address", path, lineNumber, line)
			}
			hosts[len(used)].Address = address
			used[address] = true
		}
	}
	if err := scanner.Err(); err != nil {
		return input.Errorf("%s: %w", path, err)
	}
	if len(used) < len(hosts) {
		return input.Errorf("%s has %d addresses, but there are %d hosts, uncaptured ones included", path, len(used), len(hosts))
	}
	return nil
}

// Write writes the site, and the model inputs of plan, into directory.
func (s *Site) Write(plan *scenario.Plan, directory string) error {
	if err := workload.WriteModelInputs(plan, directory); err != nil {
		return err
	}
	encoded, err := json.Marshal(s)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(directory, SiteFile), encoded, 0o644)
}

// LoadSite reads a file that Site.Write wrote.
func LoadSite(path string) (*Site, error) {
	file, err := input.OpenText(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	site := &Site{}
	if err := json.NewDecoder(file).Decode(site); err != nil {
		return nil, input.Errorf("%s: %w", path, err)
	}
	if site.System == nil {
		return nil, input.Errorf("%s is not a site file of kilnsim prepare", path)
	}
	if err := site.System.Compile(); err != nil {
		return nil, input.Errorf("%s: %w", path, err)
	}
	return site, nil
}

// FindHosts returns the indexes of the named hosts. Without names it returns those of the hosts whose
// address this machine has.
func (s *Site) FindHosts(names []string) (indexes []int, err error) {
	for _, name := range names {
		index := slices.IndexFunc(s.System.Hosts, func(host app.Host) bool { return host.Name == name })
		if index < 0 {
			return nil, input.Errorf("the site has no host %q", name)
		}
		indexes = append(indexes, index)
	}
	if len(names) > 0 {
		return indexes, nil
	}
	interfaces, err := listInterfaces()
	for index, host := range s.System.Hosts {
		if interfaces[host.Address] != "" {
			indexes = append(indexes, index)
		}
	}
	if err == nil && len(indexes) == 0 {
		err = input.Errorf("this machine has the address of no host of the site")
	}
	return indexes, err
}
